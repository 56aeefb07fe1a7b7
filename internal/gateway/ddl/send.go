package ddl

import (
	"errors"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var first = []int{0}

func (c *change) all() []int {
	shards := make([]int, c.before.Shards)
	for i := range shards {
		shards[i] = i
	}
	return shards
}

func (c *change) others() []int { return c.all()[1:] }

// reply is what one statement gave on one shard.
type reply struct{ messages, tag []byte }

// row returns the values of the reply's first row, with NULL as the empty string, or nil if it has none.
func (r reply) row() []string {
	rows, err := pgwire.Rows(r.messages)
	if err != nil || len(rows) == 0 {
		return nil
	}
	values := make([]string, len(rows[0]))
	for i, v := range rows[0] {
		values[i] = string(v)
	}
	return values
}

// value returns the first value of the reply's first row, or the empty string.
func (r reply) value() string { return append(r.row(), "")[0] }

// alike reports whether all shards gave the same value.
func alike(replies []reply) bool {
	return !slices.ContainsFunc(replies, func(r reply) bool { return r.value() != replies[0].value() })
}

// sql is a statement of the gateway's own, which runs with the user's rights.
func sql(text string, params ...string) shardwire.Statement {
	return shardwire.Statement{SQL: text, Bind: pgwire.TextBind(params...)}
}

var privileged = catalog.Privileged

// part prepares a statement for one shard. DDL conflicts with every key, and the
// schema lock and table locks order it, so it needs no snapshot across shards.
func (c *change) part(s shardwire.Statement, shard int, joined bool) txn.Statement {
	s.Effect = shardwire.RunsCode
	if s.Options |= shardwire.Once; catalog.IsPrivileged(s) {
		s.Options |= shardwire.Own
	}
	s.Access.Sight = shardwire.If(shard != 0 || s.SQL != c.SQL || !c.runsQuery(), shardwire.Blind)
	if c.runsQuery() && !c.temporary {
		s.Access.Writes = shardwire.AllTables // it does more than lock, so the snapshot is not left till later
	}
	if lock := c.Tree.GetLockStmt(); lock != nil {
		s.Access = c.lockAccess(lock)
	} else if c.narrow && !s.Access.Proved() {
		s.Access.Proof, s.Access.Mode, s.Access.Keys.All = shardwire.Proved, shardwire.AccessExclusive, true
		s.Access.Sequences |= shardwire.Draws
	}
	s.Access.Care |= shardwire.If(c.isSifted(), shardwire.Sifted)
	if shard != 0 && len(s.ParamTypes) > 0 {
		types := make([]uint32, len(s.ParamTypes))
		for i, oid := range s.ParamTypes {
			types[i] = c.before.TypeOn(shard, oid)
		}
		s.ParamTypes = types
	}
	return txn.Statement{Statement: s, Shard: shard, Joined: joined}
}

// runsQuery reports whether the client's statement may read rows, which the transaction's snapshot must then decide.
func (c *change) runsQuery() bool {
	return c.relayed || c.fires || c.temporary && c.looksUpForTemporary() || c.Tree.GetDoStmt() != nil && !c.rowless ||
		c.Tree.GetCreateTableAsStmt() != nil || c.Tree.GetRefreshMatViewStmt() != nil || c.Tree.GetSelectStmt().GetIntoClause() != nil
}

// start sends a batch. Only a statement's first has its schema version checked, since
// txn.ErrStaleSchema promises that the statement had no effect, and none once the schema is locked.
func (c *change) start(parts []txn.Statement) (*txn.Run, error) {
	if c.runsNoUsersCode() {
		for i := range parts {
			parts[i].Access.Code = shardwire.NoCode
			parts[i].Access.Care |= shardwire.Traceless
			parts[i].Access.Sequences |= shardwire.Draws
		}
	}
	batch := txn.Batch{Statements: parts, OnlyDDL: !c.runsQuery()}
	batch.LocksTables = c.Tree.GetLockStmt() != nil
	if !batch.LocksTables && c.Options.Level != txn.Bare {
		batch.Times = c.Times
	}
	if c.locked {
		batch.Flags = shardwire.ChangesSchema
	} else if !c.unchecked {
		batch.Schema, c.unchecked = c.before.Version, true
	}
	if c.locked && c.after.ChangesCode(c.before) {
		batch.Flags |= shardwire.ChangesCode
	}
	if batch.Schema == 0 {
		batch.Shards = c.shards
	}
	if c.before.Deferrable || c.after.Deferrable {
		batch.Flags |= shardwire.Deferrable
	}
	return c.Txn.Send(batch)
}

// send runs the statements in order on each of the shards, all shards at once.
// It returns the replies by statement and then by position in shards.
func (c *change) send(shards []int, statements ...shardwire.Statement) ([][]reply, error) {
	return c.sendBeside(nil, shards, statements...)
}

// sendBeside is send for shards other than 0, which meanwhile runs some statements whose replies do not matter.
func (c *change) sendBeside(onFirst []shardwire.Statement, shards []int, statements ...shardwire.Statement) ([][]reply, error) {
	replies := make([][]reply, len(statements))
	var parts []txn.Statement
	for _, s := range statements {
		for i, shard := range shards {
			parts = append(parts, c.part(s, shard, i > 0))
		}
	}
	wanted := len(parts)
	for _, s := range onFirst {
		parts = append(parts, c.part(s, 0, false))
	}
	if parts == nil {
		return replies, nil
	}
	// At READ COMMITTED each statement on several shards would otherwise take a round trip, for a snapshot that these do not need.
	if c.locked && !slices.ContainsFunc(parts, func(part txn.Statement) bool { return !part.Blind() }) {
		several := slices.ContainsFunc(parts, func(part txn.Statement) bool { return part.Shard != parts[0].Shard })
		for i := range parts {
			parts[i].Joined = i > 0 && several
		}
	}
	run, err := c.start(parts)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	for i, part := range parts {
		r, err := c.shelf.read(run, i)
		if err != nil {
			if part.SQL == c.SQL {
				c.lastWords = noticesIn(r.messages)
			}
			return nil, tidy(err, part.SQL == c.SQL)
		}
		if i < wanted {
			replies[i/len(shards)] = append(replies[i/len(shards)], r)
		}
	}
	return replies, run.Close()
}

// do is send for statements whose replies do not matter.
func (c *change) do(shards []int, statements ...shardwire.Statement) error {
	_, err := c.send(shards, statements...)
	return err
}

// ask is send for one statement on shard 0.
func (c *change) ask(s shardwire.Statement) (reply, error) {
	replies, err := c.send(first, s)
	if err != nil {
		return reply{}, err
	}
	return replies[0][0], nil
}

func (s *shelf) read(run *txn.Run, i int) (r reply, err error) {
	r.messages, err = s.gather(func(add func([]byte) error) error { return each(run, i, add) })
	if err == nil {
		r.tag = slices.Clone(run.Tag(i))
	}
	return r, err
}

// each passes on the messages of statement i as they come.
func each(run *txn.Run, i int, pass func(messages []byte) error) error {
	for {
		messages, err := run.Next(i)
		if messages == nil || err != nil {
			return err
		}
		if err := pass(messages); err != nil {
			return err
		}
	}
}

// query is Statement.Query for a result that is small.
func (c *change) query(role, sql string) ([]byte, error) {
	return c.shelf.gather(func(add func([]byte) error) error { return c.Query(c.after, role, sql, add) })
}

// tidy removes from an error what points into text that the client did not send, and makes a conflict of a clash in a catalog.
func tidy(err error, own bool) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok {
		// A concurrent build gives up its table's lock before it commits.
		if e.Code == "XX000" && (e.Message == "tuple concurrently updated" || e.Message == "tuple concurrently deleted") {
			return txn.Restart("a concurrent transaction has changed the same object")
		}
		if !own {
			e.Position = 0
		}
		if !own || strings.Contains(e.Where, "function sluice.") {
			e.Where, e.InternalQuery, e.InternalPosition = "", "", 0
		}
	}
	return err
}

func (c *change) setTag(tag string) { c.tag = pgwire.AppendTag(nil, tag) }
