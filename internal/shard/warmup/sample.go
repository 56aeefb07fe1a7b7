// Package warmup gives a standby the backends that it would need as the primary.
//
// A new backend takes about 15 ms to start, read its catalogs and plan its statements, and a new primary needs
// dozens just when it has a backlog. So a primary's Sampler notes which statements are frequent, and each standby
// has its Spares plan them. They never run one. A connection outlasts the promotion, and so do its plans.
//
// Only speed depends on any of this. See journal/warm-failover.md.
package warmup

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// One request in sampleEvery is looked at.
	sampleEvery = 64
	// customPlans is how often PostgreSQL plans a statement for its values, before it considers a plan for all.
	customPlans = 5
	// These bound a Sampler: its statements, and the text, the values and the settings of each.
	maxSampled, maxSampleBytes = 256, 4 << 10
	// maxStatements is how many a Workload has.
	maxStatements = 32
	// memory is for how long a statement that is no longer seen counts.
	memory = 15 * time.Minute
)

// Workload is what a primary tells its standbys.
type Workload struct {
	Schema uint64
	// Backends is how many serve its clients, and Usual how many of those are in use at a time. Earlier releases lack Usual.
	Backends int
	Usual    float64 `json:",omitempty"`
	// Statements begins with the most frequent.
	Statements []Statement
}

// Statement is a frequent one, with the values of its latest runs.
type Statement struct {
	Role     string
	Settings shardwire.Settings
	SQL      string
	Types    []uint32
	Binds    [][]byte
	Count    int
	seen     time.Time
}

// Sampler finds the frequent statements of the latest schema version. Its methods are safe for concurrent use.
type Sampler struct {
	mu     sync.Mutex
	schema uint64
	seen   map[textKey]*Statement
}

// textKey names a statement. It leaves the settings out, since each session may have its own.
type textKey struct{ role, sql, types string }

func (s *Statement) key() textKey { return textKey{s.Role, s.SQL, fmt.Sprint(s.Types)} }

// Note takes every request.
func (s *Sampler) Note(r *shardwire.Request) {
	if rand.Uint32N(sampleEvery) == 0 {
		s.sample(r, time.Now())
	}
}

func (s *Sampler) sample(r *shardwire.Request, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Role == "" || r.Schema == 0 || r.Schema < s.schema {
		return
	}
	if r.Schema > s.schema {
		s.schema, s.seen = r.Schema, map[textKey]*Statement{}
	}
	for i := range r.Statements {
		if st := &r.Statements[i]; leavesOnlyItsPlan(st) && len(st.SQL)+len(st.Bind)+len(r.Settings) <= maxSampleBytes {
			s.count(r, st, now)
		}
	}
}

// leavesOnlyItsPlan reports whether a backend that has planned s can still serve anybody.
func leavesOnlyItsPlan(s *shardwire.Statement) bool {
	a := &s.Access
	return a.NoCode() && a.Care.Has(shardwire.Traceless) && s.Options&^(shardwire.WithRowDescription|shardwire.Unprepared) == 0
}

func (s *Sampler) count(r *shardwire.Request, st *shardwire.Statement, now time.Time) {
	known := s.seen[textKey{r.Role, st.SQL, fmt.Sprint(st.ParamTypes)}]
	if known == nil {
		for len(s.seen) >= maxSampled {
			s.fade()
		}
		// A request's text may point into a much larger message.
		settings := shardwire.Settings(strings.Clone(string(r.Settings)))
		known = &Statement{Role: strings.Clone(r.Role), Settings: settings, SQL: strings.Clone(st.SQL), Types: slices.Clone(st.ParamTypes)}
		s.seen[known.key()] = known
	}
	known.Count++
	// A Workload may share the old list.
	known.Binds = append([][]byte{bytes.Clone(st.Bind)}, known.Binds[:min(len(known.Binds), customPlans-1)]...)
	known.seen = now
}

// fade makes room, at the cost of the rarest.
func (s *Sampler) fade() {
	maps.DeleteFunc(s.seen, func(_ textKey, st *Statement) bool {
		st.Count /= 2
		return st.Count == 0
	})
}

// Workload leaves Backends and Usual to the caller.
func (s *Sampler) Workload(now time.Time) Workload {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := Workload{Schema: s.schema}
	maps.DeleteFunc(s.seen, func(_ textKey, st *Statement) bool { return now.Sub(st.seen) > memory })
	for _, st := range s.seen {
		if len(st.Binds) == customPlans {
			w.Statements = append(w.Statements, *st)
		}
	}
	slices.SortFunc(w.Statements, func(a, b Statement) int { return cmp.Compare(b.Count, a.Count) })
	w.Statements = w.Statements[:min(len(w.Statements), maxStatements)]
	return w
}
