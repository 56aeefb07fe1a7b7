// Package primary serves gateways while this node is its shard's primary.
//
// It is the I/O around package core, which decides everything. All of that state belongs to one term and dies with it.
//
// Whichever goroutine learns of an event tells the core, and carries out the effects (term.go). One mutex
// guards that, and is never held across anything that may block. A Job goes to a worker (job.go), which writes its
// pipeline to a backend (pipeline.go) and reads the replies (relay.go). Quick reads share backends (lanes.go).
package primary

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/guard"
	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/shard/room"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shard/warmup"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/throttle"
)

// The defaults for Config.
const (
	DefaultRetention   = 24 * time.Hour
	DefaultMaxBackends = 128
)

// ballast is never touched, and gives a primary that much more room for garbage. Each collection takes
// 10 ms of the processor that its backends share, however little is live. See journal/node-cost.md.
const ballast = 32 << 20

// Config is what a Service needs for all its terms.
type Config struct {
	Shard    int
	Topology *topology.Client
	Oracle   *oracle.Client
	Secret   secret.Secret
	// Retention is how long outcomes can be looked up.
	Retention time.Duration
	// MaxBackends bounds the backends that run clients' statements. The node needs up to 64 more, beside those for advisory locks.
	MaxBackends int
	// Spares are the backends that the member has kept as a standby.
	Spares *warmup.Spares
	// Stops counts the calls of a backend that the page guard has held up.
	Stops func(pid int) guard.Stops
}

// Term is one run of PostgreSQL as the primary.
type Term struct {
	Number  uint64
	DataDir string
	// Snapshots is the format of snapshot files that the local PostgreSQL was proved to read.
	Snapshots snapshot.Format
	// Log makes commits durable. PostgreSQL itself waits for no standby.
	Log *replicate.Stream
	// Dial reaches the local PostgreSQL, where every role is trusted.
	Dial func(context.Context) (net.Conn, error)
	// Leased reports that no later term can have begun, if clocks run. It must be cheap.
	Leased func() bool
	// Rounds proves that none had when a request came.
	Rounds *confirm.Asker
	// AwaitBarrier returns once the term's barrier has replicated. Until then its
	// history may yet be lost, so nothing read from it may leave the node.
	AwaitBarrier func() error
	// Sound reports that the data has been checked. A resolution can be asked for before that, and must not come from files that have lost rows.
	Sound func() bool
	// Vouch fails if some files that PostgreSQL has just read lack rows that another member may have.
	Vouch func(ctx context.Context, files ...string) error
	// Throttle, if set, makes bulk work give way to clients.
	Throttle *throttle.Throttle
	// ShowsCut looks into an error that may be of a file that was cut short, given its source file and message.
	ShowsCut func(ctx context.Context, source, message string) bool
	// FirstDead returns the backend whose death has crashed PostgreSQL, or 0. It waits for one until the context ends.
	FirstDead func(context.Context) int
	// DeadWorker, if set, reports whether that was a parallel worker, and how its statement began if that is known.
	DeadWorker func() (statement string, died bool)
	// Room, if set, returns the level of the shard's disks. It must be cheap.
	Room func() room.Level
	// KeepsCatalog leaves the shard with the catalog of the last release, which other nodes may still run.
	KeepsCatalog bool
	// Ready is called once requests are being served.
	Ready func()
}

// Service answers the shard protocol, with NotPrimary between terms.
type Service struct {
	config  Config
	serving atomic.Pointer[term]
	sampler warmup.Sampler
	// past sums the counts of earlier terms.
	past atomic.Pointer[counts]
}

// New returns a Service that serves no term yet.
func New(config Config) *Service {
	if config.Retention == 0 {
		config.Retention = DefaultRetention
	}
	if config.MaxBackends == 0 {
		config.MaxBackends = DefaultMaxBackends
	}
	s := &Service{config: config}
	s.past.Store(countsOf(core.Counts{}, &lanes{}, 0))
	prometheus.Unregister(s)   // that of a node which has started afresh
	_ = prometheus.Register(s) // it cannot fail now
	return s
}

// Register makes mux deliver the shard protocol to s.
func (s *Service) Register(mux *link.Mux) {
	mux.Handle(shardwire.KindRequest, func(stream *link.Stream) link.Handler {
		t := s.serving.Load()
		if t == nil {
			done := core.NotPrimary().Done()
			stream.SendLast(&done)
			return ignore{}
		}
		return &inlet{t: t, stream: stream, sampler: &s.sampler}
	})
	handleCall(s, mux, shardwire.MethodResolve, (*term).resolve)
	handleCall(s, mux, shardwire.MethodActivity, (*term).activity)
	handleCall(s, mux, overview.MethodLocks, (*term).listLocks)
	handleCall(s, mux, shardwire.MethodLookup, (*term).lookup)
	handleCall(s, mux, shardwire.MethodPin, (*term).pin)
	handleCall(s, mux, split.MethodSeal, (*term).seal)
	handleCall(s, mux, MethodPause, (*term).pauseCommits)
	handleCall(s, mux, MethodCut, (*term).cut)
	link.HandleCall(mux, shardwire.MethodWatch, s.answerWatch)
}

type ignore struct{}

func (ignore) Receive(link.Kind, []byte) {}
func (ignore) Closed(error)              {}

// Serve serves one term until ctx ends or the term cannot safely go on.
// Either way the caller must then stop PostgreSQL.
func (s *Service) Serve(ctx context.Context, number Term) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	t := &term{Term: number, config: &s.config, ctx: ctx, end: end, began: time.Now()}
	if !t.KeepsCatalog { // which lacks its functions
		t.auditor = overreach.New()
	}
	if err := t.start(); err != nil {
		return err
	}
	defer cores.Gather(s.config.Shard)()
	defer runtime.KeepAlive(make([]byte, ballast))
	s.serving.Store(t)
	t.Ready()
	<-ctx.Done()
	s.serving.Store(nil)
	s.past.Store(t.counts().plus(s.past.Load()))
	t.dropBranches()
	return context.Cause(ctx)
}
