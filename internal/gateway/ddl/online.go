package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/twin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A statement that changes placements by itself fills its twins in transactions of their own, and then runs as any DDL.
// Twins belong to whoever owns their table's scaffolds, and are cleared with those.

const (
	// The table's users queue behind a step that waits for its lock. So that gives up after firstPatience,
	// lets them run for as long, and tries again. Its patience doubles after every triesAlike.
	firstPatience, triesAlike = 500 * time.Millisecond, 4
	// If writers outrun so many steps in a row, the rest is applied while they wait.
	maxFollows = 10_000
	// maxStarts is how often a move may begin, if it keeps losing its twins.
	maxStarts = 10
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
	for try := 1; ; try++ {
		owner, release := c.runner.newOwner()
		err := c.placeAs(owner)
		// The locks go with shard 0's primary, and the reaper then takes the twins.
		reaped := err != nil && sqlerr.From(err).Code == errOvertaken.Code && owner.Confirm() != nil
		if release(); !reaped || try == maxStarts {
			return err
		}
		c.Options.FirstAttempt += concludingAttempts / maxStarts // past those that the switch has made under the client's id
	}
}

func (c *change) placeAs(owner *advisory.Locks) error {
	moves, err := c.rehearse()
	if err != nil {
		return err
	}
	for _, m := range moves {
		if err := c.awaitScaffolds(owner, m.Table.OID); err != nil {
			return err
		}
	}
	if err = c.fillTwins(moves); err == nil {
		err = c.switchOver(moves)
	}
	if err != nil {
		for _, m := range moves {
			c.clearAfter(err, m.Table.OID)
		}
		return err
	}
	for _, m := range moves {
		_ = c.clearWithin(context.Background(), clearPatience, m.Table.OID) // or else the reaper drops the old files
	}
	c.vacuumMoved(moves)
	return nil
}

// vacuumMoved follows the commit, so it cannot fail the statement. The statistics are of other rows, and autovacuum has counted no change.
func (c *change) vacuumMoved(moves []*twin.Move) {
	_ = c.onBehalf(txn.Options{Level: txn.Bare, Role: c.Options.Role, Settings: c.Options.Settings, RetryTimeout: awayPatience}, func(own *change) (err error) {
		for i := 0; i < len(moves) && err == nil; i++ {
			err = own.do(own.all(), sql("VACUUM ANALYZE "+moves[i].Table.QualifiedName()))
		}
		return err
	})
	c.Txn.ClearInterrupt()
}

// errRehearsed ends a statement that has only been tried on shard 0.
var errRehearsed = errors.New("the statement has been rehearsed")

// rehearse returns the moves that the statement would need, or its refusal.
func (c *change) rehearse() (moves []*twin.Move, err error) {
	err = c.briefly(txn.Options{Level: txn.ReadCommitted}, nil, func(own *change) (err error) {
		own.rehearsal = true
		if err := own.runCode(c.SQL); !errors.Is(err, errRehearsed) {
			return err
		}
		if !own.replaces {
			return sqlerr.Unsupported("Call it in a SELECT of its own, with constants or parameters as arguments.", "a placement cannot be changed as part of a larger statement")
		}
		moves, err = own.planMoves()
		return cmp.Or(err, errRehearsed)
	})
	if errors.Is(err, errRehearsed) {
		return moves, nil
	}
	return nil, err
}

func (c *change) fillTwins(moves []*twin.Move) error {
	var onFirst, onOthers []shardwire.Statement
	for _, m := range moves {
		one, other := m.Make()
		onFirst, onOthers = append(onFirst, one), append(onOthers, other)
	}
	err := c.briefly(txn.Options{Level: txn.ReadCommitted}, nil, func(own *change) error {
		own.narrow = true
		return own.apply(single, onFirst, onOthers)
	})
	for _, m := range moves {
		for _, step := range []func(twin.Run) error{m.Copy, m.Index} {
			if err == nil {
				crashpoint.Reach("placement-filling")
				err = c.inStep(step)
			}
		}
	}
	return err
}

// inStep runs a transaction that only concerns twins. Whether it has committed is no matter for the client.
func (c *change) inStep(step func(twin.Run) error) error {
	err := c.onBehalf(txn.Options{Level: txn.ReadCommitted, Role: c.Options.Role}, func(own *change) error {
		return step(func(parts []txn.Statement) ([][]byte, error) {
			run, err := own.start(parts)
			if err != nil {
				return nil, err
			}
			return readAll(run, len(parts))
		})
	})
	if err != nil && sqlerr.From(err).Code == sqlerr.CodeUnknown {
		return txn.Restart("a shard has failed while rows were being moved")
	}
	return tidy(err, false)
}

// catchUp applies the logs until each has had little in it.
func (c *change) catchUp(moves []*twin.Move) error {
	for round, behind := 0, true; behind && round < maxFollows; round++ {
		behind = false
		for _, m := range moves {
			err := c.inStep(func(run twin.Run) error {
				more, err := m.Follow(run)
				behind = behind || more
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	crashpoint.Reach("placement-caught-up")
	return nil
}

func (c *change) switchOver(moves []*twin.Move) error {
	return c.briefly(c.concluding(), func() error { return c.catchUp(moves) }, func(own *change) error {
		own.moves = moves
		if err := own.runCode(c.SQL); err != nil {
			return err
		}
		c.messages, c.tag = own.messages, own.tag
		return own.announceDDL()
	})
}

// briefly runs a transaction that locks tables, as the client's statement. Prepare, unless nil, comes before each try.
func (c *change) briefly(options txn.Options, prepare func() error, work func(*change) error) error {
	options.Role, options.ReadOnly = c.Options.Role, c.Options.ReadOnly
	var waited time.Duration
	for try := 0; ; try++ {
		if prepare != nil {
			if err := prepare(); err != nil {
				return err
			}
		}
		impatient := *c
		impatient.Options.LockTimeout = firstPatience << min(try/triesAlike, 8)
		if limit := c.Options.LockTimeout; limit > 0 {
			impatient.Options.LockTimeout = min(impatient.Options.LockTimeout, limit-waited)
		}
		options.Settings = c.Options.Settings.With("lock_timeout", strconv.FormatInt(impatient.Options.LockTimeout.Milliseconds(), 10))
		err := impatient.onBehalf(options, func(own *change) error {
			statement := c.Statement
			statement.Txn, statement.Options = own.Txn, own.Options
			own.Statement = statement
			defer func() { options.FirstAttempt = own.Txn.Attempt().N + 1 }()
			return work(own)
		})
		waited += impatient.Options.LockTimeout
		if err == nil || sqlerr.From(err).Code != "55P03" || waited == c.Options.LockTimeout {
			return err
		}
		if err := c.do(first, sql("SELECT pg_catalog.pg_sleep_for($1)", impatient.Options.LockTimeout.String())); err != nil {
			return err
		}
	}
}

// dropTwins clears up after a move that has not succeeded. Until then, the table's writers log their changes.
func (c *change) dropTwins(ctx context.Context, table uint32) error {
	return c.aside(txn.Options{Level: txn.ReadCommitted, RetryTimeout: awayPatience}, func(own *change) error {
		defer context.AfterFunc(ctx, func() { own.Txn.Interrupt(context.Cause(ctx)) })()
		found, err := own.ask(twin.Exist(table))
		if err != nil || found.value() != "t" {
			return err
		}
		own.Tree, own.narrow = tree.Node(new(pg.SelectStmt)), true // the reaper has no statement
		drop := []shardwire.Statement{twin.Drop(table)}
		return own.apply(single, drop, drop)
	})
}
