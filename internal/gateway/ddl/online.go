package ddl

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/twin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A statement that changes placements by itself fills its twins in transactions of their own, and then runs as any DDL.
// Twins belong to whoever owns their table's scaffolds, and are cleared with those.

const (
	// pieceTime is about how long one transaction copies. DDL on the table waits for it, and a failover undoes it.
	pieceTime = 300 * time.Millisecond
	// After followsAlike steps that have not caught up, a move looks whether it ever will.
	followsAlike = 16
)

// replacesPlacement reports whether a statement only calls functions, and one of them changes a table's placement.
func replacesPlacement(statement *pg.Node) bool {
	q := statement.GetSelectStmt()
	return q != nil && tree.Equal(statement, tree.Node(tree.Query(q.TargetList)), nil) && slices.ContainsFunc(q.TargetList, func(target *pg.Node) bool {
		return slices.Contains(catalog.ReplacementFunctions, tree.Builtin(target.GetResTarget().GetVal()))
	})
}

func placesConcurrently(target *pg.Node) bool {
	return tree.Builtin(target.GetResTarget().GetVal()) == "create_distributed_table_concurrently"
}

// placeOnline runs such a statement.
func (c *change) placeOnline() error {
	if _, err := c.ask(sql("SELECT")); err != nil { // it checks the schema's version
		return err
	}
	moves, locked, err := c.rehearse()
	if err != nil {
		return err
	}
	owner, release := c.runner.newOwner()
	defer release()
	var tables []uint32
	for _, m := range moves {
		if err := c.outlast(func() error { return c.awaitScaffolds(owner, m.Table.OID) }); err != nil {
			return err
		}
		tables = append(tables, m.Table.OID)
	}
	defer c.keepScaffolds(owner, tables)()
	if err = c.fillTwins(moves); err == nil {
		err = c.switchOver(moves, locked)
	}
	if err != nil {
		for _, m := range moves {
			// The twins may have to wait for a split's deletion, and their table's writers must not.
			_ = c.aside(txn.Options{Level: txn.ReadCommitted, RetryTimeout: awayPatience, LockTimeout: awayPatience}, func(own *change) error {
				_, err := m.Release(own.runParts)
				return err
			})
			c.clearAfter(err, m.Table.OID)
		}
		return err
	}
	crashpoint.Reach("placement-switched")
	for _, m := range moves {
		logMove(m, "switched")
		_ = c.clearWithin(context.Background(), clearPatience, m.Table.OID) // or else the reaper drops the old files
	}
	c.vacuumMoved(moves)
	return nil
}

// vacuumMoved follows the commit, so it cannot fail the statement. The statistics are of other rows, and autovacuum has counted no change.
func (c *change) vacuumMoved(moves []*twin.Move) {
	_ = c.onBehalf(txn.Options{Level: txn.Bare, Role: c.Options.Role, Settings: c.Options.Settings, RetryTimeout: awayPatience}, func(own *change) (err error) {
		for _, command := range []string{"ANALYZE ", "VACUUM (TRUNCATE off) "} {
			for i := 0; i < len(moves) && err == nil; i++ {
				err = own.do(own.all(), sql(command+moves[i].Table.QualifiedName()))
			}
		}
		return err
	})
	c.Txn.ClearInterrupt()
}

// errRehearsed ends a statement that has only been tried on shard 0.
var errRehearsed = errors.New("the statement has been rehearsed")

// rehearse returns the moves that the statement would need and the tables that it would lock, or its refusal.
func (c *change) rehearse() (moves []*twin.Move, locked []*catalog.Relation, err error) {
	var tried *change
	var forced bool
	err = c.briefly(txn.Options{Level: txn.ReadCommitted}, users{}, nil, func(own *change) (err error) {
		tried = own
		moves, forced, err = own.tryPlacements()
		return cmp.Or(err, errRehearsed)
	})
	if !errors.Is(err, errRehearsed) {
		return nil, nil, err
	}
	c.before, c.reviewed = tried.before, tried.before.Revision()
	return moves, concerned(tried.before, tried.after), c.review(tried.before, tried.after, forced, c.askAside)
}

// tryPlacements has shard 0 run the statement, and learns the schema that would result. The caller must roll that back.
func (c *change) tryPlacements() (moves []*twin.Move, forced bool, err error) {
	c.stage = rehearsing
	if err := c.runCode(c.SQL); err != nil && !errors.Is(err, errRehearsed) {
		return nil, false, err
	}
	if !c.replaces {
		return nil, false, sqlerr.Unsupported("Call it in a SELECT of its own, with constants or parameters as arguments.", "a placement cannot be changed as part of a larger statement")
	}
	if moves, err = c.planMoves(); err == nil {
		forced, err = c.isForced()
	}
	return moves, forced, err
}

// reviewAgain covers the DDL that has come since the last review. The switch has the DDL lock, and as yet none on tables.
func (c *change) reviewAgain(switching *change) error {
	if switching.before.Revision() == c.reviewed {
		return nil
	}
	const name = "sluice rehearsal"
	if err := switching.Txn.Savepoint(name); err != nil {
		return err
	}
	tried := *switching
	moves, forced, err := tried.tryPlacements()
	if err != nil {
		return err
	}
	if err := cmp.Or(switching.Txn.RollbackTo(name), switching.Txn.Release(name)); err != nil {
		return err
	}
	if !slices.EqualFunc(switching.moves, moves, (*twin.Move).Same) {
		return errOvertaken()
	}
	tried.messages = nil
	if err := tried.review(tried.before, tried.after, forced, tried.askAside); err != nil {
		return err
	}
	c.messages, c.reviewed = tried.messages, switching.before.Revision()
	return nil
}

func (c *change) fillTwins(moves []*twin.Move) error {
	if err := c.makeTwins(moves); err != nil {
		return err
	}
	for _, m := range moves {
		if err := c.repeat(m.IndexEarly); err != nil {
			return err
		}
	}
	for _, m := range moves {
		logMove(m, "copying rows")
		err := c.repeat(func(run twin.Run) (bool, error) {
			began := time.Now()
			return m.Copy(run, func() bool { return time.Since(began) < pieceTime })
		})
		if err != nil {
			return err
		}
	}
	for _, m := range moves {
		logMove(m, "building indexes")
		if err := c.repeat(m.Index); err != nil {
			return err
		}
		logMove(m, "catching up")
	}
	if err := c.catchUp(moves); err != nil {
		return err
	}
	for _, m := range moves {
		if err := c.repeat(m.Release); err != nil {
			return err
		}
	}
	for _, m := range moves {
		logMove(m, "comparing rows")
		if err := c.repeat(m.Verify); err != nil {
			return err
		}
	}
	return nil
}

func logMove(m *twin.Move, stage string) {
	slog.Info("changing a table's placement", "table", m.Table.QualifiedName(), "stage", stage)
}

// makeTwins also starts the logs. No shard's depends on another's, so it locks the tables on one shard at a time.
func (c *change) makeTwins(moves []*twin.Move) error {
	var makes []shardwire.Statement
	var tables []*catalog.Relation
	for _, m := range moves {
		makes, tables = append(makes, m.Make()), append(tables, m.From)
	}
	var made uint64
	err := c.briefly(txn.Options{Level: txn.ReadCommitted}, users{}, nil, func(own *change) error {
		made = c.reviewed
		if err := own.lock(); err != nil {
			return err
		}
		if slices.ContainsFunc(moves, func(m *twin.Move) bool { return !m.Fits(own.before) }) {
			return errOvertaken()
		}
		if own.narrow = true; own.before.Revision() == c.reviewed {
			made = c.reviewed + 1 // twins need no review
		}
		own.logged = new(entry)
		return own.apply(single, makes, makes)
	})
	c.reviewed = made
	for shard := 0; shard < c.before.Shards && err == nil; shard++ {
		var starts []txn.Statement
		for _, m := range moves {
			starts = append(starts, m.StartLog(shard)...)
		}
		if starts == nil {
			break
		}
		err = c.briefly(txn.Options{Level: txn.ReadCommitted}, users{[]int{shard}, tables, true}, nil, func(own *change) error {
			own.hurry()
			_, err := own.runParts(starts)
			return err
		})
	}
	return err
}

// catchUp applies the logs until each has had little in it.
func (c *change) catchUp(moves []*twin.Move) error {
	for round, behind := 1, true; behind; round++ {
		behind = false
		for _, m := range moves {
			more, err := c.take(m.Follow)
			if behind = behind || more; more && err == nil && round%followsAlike == 0 {
				err = c.repeat(m.Brake)
			} else if !more && err == nil && round == 1 {
				err = c.repeat(m.Release)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) switchOver(moves []*twin.Move, locked []*catalog.Relation) error {
	var messages []byte
	err := c.briefly(c.concluding(), users{c.all(), locked, false}, func() error { return c.catchUp(moves) }, func(own *change) error {
		own.stage, own.moves = switching, moves
		if err := own.lock(); err != nil { // only other DDL queues behind this
			return err
		}
		if err := c.reviewAgain(own); err != nil {
			return err
		}
		own.hurry()
		if err := own.lockAhead(locked); err != nil {
			return err
		}
		if err := own.runCode(c.SQL); err != nil {
			return err
		}
		crashpoint.Reach("placement-switching")
		messages, c.tag = own.messages, own.tag
		return own.announceDDL()
	})
	c.messages = append(c.messages, messages...)
	return err
}

// dropTwins clears up after a move. Until then, the writers of a table that has not moved log their changes.
func (c *change) dropTwins(ctx context.Context, table uint32) error {
	return c.aside(txn.Options{Level: txn.ReadCommitted, RetryTimeout: awayPatience}, func(own *change) error {
		defer context.AfterFunc(ctx, func() { own.Txn.Interrupt(context.Cause(ctx)) })()
		found, err := own.ask(twin.Exist(table))
		if err != nil || found.value() != "t" {
			return err
		}
		own.Tree, own.narrow = tree.Node(new(pg.SelectStmt)), true // the reaper has no statement
		drop := []shardwire.Statement{twin.Drop(table)}
		own.logged = new(entry)
		return own.apply(single, drop, drop)
	})
}
