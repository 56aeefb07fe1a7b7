package oracle

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/store"
)

const (
	// reportLife is how long a gateway's report holds back the horizon.
	reportLife = 3 * time.Second
	// reportWait is how long a new holder gives the gateways to report.
	reportWait = 5 * beat
	// horizonAge is how often the horizon is worked out again.
	horizonAge = beat / 4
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

	mu        sync.Mutex
	grantor   grantor
	tenure    *tenure        // nil unless this node is the holder
	rounds    *confirm.Asker // the tenure's
	parked    map[*asker]struct{}
	reporters map[*asker]struct{}
	settled   time.Duration // when the reports are complete; zero before the tenure's first tick
	horizon   uint64
	horizonAt time.Duration
}

// NewServer returns the Server of the meta node at addr, and adds its streams
// and calls to mux. nodes returns the addresses of all meta nodes.
func NewServer(addr string, nodes func() []string, records store.Store, dialer *link.Dialer, mux *link.Mux) *Server {
	s := &Server{
		addr: addr, nodes: nodes, store: records, dialer: dialer, grantor: newGrantor(alarm.Now()),
		parked: map[*asker]struct{}{}, reporters: map[*asker]struct{}{},
	}
	mux.Handle(kindAsk, func(stream *link.Stream) link.Handler {
		stream.Send(nodeList(nodes()))
		return &asker{server: s, stream: stream}
	})
	confirm.Answer(mux, s.upholds)
	link.HandleCall(mux, callLease, s.answerLease)
	link.HandleCall(mux, callAdvance, s.advance)
	link.HandleCall(mux, callPace, s.answerPace)
	return s
}

// Holds reports whether this node hands out ticks.
func (s *Server) Holds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tenure != nil && alarm.Now() < s.tenure.until
}

// asker is one client's stream. The server's lock guards it.
type asker struct {
	server *Server
	stream *link.Stream
	ask    ask
	heard  time.Duration
	// round is the first that the tenure began after the ask came.
	round  confirm.Round
	answer answer
}

func (a *asker) Receive(kind link.Kind, payload []byte) {
	if a.park(kind, payload) {
		// The holder may be a node that has joined since the stream opened.
		a.stream.Send(nodeList(a.server.nodes()))
	}
}

// park answers an ask, or else keeps it for when this node can. It reports true if another node may be the one to ask.
func (a *asker) park(kind link.Kind, payload []byte) bool {
	s := a.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if kind != kindAsk || !a.ask.decode(payload) {
		a.stream.Close()
		return false
	}
	if a.heard = alarm.Now(); a.ask.oldest != 0 {
		s.reporters[a] = struct{}{}
	}
	if s.tenure != nil {
		a.round = s.rounds.Ask()
	}
	if s.serve(a, a.heard) {
		return false
	}
	s.parked[a] = struct{}{}
	return s.tenure == nil || a.heard >= s.tenure.until
}

// Closed keeps the report, since the gateway may only be reconnecting.
func (a *asker) Closed(error) {
	a.server.mu.Lock()
	defer a.server.mu.Unlock()
	delete(a.server.parked, a)
}

// serve and the methods below need s.mu.
func (s *Server) serve(a *asker, now time.Duration) bool {
	if s.tenure == nil || a.round > s.rounds.Confirmed() || !s.grantor.upholds(s.tenure.epoch) {
		return false
	}
	tick, ok := s.tenure.tick(now)
	if !ok {
		return false
	}
	if s.settled == 0 {
		s.settled, s.horizon = now+reportWait, 0
	}
	if now >= s.settled && now >= s.horizonAt+horizonAge {
		s.horizon, s.horizonAt = s.oldestReport(tick, now), now
	}
	a.answer = answer{round: a.ask.round, tick: tick, horizon: s.horizon}
	a.stream.Send(&a.answer)
	ticksTotal.Inc()
	return true
}

func (s *Server) serveParked() {
	now := alarm.Now()
	for a := range s.parked {
		if s.serve(a, now) {
			delete(s.parked, a)
		}
	}
}

// oldestReport stays a beat behind tick, for a gateway that has yet to make its first report.
func (s *Server) oldestReport(tick uint64, now time.Duration) uint64 {
	oldest := tick - min(tick-1, uint64(beat.Microseconds()))
	for a := range s.reporters {
		if now > a.heard+reportLife || a.ask.oldest == 0 {
			delete(s.reporters, a)
		} else {
			oldest = min(oldest, a.ask.oldest)
		}
	}
	return oldest
}
