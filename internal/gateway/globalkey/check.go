// Package globalkey enforces the constraints that no shard can check alone: unique keys and exclusion
// constraints that leave out the shard key, and foreign keys whose rows may be on other shards than their parents.
//
// Each value in a unique key has an entry: a digest of the value, in a hidden table that is spread by that digest. So equal
// values meet on one shard, where an index rejects the second. Entries change in their rows' own transaction, and so are exact.
//
//  1. Hidden triggers note each value that a row gets or loses, on the row's shard (capture.go, references.go).
//     For a deferred constraint they do so when PostgreSQL would check it.
//  2. When the statement has run, a Checker takes the notes. It deletes and inserts
//     the entries (entries.go), and runs the checks and actions of foreign keys (enforce.go).
//  3. A shard refuses to commit a transaction that still has a note.
//
// Entries also tell where a row is (lookup.go, upsert.go).
//
// The shards' part is catalog/sql/4_global_keys.sql and 4_references.sql. The package does no I/O of its own.
package globalkey

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// MaxHeld is how many bytes of notes a statement may have to keep for the actions of foreign keys.
const MaxHeld = 64 << 20

// Checker ends the statements that may have changed such keys.
type Checker struct {
	Catalog *catalog.Catalog
	// Run runs parts in the statement's transaction, those for one shard in order, and returns the messages of each.
	Run func([]txn.Statement) ([][]byte, error)
	// Plan returns the Effect and Access of a write, but for its keys. Only actions need it.
	Plan func(sql string) (shardwire.Statement, error)
	// Carrier is for the actions that change shard keys.
	Carrier relocate.Carrier
	// Strays, unless nil, reports whether a shard may have rows that a split has given to another.
	Strays func(shard int) bool
	// Building says that the notes are of rows that were there before the key.
	Building bool
	// Notices gets those that the triggers of actions raise.
	Notices []byte

	// sources are the shards whose notes are being checked.
	sources []int
	// reserved has the entries that Meet has made ahead of their rows.
	reserved map[Value]note
	// met has the values for which ON CONFLICT was sent to a row. One is a duplicate only if it has changed hands since.
	met map[Value]uint64
}

// event is what a note tells. Shards give notes in this order, and know the numbers from claimed on.
type event int

const (
	// A row has given up a value of a global key, or got one.
	released event = iota
	claimed
	// A parent has been deleted, or given other values, under an action that changes its children.
	deleted
	updated
	// A parent has lost its values under RESTRICT, or under NO ACTION.
	restricted
	lost
	// A child has got values.
	refers
)

type note struct {
	event event
	// Value is set for a global key, and else crossing.
	Value
	crossing *catalog.Crossing
	// owner is the hash of the row's shard key, as a bigint.
	owner string
	// shown is nil if the role may not see the value.
	shown []byte
	// subject has a foreign key's values, or an exclusion constraint's ranges.
	subject subject
	size    int
}

// source is a shard that may have more notes, none of them with an earlier event than next.
type source struct {
	shard int
	begun bool
	next  event
}

// Check deals with the notes on some shards, or returns the violation of a key. Actions leave new notes on the shards that they write.
//
// It goes event by event, so the order in which shards changed their rows does not matter. Notes come in pages of 256 KiB,
// of which it holds one for each shard. But actions, and all that follows them, wait until the last page has come: new values
// must replace old ones all at once, and the actions' triggers must not find the shards' cursors open.
func (c *Checker) Check(shards []int) error {
	sources := make([]source, len(shards))
	for i, shard := range shards {
		sources[i].shard = shard
	}
	c.sources = shards
	var held []note
	for len(sources) > 0 {
		notes, left, err := c.take(sources)
		if err != nil {
			return err
		}
		sources, held = left, append(held, notes...)
		if held, err = c.applyDue(held, sources); err != nil {
			return err
		}
	}
	return c.cancelReserved()
}

// earliest returns the first event that any of the sources may yet give.
func earliest(sources []source) event {
	first := refers
	for _, s := range sources {
		first = min(first, s.next)
	}
	return first
}

// applyDue returns the notes that have to wait for what the sources have left.
func (c *Checker) applyDue(notes []note, sources []source) (waiting []note, err error) {
	last := earliest(sources)
	if len(sources) > 0 && slices.ContainsFunc(notes, func(n note) bool { return n.event == deleted || n.event == updated }) {
		last = min(last, claimed)
	}
	var entries, filling, references []note
	size := 0
	for _, n := range notes {
		switch {
		case n.event > last:
			waiting, size = append(waiting, n), size+n.size
		case n.event == claimed && n.Key.Filling:
			filling = append(filling, n)
		case n.crossing == nil:
			entries = append(entries, n)
		default:
			references = append(references, n)
		}
	}
	if size > MaxHeld {
		e := sqlerr.New(sqlerr.CodeLimit, "the statement has changed too many rows that foreign keys with actions refer to across shards")
		e.Hint = "Change fewer rows at a time."
		return nil, e
	}
	if err := c.write(c.redeem(entries)); err != nil {
		return nil, err
	}
	if err := c.claimAgain(filling); err != nil {
		return nil, err
	}
	return waiting, c.enforceAll(references)
}

// maxSubjects is how many values one query of a foreign key takes.
const maxSubjects = 10_000

func (c *Checker) enforceAll(notes []note) error {
	// PostgreSQL takes a table's keys by their age, which only shows in the error if several are broken.
	order := func(a, b note) int {
		return cmp.Or(cmp.Compare(a.event, b.event), cmp.Compare(b.depth(), a.depth()), cmp.Compare(a.crossing.Place, b.crossing.Place), cmp.Compare(a.crossing.ID, b.crossing.ID))
	}
	slices.SortStableFunc(notes, order)
	for len(notes) > 0 {
		first := notes[0]
		var subjects []subject
		for ; len(notes) > 0 && order(first, notes[0]) == 0 && (len(subjects) < maxSubjects || first.event == updated); notes = notes[1:] {
			subjects = append(subjects, notes[0].subject)
		}
		if err := c.enforce(first.crossing, first.event, subjects); err != nil {
			return err
		}
	}
	return nil
}

// depth puts the action on a table before that on a table to which it refers, unless it brings new values. A shard
// checks that key at the end of each action, where PostgreSQL would wait for them all.
func (n note) depth() int {
	switch {
	case n.event == updated && n.crossing.OnUpdate == "c":
		return -n.crossing.Depth
	case n.event == deleted || n.event == updated:
		return n.crossing.Depth
	}
	return 0
}

// take gets a page from each source that may have the earliest event. It also returns the sources that are left.
func (c *Checker) take(sources []source) (notes []note, left []source, err error) {
	var parts []txn.Statement
	for _, s := range sources {
		if s.next > earliest(sources) {
			left = append(left, s)
		} else {
			parts = append(parts, call(s.shard, "take_key_notes", strconv.FormatBool(s.begun)))
		}
	}
	pages, err := c.Run(parts)
	if err != nil {
		return nil, nil, withoutContext(err)
	}
	for i, messages := range pages {
		page, more, err := c.readPage(messages)
		if err != nil {
			return nil, nil, err
		}
		if notes = append(notes, page...); more {
			left = append(left, source{shard: parts[i].Shard, begun: true, next: page[len(page)-1].event})
		}
	}
	return notes, left, nil
}

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's notes of its keys are malformed")

// readPage reads the result of sluice.take_key_notes. If there is more, the page is not empty.
func (c *Checker) readPage(messages []byte) (page []note, more bool, err error) {
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return nil, false, err
	}
	for i, row := range rows {
		if len(row) != 6 {
			return nil, false, errMalformed
		}
		if row[0] == nil && i > 0 && i == len(rows)-1 {
			return page, true, nil
		}
		n := note{Value: Value{c.Catalog.TableKeys()[string(row[0])], Digest(row[1])}, crossing: c.Catalog.Crossings()[string(row[0])], owner: string(row[2])}
		if n.Key.GlobalKey == nil && n.crossing == nil {
			return nil, false, txn.RestartOutdated()
		}
		number, err := strconv.Atoi(string(row[3]))
		if err != nil || row[5] != nil && json.Unmarshal(row[5], &n.subject) != nil {
			return nil, false, errMalformed
		}
		n.event, n.shown, n.size = event(number), row[4], 200+len(row[5])
		page = append(page, n)
	}
	return page, false, nil
}

// plainAccess is that of a statement that runs no code, and keeps away from strays.
func plainAccess() shardwire.Access {
	return shardwire.Access{Proof: shardwire.Shallow, Code: shardwire.NoCode, Care: shardwire.Traceless | shardwire.Sifted}
}

// call returns a part that calls one of the shards' functions. It sees no row of a user's, and so needs no snapshot.
func call(shard int, function string, args ...string) txn.Statement {
	s := catalog.Privileged(function, args...)
	s.Effect, s.Access = shardwire.Writes, plainAccess()
	s.Access.Sight = shardwire.Blind
	return txn.Statement{Statement: s, Shard: shard, Joined: true}
}
