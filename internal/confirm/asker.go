package confirm

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	kindRound link.Kind = 112

	// A round goes to the peer that answered first last time. After patience it goes to all, again and again.
	patience    = 5 * time.Millisecond
	maxPatience = 50 * time.Millisecond
	// raceEvery is how often a round goes to all at once, to find the nearest.
	raceEvery = 64
)

// message is a question, with the leader's claim, or its answer, with none. A refusal is not sent.
type message struct {
	round Round
	claim []byte
}

func (*message) Kind() link.Kind { return kindRound }

func (m *message) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, uint64(m.round)), m.claim...)
}

func decode(payload []byte) (message, bool) {
	const roundSize = 8
	if len(payload) < roundSize {
		return message{}, false
	}
	return message{Round(binary.BigEndian.Uint64(payload)), payload[roundSize:]}, true
}

// Answer has a node uphold the claims that it knows no reason against. Upholds must not block.
func Answer(mux *link.Mux, upholds func(claim []byte) bool) {
	mux.Handle(kindRound, func(stream *link.Stream) link.Handler { return answerer{stream, upholds} })
}

type answerer struct {
	stream  *link.Stream
	upholds func([]byte) bool
}

func (a answerer) Receive(_ link.Kind, payload []byte) {
	if m, ok := decode(payload); ok && a.upholds(m.claim) {
		a.stream.Send(&message{round: m.round})
	}
}

func (answerer) Closed(error) {}

// Config describes one leader. Its functions run under the Asker's lock, and must not block.
type Config struct {
	Dialer *link.Dialer
	// Peers returns the link addresses of all of the group but the leader.
	Peers func() []string
	// Claim returns what they are to uphold.
	Claim func() []byte
}

// Asker runs one leader's rounds. Its methods are safe for concurrent use, and only Await blocks.
type Asker struct {
	config    Config
	ctx       context.Context
	confirmed atomic.Uint64
	tell      atomic.Pointer[func()]

	mu      sync.Mutex
	rounds  Rounds
	peers   map[string]*peer
	nearest *peer
	// timer is armed while any round may be open, and watched is the one that was when it was set.
	timer   *time.Timer
	armed   bool
	watched Round
	// rose, if not nil, is closed when a round is confirmed.
	rose chan struct{}
}

// Start returns an Asker that lasts until ctx ends.
func Start(ctx context.Context, config Config) *Asker {
	a := &Asker{config: config, ctx: ctx, peers: map[string]*peer{}}
	a.timer = time.AfterFunc(time.Hour, a.ring)
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.timer.Stop()
		a.keepOnly(nil)
	})
	return a
}

// OnConfirmed has f called, with no lock held, whenever Confirmed rises.
func (a *Asker) OnConfirmed(f func()) { a.tell.Store(&f) }

// Confirmed returns the latest round that has had enough answers.
func (a *Asker) Confirmed() Round { return Round(a.confirmed.Load()) }

// Ask returns the round that a request which has come must wait for. In a group of one that is zero.
func (a *Asker) Ask() Round {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.nearest == nil && len(a.config.Peers()) == 0 {
		return 0
	}
	round := a.rounds.Want()
	a.begin()
	return round
}

// Await returns once a round is confirmed.
func (a *Asker) Await(ctx context.Context, round Round) error {
	for {
		a.mu.Lock()
		if a.Confirmed() >= round {
			a.mu.Unlock()
			return nil
		}
		if a.rose == nil {
			a.rose = make(chan struct{})
		}
		rose := a.rose
		a.mu.Unlock()
		select {
		case <-rose:
		case <-ctx.Done():
			return ctx.Err()
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
}

// begin and the methods below need a.mu, unless they take it.
func (a *Asker) begin() {
	if a.ctx.Err() != nil || !a.rounds.Begin() {
		return
	}
	round, _ := a.rounds.Open()
	if p := a.nearest; p != nil && p.stream != nil && round%raceEvery != 0 {
		a.send(p)
	} else {
		a.sendAll()
	}
	// A timer that rings too early costs less than setting it for every round.
	if !a.armed {
		a.armed, a.watched = true, round
		a.timer.Reset(patience)
	}
}

func (a *Asker) ring() {
	a.mu.Lock()
	defer a.mu.Unlock()
	round, open := a.rounds.Open()
	switch a.armed = open && a.ctx.Err() == nil; {
	case !a.armed:
	case round == a.watched:
		a.sendAll()
		a.timer.Reset(maxPatience)
	default:
		a.watched = round
		a.timer.Reset(patience)
	}
}

func (a *Asker) send(p *peer) {
	if round, open := a.rounds.Open(); open {
		p.stream.Send(&message{round, a.config.Claim()})
	}
}

func (a *Asker) sendAll() {
	addrs := a.config.Peers()
	a.keepOnly(addrs)
	for _, addr := range addrs {
		if p := a.peers[addr]; p == nil {
			p = &peer{asker: a, addr: addr}
			a.peers[addr] = p
			go p.dial()
		} else if p.stream != nil {
			a.send(p)
		}
	}
}

func (a *Asker) keepOnly(addrs []string) {
	maps.DeleteFunc(a.peers, func(addr string, p *peer) bool {
		if slices.Contains(addrs, addr) {
			return false
		}
		if p.stream != nil {
			p.stream.Close()
			p.stream = nil
		}
		return true
	})
}

// peer lasts for one stream, which is nil while it is being opened. The Asker's lock guards it.
type peer struct {
	asker  *Asker
	addr   string
	stream *link.Stream
}

func (p *peer) dial() {
	a := p.asker
	conn, err := a.config.Dialer.Conn(a.ctx, p.addr)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.peers[p.addr] != p {
		return
	}
	if err == nil {
		p.stream, err = conn.Open(p)
	}
	if err != nil {
		time.AfterFunc(maxPatience, p.forget)
		return
	}
	a.send(p)
}

func (p *peer) forget() {
	a := p.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.stream = nil; a.peers[p.addr] == p {
		delete(a.peers, p.addr)
	}
}

func (p *peer) Closed(error) { p.forget() }

func (p *peer) Receive(_ link.Kind, payload []byte) {
	a := p.asker
	m, ok := decode(payload)
	if tell := a.tell.Load(); ok && a.take(p, m.round) && tell != nil {
		(*tell)()
	}
}

// take reports whether an answer has confirmed a round.
func (a *Asker) take(from *peer, round Round) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.rounds.Upheld(from.addr, round, a.config.Peers()) {
		return false
	}
	a.confirmed.Store(uint64(a.rounds.Confirmed()))
	if a.nearest = from; a.rose != nil {
		close(a.rose)
		a.rose = nil
	}
	a.begin()
	return true
}
