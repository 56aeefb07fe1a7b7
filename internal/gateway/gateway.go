// Package gateway assembles the node that clients connect to.
//
// A gateway is stateless: nothing on its disk outlives it. This package only
// wires its parts together and owns their lifetimes.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/schema"
	"github.com/sluicedb/sluice/internal/gateway/session"
	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/stall"
)

// Config describes one gateway. A zero limit or duration takes its default.
type Config struct {
	// Name is unique in the cluster, such as "gateway-0".
	Name string
	// Listen is the host:port for clients.
	Listen string
	// Advertise is the address shown in the topology. It defaults to Listen.
	Advertise string
	MetaAddrs []string
	Secret    secret.Secret
	// Dir holds results spilled to disk. It defaults to the system's temporary directory.
	Dir string

	// TLSCert and TLSKey are PEM files. Without them the gateway makes a self-signed certificate.
	TLSCert, TLSKey string
	// RequireTLS refuses clients that do not encrypt.
	RequireTLS bool
	// GreetingID puts the first transaction's id into the greeting of clients that do not say otherwise. It saves them
	// a round trip. It is off because a pooler repeats one greeting to all its clients: see
	// journal/bugs/pooler-gives-anothers-id.md. Turn it on if no client comes through one.
	GreetingID bool
	// Proxies are the networks of load balancers that speak the PROXY protocol.
	Proxies []net.IPNet

	// MaxSessions defaults to 50,000.
	MaxSessions int
	// Limits are the other bounds on sessions.
	Limits session.Limits
	// BufferBytes bounds the memory for unsent results and kept input. It defaults to 64 MiB.
	BufferBytes int64
	// SpillBytes bounds the same on disk. It defaults to 32 GiB.
	SpillBytes int64
	// AdmissionDelay is how long a new transaction may wait for a congested shard. It defaults to 100 ms.
	AdmissionDelay time.Duration
	// SlowestExport is the bytes a second that a large result keeps while it makes way for short transactions. It defaults to 16 MiB.
	SlowestExport int64
	// Retention is how long shards keep outcomes. It defaults to 24 hours.
	Retention time.Duration
	// SlotLag is how many bytes of the change feed a slot may fall behind before it is lost. It defaults to 4 GiB.
	SlotLag int64
	// DrainTimeout is how long open transactions may go on once ctx ends. It defaults to 5 seconds.
	DrainTimeout time.Duration

	// Ready, if set, is called once the gateway accepts clients. From then on, check says why it cannot serve them.
	Ready func(check func() error)
}

// patience is for how long a gateway without the oracle, or without any shard, stays ready. It outlasts a failover.
const patience = 10 * time.Second

func checkReady(clock *oracle.Client, cluster *shards.Cluster) error {
	if silence := clock.Silence(); silence > patience {
		return fmt.Errorf("the timestamp oracle has not answered for %v", silence)
	}
	if unserved := cluster.Unserved(); unserved > patience {
		return fmt.Errorf("no shard has served this gateway for %v", unserved.Round(time.Second))
	}
	return nil
}

// Run serves clients until ctx ends, then drains: it closes idle sessions at
// once and the others when their transactions end. After topology.ErrForgotten the process must start again.
func Run(ctx context.Context, cfg Config) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err := run(ctx, cfg, stop)
	if cause := context.Cause(ctx); errors.Is(cause, topology.ErrForgotten) {
		return cause
	}
	return err
}

func run(ctx context.Context, cfg Config, stop context.CancelCauseFunc) error {
	var check atomic.Pointer[func() error]
	check.Store(new(func() error { return errors.New(login.ErrStarting.Message) }))
	gate, err := login.NewGate(login.Config{
		CertFile: cfg.TLSCert, KeyFile: cfg.TLSKey, RequireTLS: cfg.RequireTLS, Proxies: cfg.Proxies, Secret: cfg.Secret,
		Unready: func() error { return (*check.Load())() },
	})
	if err != nil {
		return err
	}
	reloadOnHangup(ctx, gate)
	if cfg.Dir != "" {
		if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
			return err
		}
	}
	budget, err := boundary.NewBudget(boundary.Config{Memory: cfg.BufferBytes, Spill: cfg.SpillBytes, Dir: cfg.Dir})
	if err != nil {
		return err
	}
	defer budget.Close()
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer listener.Close()
	open := sync.OnceFunc(session.TurnAway(listener.(*net.TCPListener), gate))
	defer open()

	// The links outlive ctx, since draining sessions need them.
	links, stopLinks := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	dialer := link.NewDialer(cfg.Secret)
	defer dialer.Close()
	defer background.Wait()
	defer stopLinks()

	nodes := topology.NewClient(cfg.MetaAddrs, dialer)
	clock := oracle.NewClient(cfg.MetaAddrs, dialer).FollowMoves(nodes.Metas)
	background.Go(func() { stop(nodes.Run(links)) })
	background.Go(func() { _ = clock.Run(links) }) // it returns only nil
	cores.TakeSeats()
	if !slices.ContainsFunc(cfg.MetaAddrs, socket.IsLoopback) {
		defer cores.Outweigh()()
	}
	background.Go(func() { cores.Follow(links) })
	background.Go(func() { stall.Watch(links, stall.Subject{Work: committed}) })
	slog.Info("waiting for the meta nodes and a shard", "meta", cfg.MetaAddrs)
	self := topology.Gateway{Name: cfg.Name, Addr: cmp.Or(cfg.Advertise, cfg.Listen), Version: link.Version}
	level, err := enter(ctx, nodes, &self)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	cluster := shards.New(nodes, cfg.Secret)
	background.Go(func() { cluster.Run(links) })
	background.Go(func() { cluster.WatchService(links) })

	admission := admit.NewGate(budget, cluster.Count(), cfg.AdmissionDelay)
	admission.ShareWith(func() int { return len(nodes.Current().Gateways) })
	admission.SetDistance(cluster.Far)
	admission.Locate(cluster.Machine)
	background.Go(func() { limitMemory(links, baseMemory+uint64(budget.Size()), admission) })
	txns := txn.NewManager(txn.Config{Shards: cluster, Oracle: clock, Budget: budget, Gate: admission, SlowestExport: cfg.SlowestExport})
	if level.Current == link.Version { // or else that is for `sluice upgrade`, once every shard has installed
		if err := ddl.NewRunner(txns).Upgrade(ctx, cluster, clock); err != nil {
			return unlessStopped(ctx, fmt.Errorf("upgrade the catalog: %w", err))
		}
	}

	go mendLosses(ctx, nodes, cluster, ddl.NewRunner(txns), clock) // not waited for, since nothing interrupts its transaction

	cfg.Limits.Sessions = cfg.MaxSessions
	server, err := session.NewServer(ctx, session.Config{
		Gate: gate, Shards: cluster, Oracle: clock, Schema: schema.New(cluster), Budget: budget, Txns: txns,
		FirstPID: self.FirstPID(), PIDs: topology.RangePIDs,
		GreetingID: cfg.GreetingID, Limits: cfg.Limits, SlotLag: cfg.SlotLag, Retention: cmp.Or(cfg.Retention, 24*time.Hour),
	})
	if err != nil {
		return unlessStopped(ctx, err)
	}
	admission.CountSessions(server.Sessions)
	slog.Info("serving clients", "addr", listener.Addr())
	open()
	check.Store(new(func() error { return checkReady(clock, cluster) }))
	if cfg.Ready != nil {
		cfg.Ready(*check.Load())
	}
	server.Serve(whileAdmitted(ctx, nodes, self), listener, cmp.Or(cfg.DrainTimeout, 5*time.Second))
	return unlessStopped(ctx, mayServe(nodes.Current(), self))
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
