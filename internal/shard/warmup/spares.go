package warmup

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/pool"
)

const (
	// A primary with fewer than fewestBackends starts them quickly enough.
	fewestBackends, mostSpares = 8, 32
	// One spare of the node's own goes with each ownShare of the clients'.
	ownShare = 8
	// backlogFactor is how many times the usual backends a new primary gets for its backlog.
	backlogFactor = 2
	// The members of a machine together prepare spares for about one part in machineShare of its time.
	machineShare = 25
	// These bound the pause after each connection and each statement, which take a few milliseconds.
	leastPause, longestPause = 100 * time.Millisecond, 2 * time.Second
)

// selectCatalog gives the schema version, a blank, and all else that a backend keeps from its start.
const selectCatalog = `SELECT concat(version, ' ', (SELECT array_agg(s::text ORDER BY s::text) FROM pg_db_role_setting s),
	(SELECT array_agg((oid, rolname) ORDER BY oid) FROM pg_roles), (SELECT installed FROM sluice.release)) FROM sluice.schema_version`

var spareGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_spare_backends", Help: "Backends that a standby keeps ready for clients."})

// Config says how a primary starts its backends.
type Config struct {
	Server *pool.Server
	// Superuser has backends without settings, and clients have those with ClientSettings.
	Superuser      string
	ClientSettings map[string]string
}

// Spares are a standby's backends. One goroutine at a time uses them.
type Spares struct {
	Config
	// catalog is the result of selectCatalog from before any was started.
	catalog    string
	postmaster int
	// crowding is the machine's members for each of its processors, and pause what the last step has earned.
	crowding float64
	pause    time.Duration
	clients  []*spare
	own      []*pool.Backend
}

type spare struct {
	*pool.Backend
	role    string
	planned map[textKey]bool
}

// Fit brings the spares in line with a workload, slowly. It takes the process id of the standby's postmaster,
// and how many members its machine has for each processor.
func (s *Spares) Fit(ctx context.Context, w Workload, postmaster int, crowding float64) {
	if w.Backends < fewestBackends || len(w.Statements) == 0 {
		s.drop()
		return
	}
	if postmaster != s.postmaster || !s.areFor(w.Schema) {
		s.drop()
		s.catalog, s.postmaster = s.readCatalog(ctx), postmaster
	}
	if !s.areFor(w.Schema) {
		return // replay is behind, or the workload is
	}
	s.clients, s.crowding = slices.DeleteFunc(s.clients, (*spare).Broken), crowding
	for i := 0; i < max(len(s.clients), w.spares()) && ctx.Err() == nil; i++ {
		if i == len(s.clients) && s.step(ctx, func() error { return s.add(ctx, w.anyRole()) }) != nil {
			return // a standby does not always take connections
		}
		s.teach(ctx, s.clients[i], w)
		spareGauge.Set(float64(len(s.clients)))
	}
}

// spares goes by the backends in use, since one stall leaves a primary with all that it may have.
func (w *Workload) spares() int {
	wanted := mostSpares
	if w.Usual > 0 {
		wanted = min(wanted, max(fewestBackends, int(backlogFactor*w.Usual)))
	}
	return min(wanted, w.Backends)
}

// step rests for the step before, and then takes this one. It goes by the clock, so steps that wait for a processor come more seldom.
func (s *Spares) step(ctx context.Context, work func() error) error {
	if !alarm.Sleep(ctx, s.pause) {
		return ctx.Err()
	}
	began := time.Now()
	err := work()
	s.pause = pauseAfter(time.Since(began), s.crowding)
	return err
}

func pauseAfter(took time.Duration, crowding float64) time.Duration {
	return min(max(time.Duration(float64(took)*machineShare*crowding), leastPause), longestPause)
}

// HandOver gives the spares to a new primary's pools, unless the catalog has changed since they were started.
func (s *Spares) HandOver(ctx context.Context, clients, own *pool.Pool) {
	defer s.drop()
	if s.clients == nil || s.readCatalog(ctx) != s.catalog {
		return
	}
	for _, b := range s.clients {
		clients.Inherit(b.Backend)
	}
	for _, b := range s.own {
		own.Inherit(b)
	}
	s.clients, s.own = nil, nil
}

func (s *Spares) areFor(schema uint64) bool {
	return strings.HasPrefix(s.catalog, strconv.FormatUint(schema, 10)+" ")
}

func (s *Spares) drop() {
	for _, b := range s.clients {
		b.Close()
	}
	for _, b := range s.own {
		b.Close()
	}
	*s = Spares{Config: s.Config}
	spareGauge.Set(0)
}

// patience bounds each statement. One that waited for a lock would hold up replay, or a term's start.
const patience = "250ms"

// readCatalog returns nothing after a failure.
func (s *Spares) readCatalog(ctx context.Context) string {
	b, err := s.Server.Connect(ctx, s.Superuser, map[string]string{"search_path": "pg_catalog", "role": "none", "lock_timeout": patience})
	if err != nil {
		return ""
	}
	defer b.Close()
	defer context.AfterFunc(ctx, b.Disconnect)()
	b.QueueOnce(selectCatalog)
	reply, _ := b.Run()
	return string(reply.Value)
}

func (s *Spares) add(ctx context.Context, role string) error {
	if len(s.own) <= len(s.clients)/ownShare {
		b, err := s.Server.Connect(ctx, s.Superuser, nil)
		if err != nil {
			return err
		}
		s.own = append(s.own, b)
	}
	b, err := s.Server.Connect(ctx, role, s.ClientSettings)
	if err == nil {
		s.clients = append(s.clients, &spare{b, role, map[textKey]bool{}})
	}
	return err
}

// anyRole draws a role, by its share of the statements.
func (w *Workload) anyRole() (role string) {
	total := 0
	for _, st := range w.Statements {
		if total += st.Count; rand.IntN(max(total, 1)) < st.Count {
			role = st.Role
		}
	}
	return role
}

// teach has a spare plan the statements of its role that it has not yet.
func (s *Spares) teach(ctx context.Context, b *spare, w Workload) {
	if len(b.planned) > maxSampled {
		b.Close()
	}
	for i := range w.Statements {
		if st := &w.Statements[i]; st.Role == b.role && !b.planned[st.key()] && !b.Broken() {
			b.planned[st.key()] = s.step(ctx, func() error { return b.plan(ctx, st, w.Schema) }) == nil
		}
	}
}

// plan binds a statement until PostgreSQL has made its plan for all values. The errors of that do not matter:
// a standby refuses SELECT FOR UPDATE, but only once it has the plan.
func (b *spare) plan(ctx context.Context, st *Statement, schema uint64) error {
	defer context.AfterFunc(ctx, b.Disconnect)()
	if err := b.Adopt(pool.Demand{Profile: pool.NewProfile(st.Role, st.Settings), Schema: schema}); err != nil {
		b.Close()
		return err
	}
	for _, bind := range slices.Concat(st.Binds, st.Binds[:min(len(st.Binds), 1)]) {
		b.QueueOwn("SELECT pg_catalog.set_config('lock_timeout', '" + patience + "', true)")
		b.QueueBind(st.SQL, st.Types, bind, schema)
		_, _ = b.Run()
	}
	return nil
}
