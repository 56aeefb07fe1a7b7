package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/restore"
	"github.com/sluicedb/sluice/internal/tools/verify/clients"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

func archiveIn(dir string) archive.Dir { return archive.Dir(filepath.Join(dir, "archive")) }

// archiveKeep outlasts the run, and is short enough for several base backups in a long one.
func (o *options) archiveKeep() time.Duration { return o.duration + 5*time.Minute }

// restoreAll restores the stopped cluster in dir to random moments of the load, one after another.
func (o *options) restoreAll(ctx context.Context, dir string, load *clients.Load, h *history.History, end history.Time) error {
	random := rand.New(rand.NewPCG(o.seed, 1<<62))
	first := max(end-o.archiveKeep(), 0)
	for len(h.Restores) < o.restores {
		if first >= end {
			return errors.New("the archive has no point from the time of the load")
		}
		moment := first + time.Duration(random.Int64N(int64(end-first)))
		// Until the first point of the load, the tables may be missing.
		if point, err := archiveIn(dir).Find(load.Began().Add(moment)); len(h.Restores) == 0 && err != nil || err == nil && point.Time.Before(load.Began()) {
			first = moment + 1
			continue
		}
		restored, err := o.restoreTo(ctx, dir, load, moment)
		if err != nil {
			return fmt.Errorf("restore to %v: %w", moment, err)
		}
		h.Restores = append(h.Restores, restored)
		fmt.Fprintf(o.log, "restore %d: to %.3fs, at a point %.3fs earlier\n", len(h.Restores), moment.Seconds(), (moment - restored.Point).Seconds())
	}
	return nil
}

func (o *options) restoreTo(ctx context.Context, dir string, load *clients.Load, moment history.Time) (r history.Restore, err error) {
	target := filepath.Join(dir, "restored")
	cluster, at, err := restore.RunLocal(ctx, restore.Source{Archive: archiveIn(dir), Moment: load.Began().Add(moment)}, target,
		local.Spec{Replicas: 1, Gateways: 1, Port: o.spec.Port, PostgresBin: o.spec.PostgresBin, ShardFlags: []string{"--shared-buffers=32MB"}})
	if err != nil {
		return r, err
	}
	defer func() {
		if err = errors.Join(err, cluster.Down()); err == nil {
			err = os.RemoveAll(target)
		}
	}()
	servers, err := client.ParseServers(cluster.DSNs())
	if err != nil {
		return r, err
	}
	r, err = load.ReadRestored(ctx, servers)
	r.Moment, r.Point = moment, at.Sub(load.Began())
	return r, err
}
