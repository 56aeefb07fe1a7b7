package ddl

import (
	"context"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A primary that cannot rebuild an index marks it invalid in its own catalog. Clients read shard 0's, so that mirrors the others' marks.

// unrebuilt has one shard's rows of sluice.unrebuilt.
type unrebuilt struct{ own, mirrored []string }

// shows reports whether the shard has all of these indexes invalid, and mirrors no other.
func (u unrebuilt) shows(wanted []string) bool {
	return isSubset(u.mirrored, wanted) && isSubset(wanted, slices.Concat(u.own, u.mirrored))
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

// mirrorUnrebuilt may cross with a REINDEX, and then takes its mark back the next time. So it does on a shard that was split from shard 0.
func (r *Runner) mirrorUnrebuilt(ctx context.Context, cluster *shards.Cluster, clock *oracle.Client) error {
	elsewhere := []string{}
	for shard := cluster.Count() - 1; shard >= 0; shard-- {
		wanted := []string{}
		if shard == 0 {
			wanted = elsewhere
		}
		found, err := readUnrebuilt(ctx, cluster, shard)
		if err == nil && !found.shows(wanted) {
			err = r.mirror(ctx, clock, shard, wanted)
		}
		if err != nil {
			return err
		}
		elsewhere = append(elsewhere, found.own...)
	}
	return nil
}

func readUnrebuilt(ctx context.Context, cluster *shards.Cluster, shard int) (found unrebuilt, err error) {
	query := shardwire.Request{Statements: []shardwire.Statement{sql("SELECT name, mirrored FROM sluice.unrebuilt")}}
	messages, _, err := cluster.ReadWithin(ctx, awayPatience, shard, query)
	if err != nil {
		return found, err
	}
	rows, err := pgwire.Rows(messages)
	for _, row := range rows {
		if name := string(row[0]); string(row[1]) == "t" {
			found.mirrored = append(found.mirrored, name)
		} else {
			found.own = append(found.own, name)
		}
	}
	return found, err
}

func (r *Runner) mirror(ctx context.Context, clock *oracle.Client, shard int, indexes []string) error {
	c, err := r.ownChange(ctx, clock)
	if err != nil {
		return err
	}
	return c.aside(txn.Options{Level: txn.ReadCommitted, RetryTimeout: awayPatience}, func(own *change) error {
		own.Txn.Record()
		return own.do([]int{shard}, privileged("mirror_unrebuilt", asJSON(indexes)))
	})
}

// ownChange begins work that no client has asked for.
func (r *Runner) ownChange(ctx context.Context, clock *oracle.Client) (*change, error) {
	now, err := clock.Tick(ctx)
	c := &change{runner: r, before: catalog.New(0, 1, catalog.Contents{Prover: confine.Prover{}})}
	c.Options.ID.Issued = uint32(now.Elapsed() / time.Second)
	return c, err
}
