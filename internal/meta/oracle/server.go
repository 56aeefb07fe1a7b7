// Package oracle hands out ticks: microseconds of the cluster's running time. Wall clocks play no part.
// It is the I/O around package beat, on a meta node and on those who ask.
package oracle

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
	"github.com/sluicedb/sluice/internal/meta/store"
)

const (
	// reportLife is how long a gateway's report holds back the horizon.
	reportLife = 3 * time.Second
	// reportWait is how long a new holder gives the gateways to report.
	reportWait = 5 * reportPeriod
	// horizonAge is how often the horizon is worked out again.
	horizonAge = reportPeriod / 4
	// gapPerGateway keeps all gateways together to 50,000 beats a second, which take the holder about one core.
	gapPerGateway = 20 * time.Microsecond
)

var (
	ticksTotal  = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_oracle_ticks_total", Help: "Ticks handed out by this node."})
	epochsTotal = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_oracle_takeovers_total", Help: "Times that this node became the oracle."})
)

// Server is the oracle's part of a meta node.
type Server struct {
	addr   string
	nodes  func() []string
	store  store.Store
	dialer *link.Dialer

	mu   sync.Mutex
	post beat.Post
	// parked have had no tick for their last question.
	parked    map[*asker]struct{}
	reporters map[*asker]struct{}
	settled   time.Duration // when the reports are complete; zero before the tenure's first tick
	horizon   uint64
	horizonAt time.Duration
}

// NewServer returns the Server of the meta node at addr, and adds its streams
// and calls to mux, which also relays to the other meta nodes. nodes returns the addresses of all meta nodes.
func NewServer(addr string, nodes func() []string, records store.Store, dialer *link.Dialer, mux *link.Mux) *Server {
	s := &Server{
		addr: addr, nodes: nodes, store: records, dialer: dialer, post: beat.Post{Name: addr, Grantor: beat.NewGrantor(alarm.Now())},
		parked: map[*asker]struct{}{}, reporters: map[*asker]struct{}{},
	}
	mux.Relays = func(onward string) bool { return onward != addr && slices.Contains(nodes(), onward) }
	mux.Handle(beat.KindQuestion, func(stream *link.Stream) link.Handler { return &asker{server: s, stream: stream} })
	link.HandleCall(mux, callLease, s.answerLease)
	link.HandleCall(mux, callAdvance, s.advance)
	link.HandleCall(mux, callPace, s.answerPace)
	return s
}

// Holds reports whether this node hands out ticks.
func (s *Server) Holds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.post.Tenure != nil && s.post.Tenure.Leased(alarm.Now())
}

// asker is one client's stream. The server's lock guards it.
type asker struct {
	server   *Server
	stream   *link.Stream
	question beat.Question
	heard    time.Duration
	answer   beat.Answer
}

func (a *asker) Receive(kind link.Kind, payload []byte) {
	s := a.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if kind != beat.KindQuestion || !a.question.Decode(payload) {
		a.stream.Close()
		return
	}
	if a.heard = alarm.Now(); a.question.Oldest != 0 {
		s.reporters[a] = struct{}{}
	}
	if s.answer(a, a.heard) {
		delete(s.parked, a)
	} else {
		s.parked[a] = struct{}{}
	}
	a.stream.Send(&a.answer)
}

// Closed keeps the report, since the gateway may only be reconnecting.
func (a *asker) Closed(error) {
	s := a.server
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.parked, a)
	s.forgetReports(alarm.Now())
}

// answer fills in a's answer, and reports whether that has a tick. It and the methods below need s.mu.
func (s *Server) answer(a *asker, now time.Duration) bool {
	a.answer = s.post.Answer(a.question, now, strings.Join(s.nodes(), ","))
	if a.answer.Epoch == 0 {
		return false
	}
	if s.settled == 0 {
		s.settled, s.horizon = now+reportWait, 0
	}
	if now >= s.settled && now >= s.horizonAt+horizonAge {
		s.horizon, s.horizonAt = s.oldestReport(a.answer.Beat.Tick, now), now
	}
	a.answer.Horizon, a.answer.Gap = s.horizon, time.Duration(len(s.reporters))*gapPerGateway
	ticksTotal.Inc()
	return true
}

func (s *Server) serveParked() {
	now := alarm.Now()
	for a := range s.parked {
		if !s.answer(a, now) {
			return
		}
		a.stream.Send(&a.answer)
		delete(s.parked, a)
	}
}

func (s *Server) forgetReports(now time.Duration) {
	for a := range s.reporters {
		if now > a.heard+reportLife || a.question.Oldest == 0 {
			delete(s.reporters, a)
		}
	}
}

// oldestReport stays a period behind tick, for a gateway that has yet to make its first report.
func (s *Server) oldestReport(tick uint64, now time.Duration) uint64 {
	s.forgetReports(now)
	oldest := tick - min(tick-1, uint64(reportPeriod.Microseconds()))
	for a := range s.reporters {
		oldest = min(oldest, a.question.Oldest)
	}
	return oldest
}
