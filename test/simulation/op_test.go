package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
)

type verb byte

const (
	read verb = iota
	// lockRows is SELECT FOR UPDATE.
	lockRows
	update
	remove
	insert
	lockAdvisory
	lockTable
	// alter is ALTER TABLE, by one who has the schema's lock.
	alter
	// callCode calls a function that runs the body's statements.
	callCode
)

var verbs = [...]string{"read", "lock rows", "update", "delete", "insert", "lock advisory", "lock table", "alter", "call"}

// op is one shard's part of a client's statement.
type op struct {
	id    int
	verb  verb
	shard int
	// row says which rows it touches. Its key, or its number, may be all.
	row  rowID
	mode mode
	body []*op
	// pause is the usual time that a function spends after each of its statements.
	pause time.Duration
	// joined continues the statement before it. unproved hides its Access, and large has too many rows to store with a commit.
	joined, unproved, large bool
	// step is one of several in its statement, for which the planner names no row.
	step bool
	// adds marks an update that only adds to a declared column, and draws an insert that calls nextval.
	adds, draws bool
	// parent reads the account that an insert's foreign key names.
	parent *op
}

func (o *op) String() string { return fmt.Sprint(verbs[o.verb], " ", o.row) }

func (r rowID) String() string {
	return fmt.Sprintf("%s[%d,%d]", [...]string{"accounts", "tickets", "notifications", "outcomes", "alterations", "advisory"}[r.table], r.key, r.n)
}

func (o *op) writes() bool { return o.verb == update || o.verb == remove || o.verb == insert }

// utility reports whether it is sent by itself.
func (o *op) utility() bool { return o.verb == lockTable || o.verb == alter }

// searches reports whether its result depends on a snapshot.
func (o *op) searches() bool { return o.verb <= remove }

func (o *op) pointed() bool { return o.row.key != all && o.row.n != all }

func (o *op) covers(row rowID) bool {
	return row.table == o.row.table && (o.row.key == all || o.row.key == row.key) && (o.row.n == all || o.row.n == row.n)
}

func (t table) set() shardwire.Tables { return shardwire.Table(t.oid()) }

func wholeTable(t table) rowID { return rowID{t, all, all} }

func (o *op) tableLock() lock {
	l := lock{wholeTable(o.row.table), accessShare}
	if o.verb == lockRows {
		l.mode = rowShare
	} else if o.writes() {
		l.mode = rowExclusive
	}
	return l
}

func (o *op) bind() []byte { return binary.BigEndian.AppendUint32(nil, uint32(o.id)) }

func (h *history) opOf(s *shardwire.Statement) *op { return h.ops[binary.BigEndian.Uint32(s.Bind)] }

func mix(n int) uint64 { return uint64(n+1) * 0x9e3779b97f4a7c15 }

func (r rowID) hash() uint64 { return mix(r.n<<16+r.key<<4+int(r.table)) >> 8 }

// access is what the planner proves of such a statement.
func (o *op) access() shardwire.Access {
	a := shardwire.Access{Care: shardwire.Traceless}
	if o.verb != callCode {
		a.Code, a.Sight = shardwire.NoCode, shardwire.If(!o.searches(), shardwire.Blind)
	}
	if o.pointed() && o.verb != callCode && !o.step {
		a.Row = shardwire.RowOf(1, o.row.hash())
	}
	switch {
	case !o.unproved && o.verb != lockAdvisory && !o.utility():
		a.Proof = shardwire.Proved
	case !o.utility() && !o.locksInCode():
		a.Proof = shardwire.Shares
	}
	a.Grip |= shardwire.If(a.Proved() && a.Row != 0, shardwire.Pointed)
	if a.Keys.All = !a.Proved() || o.row.key == all; !a.Keys.All {
		a.Keys.Hashes = []uint64{mix(o.row.key)}
	}
	for _, part := range append([]*op{o}, o.body...) {
		table := part.row.table.set()
		if part.searches() {
			a.Reads.Add(table)
		}
		if part.writes() {
			a.Writes.Add(table)
		}
		if part.verb == lockRows {
			a.Locks.Add(table)
		}
	}
	if o.parent != nil {
		a.Refers = accounts.set()
	}
	a.Grip |= shardwire.If(a.Row != 0 && !a.Blind() && a.Writes.With(a.Locks) != "", shardwire.LocksRow)
	if table := o.row.table.set(); o.utility() && !o.unproved {
		a.Proof, a.Mode, a.Locks = shardwire.Proved, o.mode.number(), table
		if o.verb == alter {
			a.Mode, a.Writes = shardwire.AccessExclusive, table
		}
	}
	if a.Uses = o.uses(); o.verb == lockAdvisory {
		a.Sight = shardwire.Advises
	}
	return a
}

func (o *op) statement() attempt.Statement {
	s := shardwire.Statement{SQL: verbs[o.verb], Bind: o.bind(), Effect: shardwire.Writes, Access: o.access()}
	s.Access.Addition = shardwire.If(o.adds, shardwire.Adds)
	s.Access.Sequences |= shardwire.If(o.draws, shardwire.Draws)
	switch {
	case o.verb == read, o.verb == callCode && s.Access.Writes.With(s.Access.Locks) == "" && !o.locksInCode():
		s.Effect = shardwire.Reads
	case o.verb == callCode, o.utility():
		s.Effect = shardwire.RunsCode
	}
	return attempt.Statement{Statement: s, Shard: o.shard, Joined: o.joined}
}

// trip is what a client sends at once. Several batches are the steps of one statement.
type trip struct {
	batches [][]*op
	// commits has the COMMIT follow in the same trip.
	commits bool
	// guarded is run inside a savepoint, to which it goes back after an error, or anyway if undone.
	guarded, undone bool
	// cursor is a read whose results are taken only at the transaction's end.
	cursor bool
}

func (t *trip) ops() []*op { return slices.Concat(t.batches...) }

// silent reports whether t has only a NOTIFY, which has no result.
func (t *trip) silent() bool {
	ops := t.ops()
	return len(ops) == 1 && ops[0].row.table == notifications && ops[0].verb == insert
}

// plan returns batch i from one of its statements on.
func (t *trip) plan(i, from int, schema uint64) attempt.Batch {
	ops := t.batches[i][from:]
	b := attempt.Batch{Schema: schema, More: i+1 < len(t.batches), LocksTables: ops[0].verb == lockTable, Pauses: t.cursor}
	b.Commit = t.commits && !b.More
	if ops[0].verb == alter {
		b.Schema, b.Flags = 0, shardwire.ChangesSchema
	}
	for _, o := range ops {
		b.Statements = append(b.Statements, o.statement())
		b.ChecksKeys = b.ChecksKeys || o.parent != nil
	}
	for _, o := range slices.Concat(t.batches[i+1:]...) {
		if s := o.statement(); !s.Blind() {
			b.Later = append(b.Later, s)
		}
	}
	return b
}
