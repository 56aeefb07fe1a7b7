package oracle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// simulation drives the real grantor and tenure on three nodes whose clocks
// drift, with messages that are lost, late and repeated, and with restarts.
// Nodes claim the post at will: order must not depend on when they do.
type simulation struct {
	random  *rand.Rand
	now     time.Duration
	nodes   [3]simNode
	stored  record
	delayed []func()
}

type simNode struct {
	speed   float64
	boot    time.Duration
	life    int
	grantor grantor
	tenure  *tenure
}

var simNames = []string{"a", "b", "c"}

func (s *simulation) clock(n *simNode) time.Duration {
	return n.boot + time.Duration(float64(s.now)*n.speed)
}

func (s *simulation) later(f func()) { s.delayed = append(s.delayed, f) }

func (s *simulation) restart(n *simNode) {
	*n = simNode{speed: 0.96 + 0.08*s.random.Float64(), boot: time.Duration(s.random.Int64N(int64(time.Hour))), life: n.life + 1}
	n.grantor = newGrantor(s.clock(n))
}

// answerFromStore delivers the answer of a call that took effect now, unless the node has restarted by then.
func (s *simulation) answerFromStore(n *simNode, f func()) {
	life, once := n.life, false
	s.later(func() {
		if n.life == life && !once {
			once = true
			f()
		}
	})
}

func (s *simulation) claim(n *simNode) {
	old := s.stored
	s.stored = record{Epoch: old.Epoch + 1, Ceiling: old.Ceiling + uint64(reserve.Microseconds())}
	next := s.stored
	s.answerFromStore(n, func() { n.tenure = newTenure(next.Epoch, old.Ceiling, next.Ceiling, s.clock(n)) })
}

func (s *simulation) renew(n *simNode) {
	t, asked := n.tenure, s.clock(n)
	for i := range s.nodes {
		s.later(func() {
			if peer := &s.nodes[i]; peer.grantor.grant(t.epoch, s.clock(peer)) {
				s.later(func() { t.granted(simNames[i], asked, simNames) })
			}
		})
	}
}

func (s *simulation) raise(n *simNode) {
	if t := n.tenure; t.epoch == s.stored.Epoch {
		ceiling := t.reading(s.clock(n)) + uint64(reserve.Microseconds())
		s.stored.Ceiling = max(s.stored.Ceiling, ceiling)
		s.answerFromStore(n, func() { t.ceiling = ceiling })
	}
}

func (s *simulation) release(n *simNode) {
	epoch := n.tenure.epoch
	n.tenure = nil
	for i := range s.nodes {
		s.later(func() { s.nodes[i].grantor.release(epoch, s.clock(&s.nodes[i])) })
	}
}

func (s *simulation) step() {
	s.now += time.Duration(s.random.Int64N(int64(6 * time.Millisecond)))
	if s.random.IntN(2000) == 0 {
		s.now += 2 * reserve
	}
	switch n, roll := &s.nodes[s.random.IntN(3)], s.random.IntN(1000); {
	case roll < 3:
		s.restart(n)
	case roll < 6:
		s.claim(n)
	case roll < 16:
		epoch := s.stored.Epoch
		s.answerFromStore(n, func() { n.grantor.learn(epoch, s.clock(n)) })
	case roll < 20 && n.tenure != nil:
		s.raise(n)
	case roll < 22 && n.tenure != nil:
		s.release(n)
	case roll < 100 && n.tenure != nil:
		s.renew(n)
	case roll >= 100 && roll < 500 && len(s.delayed) > 0:
		i := s.random.IntN(len(s.delayed))
		deliver := s.delayed[i]
		if s.random.IntN(10) != 0 {
			s.delayed = slices.Delete(s.delayed, i, i+1)
		}
		if s.random.IntN(3) != 0 {
			deliver()
		}
	}
}

func TestTicksNeverGoBack(t *testing.T) {
	handovers := 0
	for seed := range uint64(2000) {
		s := simulation{random: rand.New(rand.NewPCG(seed, 0))}
		for i := range s.nodes {
			s.restart(&s.nodes[i])
		}
		var highest, epoch uint64
		for range 5000 {
			s.step()
			for i := range s.nodes {
				n := &s.nodes[i]
				if n.tenure == nil {
					continue
				}
				tick, ok := n.tenure.tick(s.clock(n))
				if !ok {
					continue
				}
				if tick <= highest {
					t.Fatalf("seed %d: epoch %d gave tick %d after epoch %d gave %d", seed, n.tenure.epoch, tick, epoch, highest)
				}
				if epoch != 0 && epoch != n.tenure.epoch {
					handovers++
				}
				highest, epoch = tick, n.tenure.epoch
			}
		}
	}
	if t.Logf("%d handovers", handovers); handovers < 1000 {
		t.Error("the schedules hardly test a handover")
	}
}

// ask has a holder answer, after another node has upheld its epoch or on its lease alone.
func (s *simulation) ask(n *simNode, confirms bool, answer func(uint64)) {
	t := n.tenure
	serve := func() {
		if n.tenure != t || confirms && !n.grantor.upholds(t.epoch) {
			return
		}
		if tick, ok := t.tick(s.clock(n)); ok {
			answer(tick)
		}
	}
	if !confirms {
		serve()
	} else if peer := &s.nodes[s.random.IntN(3)]; peer != n {
		s.later(func() {
			if peer.grantor.upholds(t.epoch) {
				s.later(serve)
			}
		})
	}
}

func TestTicksNeverGoBackThoughClocksStop(t *testing.T) {
	for _, confirms := range []bool{true, false} {
		ticks, stale := 0, 0
		for seed := range uint64(1000) {
			s := simulation{random: rand.New(rand.NewPCG(seed, 0))}
			for i := range s.nodes {
				s.restart(&s.nodes[i])
			}
			var highest uint64
			var stopped *simNode
			for range 5000 {
				before := s.now
				if s.step(); stopped != nil {
					stopped.boot -= time.Duration(float64(s.now-before) * stopped.speed)
				}
				n := &s.nodes[s.random.IntN(3)]
				if s.random.IntN(500) == 0 {
					stopped = n
				}
				if floor := highest; n.tenure != nil && s.random.IntN(20) == 0 {
					s.ask(n, confirms, func(tick uint64) {
						if ticks, highest = ticks+1, max(highest, tick); tick <= floor {
							stale++
						}
					})
				}
			}
		}
		if t.Logf("confirming %v: %d of %d ticks were stale", confirms, stale, ticks); ticks < 1000 || (stale == 0) != confirms {
			t.Fail()
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&ask{1, 2}).Append(nil))
	f.Add((&answer{1, 2, 3}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var q ask
		var a answer
		if q.decode(payload) && !slices.Equal(q.Append(nil), payload) || a.decode(payload) && !slices.Equal(a.Append(nil), payload) {
			t.Errorf("%x does not survive decoding", payload)
		}
	})
}
