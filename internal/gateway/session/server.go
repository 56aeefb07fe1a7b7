package session

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/feed"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/gateway/notify"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/schema"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// inspectEvery is how often the gateway's own limits are checked.
	inspectEvery = 500 * time.Millisecond
	followEvery  = 2 * time.Second
	// restAfter is how long a session is idle before it gives back its stack.
	restAfter = 2 * time.Second
	// confirmTimeout is how long a Describe waits for the shards before it trusts the cached catalog.
	confirmTimeout = 250 * time.Millisecond
)

var (
	sessionsGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_sessions", Help: "Client sessions that are logged in."})
	loginFailures = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_login_failures_total", Help: "Connections that were refused before they became sessions."})
	panics        = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_session_panics_total", Help: "Sessions ended by a bug in the gateway."})
)

// Limits bound what clients can make a gateway hold. A zero value takes the default.
type Limits struct {
	// Sessions defaults to 50,000.
	Sessions int
	// MessageBytes is the longest message: 256 MiB by default.
	MessageBytes int64
	// KeptInput is how much of a transaction's input is kept for replays: 16 MiB by default.
	KeptInput int64
	// Each session may have 20,000 prepared Statements with 64 MiB of text, and 1,000 Portals, by default.
	Statements, StatementBytes, Portals int
	// StatementTokens is the most tokens that one statement may have to plan: a million by default.
	StatementTokens int
	// A session ends once it has been IdleInTransaction for an hour, or at a TransactionAge of 12 hours, by default.
	IdleInTransaction, TransactionAge time.Duration
}

func (l Limits) withDefaults() Limits {
	return Limits{
		Sessions: cmp.Or(l.Sessions, 50_000), MessageBytes: cmp.Or(l.MessageBytes, 256<<20), KeptInput: cmp.Or(l.KeptInput, boundary.DefaultKeptInput),
		Statements: cmp.Or(l.Statements, 20_000), StatementBytes: cmp.Or(l.StatementBytes, 64<<20),
		Portals: cmp.Or(l.Portals, 1000), StatementTokens: cmp.Or(l.StatementTokens, 1_000_000),
		IdleInTransaction: cmp.Or(l.IdleInTransaction, time.Hour), TransactionAge: cmp.Or(l.TransactionAge, 12*time.Hour),
	}
}

// Config is what a Server is made of.
type Config struct {
	Gate   *login.Gate
	Shards *shards.Cluster
	Oracle *oracle.Client
	Schema *schema.Cache
	Txns   *txn.Manager
	Budget *boundary.Budget
	Limits Limits
	// FirstPID starts the range of so many PIDs that no other gateway has.
	FirstPID, PIDs uint32
	// Retention is how long shards keep outcomes.
	Retention time.Duration
	// GreetingID is the default of sluice.greeting_id.
	GreetingID bool
	// SlotLag is feed.Config.Limit.
	SlotLag int64
}

// Server runs all of a gateway's sessions.
type Server struct {
	loggedIn atomic.Int64

	config   Config
	executor *execute.Executor
	ddl      *ddl.Runner
	locks    *advisory.Keeper
	hub      *notify.Hub
	roles    *schema.Cache
	feed     *feed.Feed
	plans    plan.Cache
	holds    *plan.Holds
	shaper   sqltext.Shaper
	shapes   meter.Shapes
	checker  settings.Checker
	reading  frontend.Limits
	// defaults are the backends' values of the statuses, by lower-case name.
	defaults map[string]string

	// forwarding has a place for each cancel request that is passed on.
	forwarding *semaphore.Weighted

	draining atomic.Bool
	// connections counts sessions and logins under way, and refused those turned away for their number.
	connections, refused atomic.Int64
	maxConnections       int64

	mu       sync.Mutex
	sessions map[uint32]*session // by pid
	// logins counts the pids that have been given out or passed over.
	logins uint32
}

// NewServer returns a Server, once the oracle and a shard have answered.
func NewServer(ctx context.Context, config Config) (*Server, error) {
	config.Limits = config.Limits.withDefaults()
	sessions, connections, err := fitFiles(min(config.Limits.Sessions, int(config.PIDs)), config.Shards.Count())
	if err != nil {
		return nil, err
	}
	config.Limits.Sessions = sessions
	srv := &Server{
		config: config, executor: execute.New(config.Shards, config.Limits.StatementTokens), ddl: ddl.NewRunner(config.Txns),
		roles:    config.Schema.Roles(),
		locks:    advisory.NewKeeper(config.Txns),
		hub:      notify.NewHub(config.Txns, config.Shards, config.Budget),
		feed:     feed.New(feed.Config{Txns: config.Txns, Shards: config.Shards, Oracle: config.Oracle, Schema: config.Schema, Limit: config.SlotLag}),
		reading:  frontend.Limits{Message: int(config.Limits.MessageBytes), Total: 4 * config.Limits.MessageBytes},
		defaults: map[string]string{}, sessions: map[uint32]*session{}, maxConnections: int64(connections),
		forwarding: semaphore.NewWeighted(maxForwarded),
	}
	srv.plans.MaxTokens, srv.holds = config.Limits.StatementTokens, plan.NewHolds(config.Limits.StatementTokens)
	if _, err := config.Oracle.Tick(ctx); err != nil {
		return nil, fmt.Errorf("reach the oracle: %w", err)
	}
	messages, err := config.Shards.ReadAny(ctx, shardwire.Statement{
		SQL:  "SELECT lower(name), current_setting(name, true) FROM unnest(string_to_array($1, ' ')) name",
		Bind: pgwire.TextBind(strings.Join(statuses[:], " ") + " server_version_num " + shardwire.DefaultsSetting),
	})
	if err != nil {
		return nil, fmt.Errorf("read PostgreSQL's settings: %w", err)
	}
	values, err := pgwire.Rows(messages)
	if err != nil {
		return nil, err
	}
	for _, row := range values {
		srv.defaults[string(row[0])] = string(row[1])
	}
	srv.defaults["search_path"] = catalog.DefaultSearchPath // the superuser has a path of its own
	version, err := strconv.Atoi(srv.defaults["server_version_num"])
	if err != nil {
		return nil, fmt.Errorf("read PostgreSQL's version: %w", err)
	}
	sqltext.FollowVersion(version / 10000) // before the catalog's stored code is parsed
	if _, err := config.Schema.Refresh(ctx); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	return srv, nil
}

// since18 reports whether the shards run PostgreSQL 18 or later.
func (srv *Server) since18() bool { return sqltext.Version() >= 18 }

func random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return binary.BigEndian.Uint64(b[:])
}

// Serve accepts clients until ctx ends. Then it closes each session once that is
// between transactions, and the rest after the given time. It closes the listener.
func (srv *Server) Serve(ctx context.Context, listener net.Listener, drain time.Duration) {
	var accepting sync.WaitGroup
	accepting.Go(func() { srv.accept(listener) })
	accepting.Go(func() { srv.followCatalog(ctx) })
	accepting.Go(func() { srv.hub.Run(ctx) })
	accepting.Go(func() { srv.feed.Run(ctx) })
	accepting.Go(func() { srv.ddl.Reap(ctx, srv.config.Shards, srv.config.Oracle) })
	accepting.Go(func() { srv.config.Shards.AnswerGateways(ctx, srv.answerGateway) })
	ticker := time.NewTicker(inspectEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			srv.draining.Store(true)
		case <-ticker.C:
		}
		for _, s := range srv.all() {
			s.inspect(time.Now())
		}
	}
	srv.draining.Store(true)
	_ = listener.Close()
	accepting.Wait()

	ticker.Reset(20 * time.Millisecond)
	for start := time.Now(); len(srv.all()) > 0 && time.Since(start) < drain+2*lastWords; <-ticker.C {
		for _, s := range srv.all() {
			if s.inspect(time.Now()); time.Since(start) > drain {
				s.interrupt(errTerminated)
			}
		}
	}
}

// A wave of so many logins in so short a time, as when another gateway has died, comes with its sessions' load.
const waveLogins, waveTime = 8, 20 * time.Millisecond

func (srv *Server) accept(listener net.Listener) {
	var waveBegan time.Time
	for n := 1; ; n++ {
		conn, err := listener.Accept()
		if n%waveLogins == 0 {
			if time.Since(waveBegan) < waveTime {
				cores.Brace()
			}
			waveBegan = time.Now()
		}
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // the machine is short of files or memory, which passes
			slog.Warn("cannot accept a client", "error", err)
			time.Sleep(100 * time.Millisecond)
		case srv.connections.Add(1) > srv.maxConnections:
			srv.connections.Add(-1) // too many even to be told so
			_ = conn.Close()
		default:
			go srv.connect(socket.Wrap(conn))
		}
	}
}

// register gives a session its ids and lists it, unless there are too many.
func (srv *Server) register(s *session) bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if len(srv.sessions) >= srv.config.Limits.Sessions {
		srv.refused.Add(1)
		return false
	}
	for s.key.PID == 0 || srv.sessions[s.key.PID] != nil {
		s.key.PID = srv.config.FirstPID + srv.logins%srv.config.PIDs
		srv.logins++
	}
	s.id = txid.ID{Key: txid.NewSeries().WithPID(s.key.PID), Issued: srv.now()}
	s.born = s.id.Issued
	srv.sessions[s.key.PID] = s
	sessionsGauge.Inc()
	srv.loggedIn.Add(1)
	return true
}

func (srv *Server) unregister(s *session) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.sessions[s.key.PID] == s {
		delete(srv.sessions, s.key.PID)
		sessionsGauge.Dec()
		srv.loggedIn.Add(-1)
	}
}

// Sessions returns how many are logged in. It takes no lock.
func (srv *Server) Sessions() int { return int(srv.loggedIn.Load()) }

func (srv *Server) session(pid uint32) *session {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	return srv.sessions[pid]
}

func (srv *Server) all() []*session {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	return slices.AppendSeq(make([]*session, 0, len(srv.sessions)), maps.Values(srv.sessions))
}

func (srv *Server) stats() []txn.Stat {
	stats := srv.config.Txns.Stats()
	for i := range stats {
		if stats[i].Name == "refused" {
			stats[i].Value += srv.refused.Load()
		}
	}
	srv.mu.Lock()
	defer srv.mu.Unlock()
	return append(stats, txn.Stat{Name: "sessions", Value: int64(len(srv.sessions))}, txn.Stat{Name: "committed_statements", Value: meter.CommittedStatements()})
}

// now returns the cluster's running time in seconds, as ids hold it.
func (srv *Server) now() uint32 { return uint32(srv.config.Oracle.Last().Elapsed() / time.Second) }

// aging reports whether an unused id should be renewed, so that its outcome is kept for nearly the whole retention.
func (srv *Server) aging(id txid.ID) bool {
	return time.Duration(srv.now()-id.Issued)*time.Second > srv.config.Retention/24
}

// followCatalog keeps an idle gateway's catalog current, for the logins and descriptions that cannot confirm it in time.
func (srv *Server) followCatalog(ctx context.Context) {
	for alarm.Sleep(ctx, followEvery) {
		_, _ = srv.config.Schema.Refresh(ctx) // the next round tries again
	}
}

// confirmCatalog brings the cached catalog up to date, if a shard answers promptly, and reports whether one did.
func (srv *Server) confirmCatalog(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	_, err := srv.config.Schema.Refresh(ctx)
	return err == nil
}
