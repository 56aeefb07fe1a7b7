package ddl

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Upgrade does the part of an upgrade that concerns all shards, if their primaries have installed
// new scripts. It is one DDL transaction, so it follows any that the last release left in doubt.
func (r *Runner) Upgrade(ctx context.Context, cluster *shards.Cluster, clock *oracle.Client) error {
	for {
		messages, err := cluster.ReadAny(ctx, sql("SELECT sluice.shard_count() FROM sluice.release WHERE installed <> described"))
		if err != nil {
			return err
		}
		outdated, err := pgwire.Rows(messages)
		if err != nil || len(outdated) == 0 {
			return err
		}
		count, err := strconv.Atoi(string(outdated[0][0]))
		if err != nil {
			return err
		}
		now, err := clock.Tick(ctx)
		if err != nil {
			return err
		}
		slog.Info("upgrading the catalog")
		// The stored descriptions may be of another format, so they are not read.
		c := &change{runner: r, before: catalog.New(0, count, catalog.Contents{})}
		c.Options.ID.Issued = uint32(now.Elapsed() / time.Second)
		err = c.aside(txn.Options{Level: txn.ReadCommitted}, (*change).upgrade)
		if err != nil && !passes(err) {
			return err
		}
	}
}

// passes reports whether an error says that a shard was away.
func passes(err error) bool {
	code := sqlerr.From(err).Code
	return code == sqlerr.CodeRestart || code == sqlerr.CodeUnknown
}

func (c *change) upgrade() error {
	c.Txn.Record()
	c.locked, c.shards = true, c.before.Shards
	local := []shardwire.Statement{privileged("begin_change", string(single), ""), privileged("mend_expressions"), privileged("upgrade"), privileged("end_change")}
	own, err := c.send(first, local...)
	if err != nil {
		return err
	}
	lost, err := pgwire.Rows(own[1][0].messages)
	if err != nil {
		return err
	}
	for _, object := range lost {
		slog.Warn("a stored constant cannot be read", "object", string(object[0]))
	}
	keys, err := c.ask(privileged("published_keys"))
	if err != nil {
		return err
	}
	replies, err := c.send(c.others(), slices.Insert(local, 2, privileged("catch_up", keys.value()))...)
	if err != nil {
		return err
	}
	for _, given := range replies[3] {
		if err := c.do(first, privileged("pass_values", given.value())); err != nil {
			return err
		}
	}
	if err := c.disownIndexes(); err != nil {
		return err
	}
	crashpoint.Reach("upgrade-half-done")
	if err := c.deriveAll(); err != nil {
		return err
	}
	logUnfit(c.after)
	return c.do(c.others(), c.copies()...)
}

// disownIndexes leaves to the reaper what earlier releases built or dropped on some shards only.
func (c *change) disownIndexes() error {
	theirs, err := c.send(c.others(), privileged("index_names"))
	if err != nil {
		return err
	}
	for _, names := range theirs[0] {
		if err := c.do(first, privileged("disown_half_dropped", names.value())); err != nil {
			return err
		}
	}
	own, err := c.ask(privileged("index_names"))
	if err != nil {
		return err
	}
	return c.do(c.others(), privileged("disown_indexes", own.value()))
}

// wholeCatalog reads the changes since version 0.
func wholeCatalog(changes reply) (*catalog.Catalog, error) {
	return catalog.New(0, 1, catalog.Contents{Prover: confine.Prover{}}).Apply([]byte(changes.value()), true)
}
