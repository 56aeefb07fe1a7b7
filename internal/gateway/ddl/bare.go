package ddl

import (
	"crypto/rand"
	"encoding/binary"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// runBare runs a statement that commits by itself on each shard.
func (c *change) runBare() error {
	var err error
	switch n := c.Tree.Node.(type) {
	case *pg.Node_IndexStmt:
		return c.buildIndex(n.IndexStmt)
	case *pg.Node_DropStmt:
		return c.dropIndex(n.DropStmt)
	case *pg.Node_SelectStmt:
		return c.placeOnline()
	case *pg.Node_VacuumStmt:
		if err = c.runOn(c.all()); err == nil && !hasOption(n.VacuumStmt.Options, "full") {
			return c.recordOutcome()
		}
	case *pg.Node_ReindexStmt:
		if err = c.runOn(c.all()); err != nil && hasOption(n.ReindexStmt.Params, "concurrently") {
			c.clearAfter(err, 0)
		} else if err == nil {
			return c.publishRebuilt()
		}
	default:
		err = c.runOn(c.all())
	}
	if err != nil {
		return err
	}
	return c.publish()
}

// aside runs work in a transaction of the gateway's own, which a cancel request does not reach. It gets an id if options have none.
func (c *change) aside(options txn.Options, work func(*change) error) error {
	t := c.runner.txns.NewTxn(nil, nil)
	defer t.Close()
	return c.runIn(t, options, work)
}

// onBehalf is aside for work that the client waits for, and that its cancel requests and timeouts end.
func (c *change) onBehalf(options txn.Options, work func(*change) error) error {
	t := c.runner.txns.NewTxn(nil, nil)
	defer t.Close()
	defer c.Txn.PassInterrupts(t)()
	options.LockTimeout = c.Options.LockTimeout
	return c.runIn(t, options, work)
}

func (c *change) runIn(t *txn.Txn, options txn.Options, work func(*change) error) error {
	if options.ID.Session == 0 {
		var session [8]byte
		_, _ = rand.Read(session[:]) // documented never to fail
		options.ID.Issued, options.ID.Session = c.Options.ID.Issued, binary.BigEndian.Uint64(session[:])
		options.ID.Key = options.ID.WithPID(c.Options.ID.PID())
	}
	t.Begin(options)
	for siftedAt := c.siftedAt; ; {
		own := &change{Statement: Statement{Tree: c.Tree, Txn: t, Options: options}, runner: c.runner, shelf: c.shelf,
			before: c.before, after: c.before, unchecked: true, siftedAt: siftedAt}
		err := work(own)
		siftedAt = own.siftedAt
		if err == nil {
			err = t.Commit()
		}
		if err == nil {
			return nil
		}
		if err = t.Retry(err); err != nil {
			return err
		}
	}
}

// concludingAttempts is added to the number of the statement's own attempt, so that the two never meet on a shard.
const concludingAttempts = 1 << 20

func (c *change) concluding() txn.Options {
	return txn.Options{ID: c.Options.ID, FirstAttempt: c.Options.FirstAttempt + concludingAttempts, Level: txn.ReadCommitted}
}

// conclude commits work under the client's transaction id, which so reads as committed once the statement has succeeded.
func (c *change) conclude(work func(*change) error) error {
	return c.onBehalf(c.concluding(), func(own *change) error {
		own.Txn.Record()
		return work(own)
	})
}

// recordOutcome concludes a statement that changed no schema.
func (c *change) recordOutcome() error {
	return c.conclude(func(own *change) error { return own.do(first, sql("SELECT pg_catalog.pg_current_xact_id()")) })
}

// raiseVersion lets gateways learn of a change that was made outside any transaction.
func (c *change) raiseVersion() error {
	c.scope = allObjects
	return c.apply(single, nil, nil)
}

// publish concludes a statement that has only rebuilt or tidied. That changes no data, so a failure here is like one between two shards.
func (c *change) publish() error {
	return c.conclude(func(own *change) error {
		own.narrow = true
		return own.raiseVersion()
	})
}
