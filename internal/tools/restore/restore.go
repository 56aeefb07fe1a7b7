// Package restore makes a new cluster on this machine from a point in an archive.
//
// Each shard's first member is recovered to its place in the point, with no node running. What was prepared
// there is finished from the homes' outcome rows. The other members copy it once the cluster starts.
package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// lead is how far the new cluster's clock is set ahead of the old one's, which may still run.
	// The old cluster's ids then always look expired to the new one, whose fences would call them aborted.
	lead = 180 * 24 * time.Hour
	// metaTime is how long new meta nodes may take to answer.
	metaTime = 2 * time.Minute
)

// Latest is a moment after every point.
var Latest = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// Options describe a restore.
type Options struct {
	Archive archive.Dir
	Moment  time.Time
	// Patience is for how long an object store may fail a read, once the restore has begun.
	Patience time.Duration
	// Dir must be empty or missing.
	Dir string
	// Spec describes the new cluster. Its number of shards is the archive's, and so by default is that of members.
	Spec local.Spec
}

// Run returns the new cluster, with no node running, and the time of its point. If it fails it leaves Dir empty.
func Run(ctx context.Context, o Options) (*local.Cluster, time.Time, error) {
	label, err := o.Archive.Label()
	if err != nil {
		return nil, time.Time{}, err
	}
	point, err := o.Archive.Find(o.Moment)
	if err != nil {
		return nil, time.Time{}, err
	}
	if entries, err := os.ReadDir(o.Dir); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, time.Time{}, fmt.Errorf("%s is not an empty directory: a restore makes a new cluster, so choose another --dir", o.Dir)
	}
	if o.Spec.Shards = len(point.Shards); o.Spec.Replicas == 0 {
		o.Spec.Replicas = label.Replicas
	}
	cluster, err := local.CreateFilled(o.Dir, o.Spec, func(c *local.Cluster) error {
		install, err := postgres.Find(c.Spec.PostgresBin)
		if err != nil {
			return err
		}
		if install.Version != label.Postgres {
			return fmt.Errorf("the archive is of PostgreSQL %d, but %s is PostgreSQL %d: set --pg-bin", label.Postgres, install.Bin, install.Version)
		}
		return (&job{archive: o.Archive, patience: o.Patience, point: point, cluster: c, install: install}).run(ctx)
	})
	return cluster, point.Time, err
}

// job is one restore.
type job struct {
	archive  archive.Dir
	patience time.Duration
	point    archive.Point
	cluster  *local.Cluster
	install  postgres.Install
}

func (j *job) run(ctx context.Context) error {
	clock := timestamp.Timestamp{Tick: j.point.Tick}.Elapsed() + max(time.Since(j.point.Time), 0) + lead
	if (clock + 2*txid.SeriesLife).Seconds() > math.MaxInt32 {
		return errors.New("this cluster descends from so many restores that its transaction ids have run out")
	}
	if err := j.seedMeta(ctx, clock); err != nil {
		return err
	}
	shards := make([]shard, len(j.point.Shards))
	defer func() {
		for i := range shards {
			shards[i].close()
		}
	}()
	for _, step := range []func(context.Context, int) error{
		func(ctx context.Context, i int) error { return j.recover(ctx, i, &shards[i]) },
		func(ctx context.Context, i int) error { return shards[i].finishPrepared(ctx, shards) },
		func(ctx context.Context, i int) error { return shards[i].renew(ctx, j.cluster.Secret, clock) },
	} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.NumCPU())
		for i := range shards {
			group.Go(func() error {
				if err := step(ctx, i); err != nil {
					return fmt.Errorf("shard %d: %w", i, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// seedMeta puts the new cluster's terms above the restored timelines, and its ticks above clock.
func (j *job) seedMeta(ctx context.Context, clock time.Duration) (err error) {
	defer func() { err = errors.Join(err, j.cluster.Down()) }()
	for _, n := range j.cluster.Nodes() {
		if n.Role != health.Meta {
			continue
		}
		if err := j.cluster.Start(n.Name); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, metaTime)
	defer cancel()
	dialer := link.NewDialer(j.cluster.Secret)
	defer dialer.Close()
	records := topology.NewClient(j.cluster.MetaAddrs(), dialer)
	for i, place := range j.point.Shards {
		// Served keeps a shard whose restored member is lost from starting empty.
		for record := (topology.Shard{}); record.Term == 0; {
			record.Term, record.Served = place.Timeline+1, place.Timeline+1
			if record, _, err = records.Swap(ctx, i, record); err != nil {
				return err
			}
		}
	}
	for {
		err := oracle.Advance(ctx, dialer, j.cluster.MetaAddrs()[0], uint64(clock.Microseconds()))
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond) // that node may not have joined yet
	}
}

// firstMember returns the directory and the node of a shard's first member.
func (j *job) firstMember(shard int) (dir string, node local.Node) {
	for _, node = range j.cluster.Nodes() {
		if node.Role == health.Shard && node.Shard == shard {
			break
		}
	}
	return j.cluster.NodeDir(node.Name), node
}
