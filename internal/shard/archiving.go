package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/backup"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	methodBase = "archive.base"
	// basePatience is how long an outage of an object store may last before it costs a base backup that is under way.
	basePatience = 5 * time.Minute
	// baseThreads compress about as fast as PostgreSQL sends.
	baseThreads = 4
)

// cutter is set while this process is the primary of shard 0, and has an archive.
var cutter atomic.Pointer[backup.Cutter]

var _ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
	Name: "sluice_archive_age_seconds", Help: "The age of the latest restorable point, on the primary of shard 0 if it has an archive. Else 0.",
}, func() float64 {
	if c := cutter.Load(); c != nil {
		return c.Progress().Age
	}
	return 0
})

// baseRequest asks a member for a base backup of a term.
type baseRequest struct {
	Term uint64
	Name string
}

func (n *node) registerArchiving(mux *link.Mux) {
	link.HandleCall(mux, methodBase, (&baseTaker{node: n}).answer)
	link.HandleCall(mux, backup.MethodReady, func(_ context.Context, q backup.Inquiry) (none struct{}, err error) {
		shipper, err := n.currentShipper()
		if err != nil {
			return none, err
		}
		return none, shipper.Ready(q)
	})
	link.HandleCall(mux, backup.MethodSecure, func(ctx context.Context, cut primary.Cut) (archive.Receipt, error) {
		shipper, err := n.currentShipper()
		if err != nil {
			return archive.Receipt{}, err
		}
		return shipper.Secure(ctx, cut)
	})
}

func (n *node) currentShipper() (*backup.Shipper, error) {
	if shipper := n.shipper.Load(); shipper != nil {
		return shipper, nil
	}
	if n.Archive == "" {
		return nil, fmt.Errorf("%s was started without --archive", n.Name)
	}
	return nil, fmt.Errorf("%s is not serving", n.Name)
}

// startArchiving feeds the archive, if there is one, until the term ends.
func (n *node) startArchiving(ctx context.Context, history wal.History) {
	log := n.postgres.Log()
	memory := archiveMemory{n, history.Timeline}
	if known := n.record().Archiving; n.Archive == "" && known.Location != "" {
		// A new archive may then be begun in the old one's place.
		if err := memory.Remember(ctx, topology.Archiving{Terms: known.Terms}); err != nil {
			slog.Warn("cannot record that there is no archive", "error", err)
		}
	}
	if n.Archive == "" || log == nil {
		return
	}
	// A split may yet be given up.
	settled, stop := n.until(ctx, nil, func() bool { return n.record().Origin.Stage == topology.Done || n.Shard < n.topology.Current().Founded })
	defer stop(nil)
	if <-settled.Done(); ctx.Err() != nil {
		return
	}
	shipper := &backup.Shipper{
		Dir: n.Archive, Shard: n.Shard, Keep: cmp.Or(n.ArchiveKeep, backup.DefaultKeep), History: history, Postgres: n.postgres, Log: log, Memory: memory,
		Label: archive.Label{Cluster: ClusterID(n.Secret), Shards: n.topology.Current().Founded, Replicas: n.size, Postgres: n.postgres.Install.Version},
		TakeBase: func(ctx context.Context, newName func() string) (archive.Base, error) {
			return n.orderBase(ctx, history.Timeline, newName)
		},
	}
	shipper.Start(ctx)
	n.shipper.Store(shipper)
	context.AfterFunc(ctx, func() { n.shipper.CompareAndSwap(shipper, nil) })
	if n.Shard == 0 {
		c := &backup.Cutter{Own: shipper, Topology: n.topology, Dialer: n.dialer, Clock: n.service.Oracle().Last}
		c.Start(ctx)
		cutter.Store(c)
		context.AfterFunc(ctx, func() { cutter.CompareAndSwap(c, nil) })
	}
}

// archiveMemory is a backup.Memory in the shard's record.
type archiveMemory struct {
	node *node
	term uint64
}

func (m archiveMemory) Recall(ctx context.Context) (topology.Archiving, error) {
	shard, err := m.node.topology.Read(ctx, m.node.Shard)
	return shard.Archiving, err
}

func (m archiveMemory) Remember(ctx context.Context, known topology.Archiving) error {
	shard, err := m.node.topology.Read(ctx, m.node.Shard)
	if err != nil || reflect.DeepEqual(shard.Archiving, known) {
		return err
	}
	_, err = m.node.update(ctx, shard, func(shard *topology.Shard) error {
		if shard.Term != m.term {
			return errTermOver
		}
		shard.Archiving = known
		return nil
	})
	return err
}

// orderBase has a standby take a base backup, and takes it here if none can.
// Each gets a name of its own, since one that was given up may yet finish.
func (n *node) orderBase(ctx context.Context, term uint64, newName func() string) (base archive.Base, err error) {
	for step := 1; step < n.size; step++ {
		member := (n.id.Index + step) % n.size
		if err = n.awaitReplay(ctx, member); err == nil {
			err = n.dialer.Call(ctx, n.peer(member).Addr, methodBase, baseRequest{term, newName()}, &base)
		}
		if err == nil {
			// A member may have been given another directory.
			err = n.Archive.Shard(n.Shard).Patient(ctx, basePatience).FindBase(base)
		}
		if err == nil || ctx.Err() != nil {
			return base, err
		}
		slog.Info("a standby took no base backup", "member", n.peer(member).Name, "error", err)
	}
	return n.storeBase(ctx, n.Archive.Shard(n.Shard), baseRequest{term, newName()})
}

var errArchiveHangs = errors.New("the archive's file system does not answer on this member")

// baseTaker takes a standby's base backups. If its own mount of the archive hangs, it lets the primary ask another member.
type baseTaker struct {
	node *node
	// stuck counts the attempts that were given up and have not returned. No other begins meanwhile.
	stuck atomic.Int32
}

func (b *baseTaker) answer(ctx context.Context, request baseRequest) (archive.Base, error) {
	if b.stuck.Load() > 0 {
		return archive.Base{}, errArchiveHangs
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var base archive.Base
	stored := make(chan error, 1)
	go func() {
		var err error
		base, err = b.node.storeBase(ctx, b.node.Archive.Shard(b.node.Shard).Watched(func() { cancel(errArchiveHangs) }), request)
		stored <- err
	}()
	select {
	case err := <-stored:
		return base, err
	case <-ctx.Done():
		b.stuck.Add(1)
		go func() {
			<-stored
			b.stuck.Add(-1)
		}()
		return archive.Base{}, context.Cause(ctx)
	}
}

// storeBase stores a base backup, if this member is fit for that both before and after, and reads it back.
func (n *node) storeBase(ctx context.Context, part archive.Shard, request baseRequest) (archive.Base, error) {
	fit := func() error {
		status, _ := n.current()
		if n.Archive == "" || status.Term != request.Term || status.Task != election.Follow && !status.Serving {
			return errors.New("this member has no archive, or is not part of that term")
		}
		return n.postgres.Damage()
	}
	if err := fit(); err != nil {
		return archive.Base{}, err
	}
	size, err := archive.EstimateBase(n.postgres.Files())
	if err != nil {
		return archive.Base{}, err
	}
	part = part.Patient(ctx, basePatience)
	threads := 1
	if !n.postgres.Throttle.IsHolding() {
		threads = min(baseThreads, cores.MaxThreads)
		defer cores.AddThreads(threads)()
	}
	base, err := part.PutBase(request.Name, size, threads, func(w io.Writer) error {
		return cmp.Or(n.postgres.WriteBase(ctx, w), fit())
	})
	if err == nil {
		err = part.CheckBase(base, n.postgres.Throttle.Writer(ctx, io.Discard))
	}
	base.Checked = err == nil
	return base, err
}

// describeArchive adds how archiving goes to a status.
func (n *node) describeArchive(status *Status) {
	if c := cutter.Load(); c != nil {
		status.Archive = new(c.Progress())
	}
	if shipper := n.shipper.Load(); shipper != nil && status.Problem == "" {
		if err := shipper.Problem(); err != nil {
			status.Problem = "archiving fails: " + err.Error()
		}
	}
}
