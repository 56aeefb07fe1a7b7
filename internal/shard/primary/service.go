// Package primary serves gateways while this node is its shard's primary.
//
// It is the I/O around three cores: the commit ledger, the snapshot history
// and the turns. All of that state belongs to one term and dies with it.
//
// Each stream is a branch with a goroutine of its own, except for quick reads,
// which share backends in lanes. One mutex, the term's, guards the cores and
// the branches' mailboxes, and is never held across I/O. Branches wait without
// timers: the watchdog wakes those whose deadline has passed.
//
// A commit is never interrupted. If its result is unknown the term ends, and
// the next one serves nothing until its barrier has replicated.
//
// A Request (request.go) takes its turns (turns.go), waits for commits and picks a snapshot
// (visibility.go), and goes to a backend (pipeline.go), whose answers return through relay.go.
// Then the branch commits as the home (finish.go), or prepares (participant.go).
package primary

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// The defaults for Config.
const (
	DefaultRetention   = 24 * time.Hour
	DefaultMaxBackends = 128
)

// Config is what a Service needs for all its terms.
type Config struct {
	Shard    int
	Topology *topology.Client
	Oracle   *oracle.Client
	Dialer   *link.Dialer
	Secret   secret.Secret
	// Retention is how long outcomes can be looked up.
	Retention time.Duration
	// MaxBackends bounds the backends that run clients' statements. The node needs up to 56 more.
	MaxBackends int
}

// Term is one run of PostgreSQL as the primary, after its barrier has replicated.
type Term struct {
	Number  uint64
	DataDir string
	// Snapshots is the format of snapshot files that the local PostgreSQL was proved to read.
	Snapshots snapshot.Format
	// Log makes commits durable. PostgreSQL itself waits for no standby.
	Log *replicate.Stream
	// Dial reaches the local PostgreSQL, where every role is trusted.
	Dial func(context.Context) (net.Conn, error)
	// Leased reports that no later term can have begun. It must be cheap.
	Leased func() bool
	// Ready is called once requests are being served.
	Ready func()
}

// Service answers the shard protocol, with NotPrimary between terms.
type Service struct {
	config  Config
	serving atomic.Pointer[term]
	// Lookups take turns, so that a burst starts no backends, and fences that wait for a standby leave the rest to resolution.
	lookups *semaphore.Weighted
}

// New returns a Service that serves no term yet.
func New(config Config) *Service {
	if config.Retention == 0 {
		config.Retention = DefaultRetention
	}
	if config.MaxBackends == 0 {
		config.MaxBackends = DefaultMaxBackends
	}
	s := &Service{config: config, lookups: semaphore.NewWeighted(1)}
	_ = prometheus.Register(s) // it fails only for a process's second Service
	return s
}

// maxCalls bounds the resolutions and lookups that pile up while replication stalls. Callers try again.
const maxCalls = 16384

var errNotPrimary = errors.New("this node is not the shard's primary")

// Register makes mux deliver the shard protocol to s.
func (s *Service) Register(mux *link.Mux) {
	mux.Handle(shardwire.KindRequest, func(stream *link.Stream) link.Handler {
		t := s.serving.Load()
		if t == nil {
			stream.SendLast(notPrimary().done())
			return ignore{}
		}
		return &branch{t: t, stream: stream}
	})
	handleCall(s, mux, shardwire.MethodResolve, (*term).resolve)
	handleCall(s, mux, shardwire.MethodActivity, (*term).activity)
	handleCall(s, mux, shardwire.MethodLookup, func(t *term, ctx context.Context, q shardwire.Lookup) (shardwire.Findings, error) {
		if err := s.lookups.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.lookups.Release(1)
		findings, err := t.outcomes.Lookup(q)
		if err == nil && q.Fence {
			err = t.Log.Sync(ctx)
		}
		return findings, err
	})
}

// handleCall answers a call from the serving term, under its lease, and once the outcome rows that it read are replicated.
func handleCall[Q, A any](s *Service, mux *link.Mux, method string, f func(*term, context.Context, Q) (A, error)) {
	link.HandleCall(mux, method, func(ctx context.Context, q Q) (A, error) {
		var none A
		t := s.serving.Load()
		if t == nil {
			return none, errNotPrimary
		}
		defer t.calls.Add(-1)
		if t.calls.Add(1) > maxCalls {
			return none, errors.New("too many calls are waiting on this shard")
		}
		answer, err := f(t, ctx, q)
		if err == nil && (!t.awaitReplicated(shardwire.Keys{All: true}) || !t.confirm()) {
			return none, errNotPrimary
		}
		return answer, err
	})
}

type ignore struct{}

func (ignore) Receive(link.Kind, []byte) {}
func (ignore) Closed(error)              {}

// Serve serves one term until ctx ends or the term cannot safely go on.
// Either way the caller must then stop PostgreSQL.
func (s *Service) Serve(ctx context.Context, number Term) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	t := &term{Term: number, config: &s.config, ctx: ctx, end: end}
	if err := t.start(); err != nil {
		return err
	}
	defer cores.Gather(s.config.Shard)()
	s.serving.Store(t)
	t.Ready()
	<-ctx.Done()
	s.serving.Store(nil)
	t.dropBranches()
	return context.Cause(ctx)
}
