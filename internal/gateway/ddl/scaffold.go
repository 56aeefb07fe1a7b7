package ddl

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A scaffold is an index that shards are building, have failed to build or are dropping, outside any transaction; see sluice.scaffolds.
// A table's scaffolds belong to whoever holds an advisory lock on shard 0, which ends with its gateway. Losing the lock
// unawares can only fail a build, since publishIndex checks every shard. Even an invalid unique index rejects rows, so none may stay.

const (
	// scaffoldLocks is the first key of those advisory locks. The second is the table's OID, or 0 for the reaper's own lock.
	scaffoldLocks = 0x736c6963

	// A failed statement waits so long for its scaffolds to be dropped, and leaves the rest to the reaper.
	clearPatience, cancelledPatience = 30 * time.Second, time.Second
	// A shard that does not answer within awayPatience is left for later.
	awayPatience = 2 * time.Second
	// The owner of twins has so long to take its lock again after a failover.
	ownerGrace = 5 * time.Second
	// The reaper looks at shard 0 every reapPause, and at all shards every fullReap times, after a split and after missing one.
	reapPause, fullReap, reapPatience = 5 * time.Second, 12, 10 * time.Minute
)

func scaffoldName(table uint32) string {
	return fmt.Sprintf("sluice_building_%d_%08x", table, rand.Uint32())
}

// newOwner returns a holder of those locks. It is apart from the client's session, whose own locks it must not disturb.
func (r *Runner) newOwner() (owner *advisory.Locks, release func()) {
	unused := r.txns.NewTxn(nil, nil)
	owner = r.locks.NewLocks(unused)
	return owner, func() {
		owner.UnlockAll(context.Background(), false)
		unused.Close()
	}
}

// ownScaffolds tries to get the lock on a table's scaffolds.
func (c *change) ownScaffolds(owner *advisory.Locks, table uint32) (bool, error) {
	options := txn.Options{Role: c.Options.Role}
	options.ID.Issued = c.Options.ID.Issued
	return owner.Lock(context.Background(), options, scaffoldLock(table), false)
}

func scaffoldLock(table uint32) advisory.Lock {
	return advisory.Lock{Key: fmt.Sprintf("%d, %d", scaffoldLocks, int32(table))}
}

func (c *change) checkOwner(table *catalog.Relation) error {
	owns, err := c.ask(sql("SELECT pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) $1::pg_catalog.oid", fmt.Sprint(table.OID)))
	if err == nil && owns.value() == "f" {
		return sqlerr.New("42501", "must be owner of table %s", table.Name)
	}
	return err
}

// awaitScaffolds waits for other builds on a table, as PostgreSQL does, and drops what earlier ones have left.
func (c *change) awaitScaffolds(owner *advisory.Locks, table uint32) error {
	for began := time.Now(); ; {
		switch got, err := c.ownScaffolds(owner, table); {
		case err != nil:
			return err
		case got:
			if err := c.stopKeeping(context.Background(), table); err != nil {
				return err
			}
			return c.dropScaffolds(c.all(), table, "")
		}
		if err := c.pause(began); err != nil {
			return err
		}
	}
}

// stopKeeping spares a table's writers the upkeep of keys and twins that nobody is building any more.
func (c *change) stopKeeping(ctx context.Context, table uint32) error {
	if err := c.stopFilling(ctx, table); err != nil {
		return err
	}
	return c.dropTwins(ctx, table)
}

// keepScaffolds takes an owner's locks again whenever they have gone with shard 0's primary, until stop is called.
func (c *change) keepScaffolds(owner *advisory.Locks, tables []uint32) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var keeping sync.WaitGroup
	keeper := *c
	keeping.Go(func() {
		for whole := true; alarm.Sleep(ctx, ownerGrace/10); {
			if whole && owner.Confirm(context.WithoutCancel(ctx)) == nil {
				continue
			}
			owner.UnlockAll(context.Background(), false)
			whole = !slices.ContainsFunc(tables, func(table uint32) bool {
				got, _ := keeper.ownScaffolds(owner, table) // the next round tries again
				return !got
			})
		}
	})
	return func() {
		cancel()
		keeping.Wait()
	}
}

func errLockTimeout() error { return sqlerr.New("55P03", "canceling statement due to lock timeout") }

// pause comes between two looks of a wait that began then. Cancels and timeouts end it.
func (c *change) pause(began time.Time) error {
	if c.Options.LockTimeout > 0 && time.Since(began) > c.Options.LockTimeout {
		return errLockTimeout()
	}
	return c.do(first, sql("SELECT pg_catalog.pg_sleep(0.05)"))
}

// checkCopiedIndexes follows a statement that may have copied an index that is being built or dropped.
func (c *change) checkCopiedIndexes() (err error) {
	tree.Walk(c.Tree, func(n *pg.Node) bool {
		if source := c.relation(n.GetTableLikeClause().GetRelation()); err == nil && source != nil && copiesIndexes(n) {
			var found reply
			if found, err = c.ask(privileged("list_scaffolds", fmt.Sprint(source.OID), "")); found.value() != "" {
				err = txn.Restart("an index of " + source.Name + " is being built")
			}
		}
		return err == nil
	})
	return err
}

// retireRevived takes each shard's list of the indexes that may be copies of REINDEX's. Those that all shards have are users' own.
func (c *change) retireRevived(found []string) error {
	shardsWith := map[string][]int{}
	for shard, list := range found {
		var names []string
		if err := json.Unmarshal([]byte(cmp.Or(list, "[]")), &names); err != nil {
			return err
		}
		for _, name := range names {
			shardsWith[name] = append(shardsWith[name], shard)
		}
	}
	maps.DeleteFunc(shardsWith, func(_ string, shards []int) bool { return len(shards) == len(found) })
	if len(shardsWith) == 0 {
		return nil
	}
	c.narrow = false
	c.runner.unswept.Store(true)
	for _, name := range slices.Sorted(maps.Keys(shardsWith)) {
		if err := c.do(shardsWith[name], privileged("retire_copy", name, scaffoldName(0))); err != nil {
			return err
		}
	}
	return c.describeAgain()
}

// clearAfter drops the scaffolds of a statement that has failed. Whatever kept it waiting may keep this waiting too.
func (c *change) clearAfter(failure error, table uint32) {
	patience := clearPatience
	if code := sqlerr.From(failure).Code; code == "57014" || code == "55P03" {
		patience = cancelledPatience
	}
	if sqlerr.From(failure).Code != sqlerr.CodeUnknown {
		_ = c.clearWithin(context.Background(), patience, table) // the reaper drops the rest
	}
}

// clearWithin drops the scaffolds of a table whose lock the caller has or, for table 0, those that REINDEX has left.
// It passes over shards that are away, and has the reaper look at them.
func (c *change) clearWithin(ctx context.Context, patience time.Duration, table uint32) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, sqlerr.New("55P03", "an unfinished index is still in use, and could not be dropped"))
	defer cancel()
	bare := func(work func(*change) error) error {
		return c.aside(txn.Options{Level: txn.Bare, RetryTimeout: awayPatience}, func(own *change) error {
			defer context.AfterFunc(ctx, func() { own.Txn.Interrupt(context.Cause(ctx)) })()
			return work(own)
		})
	}
	if err := c.stopKeeping(ctx, table); err != nil {
		return err
	}
	var count int
	err := bare(func(own *change) error {
		r, err := own.ask(sql("SELECT sluice.shard_count()"))
		if err == nil {
			count, err = strconv.Atoi(r.value())
		}
		return err
	})
	// Shard 0's go last, since those show that there is work left.
	for shard := count - 1; shard >= 0 && (err == nil || passes(err)); shard-- {
		if err = bare(func(own *change) error { return own.dropScaffolds([]int{shard}, table, "") }); err != nil {
			c.runner.unswept.Store(true)
		}
	}
	return err
}

// dropScaffolds drops what sluice.list_scaffolds gives on these shards, from the last to the first.
func (c *change) dropScaffolds(shards []int, table uint32, beside string) error {
	found, err := c.send(shards, privileged("list_scaffolds", fmt.Sprint(table), beside))
	if err != nil {
		return err
	}
	for i, r := range slices.Backward(found[0]) {
		names, err := pgwire.Rows(r.messages)
		for n := 0; n < len(names) && err == nil; n++ {
			err = c.do(shards[i:i+1], sql("DROP INDEX CONCURRENTLY IF EXISTS "+string(names[n][0])))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Reap drops the scaffolds that nobody owns, and mirrors the indexes that shards have given up, until ctx ends.
func (r *Runner) Reap(ctx context.Context, cluster *shards.Cluster, clock *oracle.Client) {
	for round, known := 0, 0; ; round++ {
		count, looked := cluster.Count(), 1
		if r.unswept.Swap(false) || round%fullReap == 0 || count != known {
			looked, known = count, count
		}
		for shard := range looked {
			if err := r.reap(ctx, cluster, clock, shard); err != nil {
				r.unswept.Store(true)
				slog.Debug("could not drop unfinished indexes", "shard", shard, "error", err)
			}
		}
		if looked == count {
			if err := r.mirrorUnrebuilt(ctx, cluster, clock); err != nil {
				r.unswept.Store(true)
				slog.Debug("could not look for indexes that a shard has given up", "error", err)
			}
		}
		if !alarm.Sleep(ctx, reapPause) {
			return
		}
	}
}

// reap clears the tables that have scaffolds on one shard.
func (r *Runner) reap(ctx context.Context, cluster *shards.Cluster, clock *oracle.Client, shard int) error {
	query := shardwire.Request{Statements: []shardwire.Statement{sql("SELECT built::pg_catalog.text, false FROM sluice.scaffolds UNION SELECT built::pg_catalog.text, true FROM sluice.twins ORDER BY 2 DESC")}}
	messages, _, err := cluster.ReadWithin(ctx, awayPatience, shard, query)
	if err != nil {
		return err
	}
	tables, err := pgwire.Rows(messages)
	if err != nil || len(tables) == 0 {
		return err
	}
	c, err := r.ownChange(ctx, clock)
	if err != nil {
		return err
	}
	owner, release := r.newOwner()
	defer release()
	// One reaper at a time, since each takes backends that nodes keep for their own work.
	if got, err := c.ownScaffolds(owner, 0); !got {
		return err
	}
	graced := false
	for _, row := range tables {
		table, err := strconv.ParseUint(string(row[0]), 10, 32)
		if err != nil {
			continue // a user's index may have such a name
		}
		got, err := c.ownScaffolds(owner, uint32(table))
		if hasTwins := string(row[1]) == "t"; got && hasTwins && !graced {
			owner.Unlock(ctx, scaffoldLock(uint32(table)), false)
			if graced = true; !alarm.Sleep(ctx, ownerGrace) {
				return nil
			}
			got, err = c.ownScaffolds(owner, uint32(table))
		}
		if got {
			err = c.clearWithin(ctx, reapPatience, uint32(table))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
