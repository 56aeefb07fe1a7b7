package overreach

import (
	"regexp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// way is a kind of use that a backend can show.
type way string

const (
	// open, lock, write and exclude are table locks: those of any query, of FOR UPDATE and its kin, of a write, and all stronger ones.
	open    way = "open"
	lock    way = "lock"
	write   way = "write"
	exclude way = "exclude"
	// scan is a search of a table or one of its indexes, and remove the deletion of more rows with unique keys than are inserted.
	scan   way = "scan"
	remove way = "remove"
	// key is a write or a lock of a row whose shard key is not among the Hashes.
	key way = "key"
	// draw is a use of a sequence, and advise an advisory lock.
	draw   way = "draw"
	advise way = "advise"
)

// claim is what the backend is told of an Access.
type claim struct {
	// Serial pairs BeginSQL with EndSQL.
	Serial, Schema uint64
	// Ways has the tables that may be used in each way. One that is missing is not confined.
	Ways map[way][]uint32
	// Targets are the tables whose counts and rows are compared, whether or not the backend has locked them yet.
	Targets []uint32
	Hashes  []int64
}

// looks matches what locks tables or sequences, and reads none of their rows: PostgreSQL's functions that describe them, and
// a gateway's samples of types. A view of the catalogs may call those functions too.
var looks = regexp.MustCompile(`pg_get_|pg_partition_|pg_sequence_| WHERE false`)

func claimOf(s *shardwire.Statement) claim {
	a := &s.Access
	c := claim{Ways: map[way][]uint32{}, Targets: []uint32{}, Hashes: []int64{}}
	looksAtTables := a.Reads.Meets(shardwire.UnknownTables) || looks.MatchString(s.SQL)
	if a.Proved() {
		changed := a.Writes.With(a.Locks)
		searched, targets := a.Reads.With(a.Locks).With(a.Refers), changed
		if !looksAtTables {
			// A write takes weaker locks on its own table too, as to find a row's partition.
			c.confine(open, searched.With(a.Writes))
		}
		if a.Blind() {
			searched, targets = searched.Within(changed.With(a.Refers)), changed.With(a.Reads)
		}
		if s.Options&shardwire.Privileged != 0 { // it may look for the rows that a write has just stored
			searched.Add(a.Writes)
		}
		c.confine(scan, searched)
		c.confine(lock, changed.With(a.Refers))
		c.confine(write, a.Writes)
		if !targets.Endless() {
			c.Targets = slices.AppendSeq(c.Targets, targets.OIDs())
		}
		if !a.Keys.All && s.Changes() {
			c.confine(key, shardwire.NoTables)
		}
		for _, hash := range a.Keys.Hashes {
			c.Hashes = append(c.Hashes, int64(hash))
		}
	}
	if a.Shares() {
		c.confine(remove, a.Removes)
		c.confine(exclude, shardwire.NoTables)
		if a.LocksTables() {
			c.confine(exclude, a.Locks)
		}
	}
	if !s.HidesLocks() {
		c.confine(advise, shardwire.NoTables)
	}
	if !s.MayDraw() && !a.Sequences.Has(shardwire.Recalls) && !looksAtTables {
		c.confine(draw, shardwire.NoTables)
	}
	if !s.Changes() {
		for _, w := range []way{lock, write, exclude} {
			c.confine(w, shardwire.NoTables)
		}
	}
	return c
}

func (c *claim) confine(w way, tables shardwire.Tables) {
	if delete(c.Ways, w); !tables.Endless() {
		c.Ways[w] = slices.AppendSeq([]uint32{}, tables.OIDs())
	}
}
