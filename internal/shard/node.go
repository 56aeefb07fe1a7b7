// Package shard runs one shard node: one member of one shard, beside its PostgreSQL.
//
// The package holds no protocol of its own. It gives an election.Member the
// clock, the meta nodes, links to the other members and PostgreSQL, and runs
// the primary's service for as long as the member leads. The Member is only
// ever called under one lock, and nothing that can block happens under it, so a
// slow disk or meta node never delays a heartbeat.
package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/backup"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/socket"
)

const (
	// ownBackends are the connections that the node needs beside those that serve clients.
	ownBackends = 64
	// stopTime is how long each step of a node's shutdown may take before it is cut short.
	stopTime = 3 * time.Second
	// portPatience is how long a node that starts afresh waits for a port, which a connection may have been given meanwhile.
	portPatience = 2 * time.Minute
	// diskInterval is the time between two looks at the free space.
	diskInterval = time.Second
)

type node struct {
	Config
	// ctx outlives the caller's, since a primary hands over before it stops.
	ctx      context.Context
	dialer   *link.Dialer
	topology *topology.Client
	postgres *postgres.Server
	service  service
	id       election.ID
	size     int
	peers    peers
	// leasedUntil is on the clock of alarm.Now.
	leasedUntil atomic.Int64
	full        atomic.Bool
	spent       atomic.Bool // it leads a shard that is room.Spent
	// installs says that the latest term which this member led began by installing its program's catalog.
	installs atomic.Bool
	fitness
	upkeep    upkeep
	renewal   renewal
	parenting parenting
	meter     placement.Meter
	patience  placement.Patience
	// youth is nil in a shard that the cluster began with.
	youth atomic.Pointer[youth]
	// restoring is nil unless the node waits for a restore, or takes part in one.
	restoring atomic.Pointer[restoring]
	// pagePausedUntil is on the clock of alarm.Now, for each member.
	pagePausedUntil [election.MaxMembers]atomic.Int64
	// forgotten is set while it waits because the meta nodes have lost their records.
	forgotten atomic.Pointer[Loss]
	// shipper is set while this member serves and has an archive.
	shipper atomic.Pointer[backup.Shipper]

	mu      sync.Mutex
	member  *election.Member // nil until all members have registered
	timer   *alarm.Alarm
	status  election.Status
	changed chan struct{} // closed when status changes
	cancel  context.CancelCauseFunc
	problem string
	// lag is zero unless this member follows.
	lag replicate.Lag
	// unsound is why the last task failed, if trying again would not help.
	unsound error
	// failedTerms counts the terms in a row that this member won and could not serve.
	failedTerms int
	// collation describes one whose version here is not the data's.
	collation string
	setbacks  placement.Setbacks
	// pinnedUntil keeps this primary where an operator has put it.
	pinnedUntil time.Duration
}

// Run runs a shard node until ctx ends, and stops its PostgreSQL before it
// returns. It waits for the meta nodes if they are not up yet, and registers
// its own name and addresses with them.
func Run(ctx context.Context, config Config) error {
	var afresh time.Time
	for {
		switch err := run(ctx, config, newPrimary); {
		case errors.Is(err, errVoid), errors.Is(err, errRestoreBegun), errors.Is(err, topology.ErrForgotten):
			slog.Info("starting afresh", "reason", err)
			afresh = time.Now()
		case errors.Is(err, syscall.EADDRINUSE) && time.Since(afresh) < portPatience && rest(ctx, alarm.Period):
			slog.Warn("waiting for a port", "error", err)
		case (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && rest(ctx, diskInterval):
			slog.Warn("waiting for room on the disk", "error", err)
		default:
			return err
		}
	}
}

func run(ctx context.Context, config Config, newService func(*node) service) error {
	config.MaxBackends = cmp.Or(config.MaxBackends, primary.DefaultMaxBackends)
	install, err := postgres.Find(config.PostgresBin)
	if err != nil {
		return err
	}
	home, err := openHome(config)
	if err != nil {
		return err
	}
	defer home.close()
	if config.Archive != "" && !config.Archive.InBucket() {
		// It is made only here, so that its loss is noticed. A network file system can hang.
		go os.MkdirAll(string(config.Archive), 0o700) //nolint:errcheck // archiving reports a missing directory
	}
	listener, err := net.Listen("tcp", config.listenAddr(config.Addr))
	if err != nil {
		return err
	}
	listener = socket.ClosedFirst(listener.(*net.TCPListener))
	defer listener.Close()

	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	group, background := errgroup.WithContext(background)
	n := &node{Config: config, ctx: background, dialer: link.NewDialer(config.Secret), changed: make(chan struct{})}
	n.diskTrials = make(chan struct{}, 1)
	defer n.dialer.Close()
	n.topology = topology.NewClient(config.Meta, n.dialer)
	n.topology.SetPatient(true) // until it leads
	n.service = newService(n)
	group.Go(func() error { return n.topology.Run(background) })
	group.Go(func() error { return link.Serve(background, listener, config.Secret, n.mux()) })
	group.Go(func() error {
		defer stop()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(background, cancel)()
		if err := n.live(ctx, install, home); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return group.Wait()
}

// live takes part in the shard until ctx ends, another node replaces this one, or its directory is deleted.
func (n *node) live(ctx context.Context, install postgres.Install, home *home) (err error) {
	layout, err := n.topology.Await(ctx)
	if err == nil {
		err = layout.Level.Admit() // before it touches its files
	}
	if err != nil {
		return err
	}
	notable.SetCluster(layout.Cluster)
	if n.Shard < 0 || n.Shard > len(layout.Shards) {
		return fmt.Errorf("there is no shard %d: the cluster has shards 0 to %d, and a split would add shard %d", n.Shard, len(layout.Shards)-1, len(layout.Shards))
	}
	if err := n.awaitRecord(ctx, home); err != nil {
		return err
	}
	options := postgres.Options{
		Install: install, Database: "sluice", Dir: filepath.Join(n.Dir, "postgres"), Secret: n.Secret, Shard: n.Shard, Name: topology.LinkName(n.Shard, n.Name),
		Listen: n.listenAddr(n.PostgresAddr), Encrypt: !socket.IsLoopback(n.PostgresAddr), Replicated: layout.Replicas > 1, Splittable: true,
		SharedBuffers: n.sharedBuffers(layout), MaxWALMB: n.MaxWALMB, Archived: n.Archive != "", MaxConnections: (1+core.KeepersPerBackend)*n.MaxBackends + ownBackends, Settings: n.Settings,
		Guarded: !n.Unguarded, NeedsBounds: layout.Replicas > 1, CatchesUp: n.catchesUp, Hears: n.hears, Extensions: n.Extensions,
	}
	if options.Replicated {
		options.AskOthers = n.askAboutPage
	}
	var server *postgres.Server
	options.Throttle = n.newThrottle(func() bool { return server.IsBusy() })
	server, err = postgres.Open(ctx, options)
	if err != nil {
		return err
	}
	defer server.Close()
	timer, err := alarm.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	if err := n.awaitRestore(ctx, server, home); err != nil {
		return err
	}
	origin, err := n.awaitOrigin(ctx, server, home)
	if err != nil {
		return err
	}
	attempt, endAttempt := n.until(ctx, errVoid, func() bool { return n.record().Origin.Attempt != origin.Attempt })
	defer endAttempt(nil)
	defer func() {
		if errors.Is(context.Cause(attempt), errVoid) {
			err = errVoid
		}
	}()
	ctx = attempt
	memory := n.recallFloor(server.Floor(), origin, layout.Replicas)
	defer memory.close()
	id, record, err := n.enrol(ctx, server, home, layout.Replicas, memory.begin)
	if err == nil && origin.Stage == topology.Copying {
		record, err = n.trailParent(ctx, server, origin, id.Index)
	}
	if err != nil {
		return err
	}
	slog.Info("member started", "incarnation", id.Incarnation, "term", record.Term, "postgres", install.Version)

	n.mu.Lock()
	n.postgres, n.id, n.size = server, id, layout.Replicas
	n.member = election.New((*env)(n), id, n.size, record, server.Floor(), alarm.Now())
	n.timer, n.setbacks = timer, home.Setbacks
	n.mu.Unlock()
	go func() {
		for rang := true; rang; rang = timer.Wait() {
			n.handle(election.Tick{})
		}
	}()
	defer n.leave()
	for i := id.Index + 1; i < n.size; i++ {
		go n.keepLink(i)
	}
	observing, stop := context.WithCancel(n.ctx)
	var observer sync.WaitGroup
	defer observer.Wait()
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	observer.Go(func() { fail(n.observe(observing)) })
	go n.keepUp(ctx)
	go n.fitLimits(ctx)
	go n.checkUp(ctx)
	if n.size > 1 {
		go n.watchPace(ctx)
	}
	if n.size > 1 && n.Shard == 0 {
		go n.spread(ctx)
	}
	if _, err = n.await(ctx, func(s election.Status) bool { return s.Replaced }); err != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("another node has started as %s, and replaces this one", n.Name)
}

// leave hands over if this member leads, and stops PostgreSQL cleanly if that is quick.
func (n *node) leave() {
	if status, _ := n.current(); status.Serving {
		ctx, cancel := context.WithTimeout(n.ctx, stopTime)
		defer cancel()
		_ = n.postgres.Checkpoint(ctx) // it only shortens the handover
	}
	n.handle(election.Leave{})
	_, _ = n.await(context.Background(), func(s election.Status) bool { return s.Task == 0 })
	n.postgres.Stop(stopTime)
	time.Sleep(10 * time.Millisecond) // for the links to send the resignation; without it the others wait out a lease
	n.mu.Lock()
	defer n.mu.Unlock()
	n.member = nil
}

// observe tells the member of changes to the shard's record, and to the disk.
func (n *node) observe(ctx context.Context) error {
	var seen int64
	var nextLook, fullSince time.Duration
	var toldFull bool
	for {
		changed := n.topology.Changed()
		if shard := n.record(); shard.Revision != seen && len(shard.Members) == n.size {
			seen = shard.Revision
			n.forgiveTerms(shard)
			n.handle(electionRecord(shard))
		}
		select {
		case <-changed:
		case <-alarm.Pulse():
			if alarm.Now() < nextLook {
				continue
			}
			nextLook = alarm.Now() + diskInterval
			if n.postgres.Removed() {
				return fmt.Errorf("%s has been emptied: start the node again", n.Dir)
			}
			if full := n.postgres.Full(); n.full.Swap(full) != full {
				slog.Warn("disk space changed", "nearly_full", full)
				setFlag(diskFullGauge, full)
				fullSince = alarm.Now()
			}
			if yields := n.full.Load() && n.yieldsForRoom(alarm.Now()-fullSince); yields != toldFull {
				toldFull = yields
				n.handle(election.DiskFull(yields))
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) handle(event election.Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.member == nil {
		return
	}
	n.member.Handle(alarm.Now(), event)
	n.timer.Set(n.member.Wake())
	if status := n.member.Status(); status != n.status {
		if status.Serving || status.CaughtUp && status.Task == election.Follow {
			n.problem = ""
		}
		if status.Loss != n.status.Loss && status.Loss.Cause != 0 {
			slog.Error("the shard waits", "reason", n.describeLoss(status.Loss).Reason)
		}
		n.status = status
		observeStatus(status, n.lag)
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

func (n *node) current() (election.Status, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.status, n.changed
}

// await returns the member's status once it satisfies done.
func (n *node) await(ctx context.Context, done func(election.Status) bool) (election.Status, error) {
	for {
		status, changed := n.current()
		if done(status) {
			return status, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status, ctx.Err()
		}
	}
}
