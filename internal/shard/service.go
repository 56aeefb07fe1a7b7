package shard

import (
	"context"
	"net"
	"sync"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shard/guard"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/shard/sequence"
	"github.com/sluicedb/sluice/internal/shard/warmup"
	"github.com/sluicedb/sluice/internal/split"
)

// service is what a node does for gateways while it leads.
type service interface {
	Register(*link.Mux)
	Serve(context.Context, primary.Term) error
	Stats() primary.Stats
	Transactions() uint64
	Hush() (resume func())
	StopSorts(pids []int) bool
	StopWriters(room.Verdict)
	SplitState(context.Context) (split.State, error)
	Oracle() *oracle.Client
	Spares() *warmup.Spares
}

type primaryService struct {
	*primary.Service
	oracle     *oracle.Client
	sequences  *sequence.Service
	spares     *warmup.Spares
	keepsFiles func() bool
}

func newPrimary(n *node) service {
	ticks := oracle.NewClient(n.Meta, n.dialer).FollowMoves(n.topology.Metas)
	sequences := &sequence.Service{Shard: n.Shard, Topology: n.topology, Dialer: n.dialer}
	spares := primary.NewSpares(func(ctx context.Context) (net.Conn, error) { return n.postgres.Dial(ctx) })
	return primaryService{oracle: ticks, sequences: sequences, spares: spares, keepsFiles: func() bool { return n.postgres.KeepsFiles() }, Service: primary.New(primary.Config{
		Shard: n.Shard, Topology: n.topology, Oracle: ticks, Secret: n.Secret,
		Retention: n.Retention, MaxBackends: n.MaxBackends, Spares: spares,
		Stops: func(pid int) guard.Stops { return n.postgres.Stops(pid) },
	})}
}

func (s primaryService) Oracle() *oracle.Client { return s.oracle }

func (s primaryService) Spares() *warmup.Spares { return s.spares }

func (s primaryService) Register(mux *link.Mux) {
	s.Service.Register(mux)
	s.sequences.Register(mux)
	link.HandleCall(mux, methodWorkload, s.Workload)
}

// Serve runs the oracle's client only during a term, so that standbys cost the oracle nothing.
func (s primaryService) Serve(ctx context.Context, term primary.Term) error {
	ctx, cancel := context.WithCancel(ctx)
	var ticking sync.WaitGroup
	defer ticking.Wait()
	defer cancel()
	ticking.Go(func() { s.oracle.Follow(ctx) })
	// Each answer asks for the lease after it has been read, which is also the time to ask for this.
	leased := term.Leased
	term.Leased = func() bool { return s.keepsFiles() && leased() }
	awaitBarrier := term.AwaitBarrier
	term.AwaitBarrier = func() error {
		if err := awaitBarrier(); err != nil {
			return err
		}
		return s.sequences.Start(ctx, sequence.Term{DataDir: term.DataDir, Dial: term.Dial, Log: term.Log, Leased: term.Leased, Rounds: term.Rounds, MayDraw: s.MayDraw, BeginDraw: s.BeginDraw, Short: s.Short})
	}
	return s.Service.Serve(ctx, term)
}
