package beat

import (
	"cmp"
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
	stored  simRecord
	delayed []func()
	// stopped is a node whose clock stands, and that hears of no later epoch.
	stopped *simNode
}

type simRecord struct{ Epoch, Ceiling uint64 }

type simNode struct {
	speed   float64
	boot    time.Duration
	life    int
	grantor Grantor
	tenure  *Tenure
}

var simNames = []string{"a", "b", "c"}

func (s *simulation) clock(n *simNode) time.Duration {
	return n.boot + time.Duration(float64(s.now)*n.speed)
}

func (s *simulation) later(f func()) { s.delayed = append(s.delayed, f) }

func (s *simulation) restart(n *simNode) {
	*n = simNode{speed: 0.96 + 0.08*s.random.Float64(), boot: time.Duration(s.random.Int64N(int64(time.Hour))), life: n.life + 1}
	n.grantor = NewGrantor(s.clock(n))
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
	s.stored = simRecord{Epoch: old.Epoch + 1, Ceiling: old.Ceiling + uint64(Reserve.Microseconds())}
	next := s.stored
	s.answerFromStore(n, func() { n.tenure = NewTenure(next.Epoch, old.Ceiling, next.Ceiling, s.clock(n)) })
}

func (s *simulation) renew(n *simNode) {
	t, asked := n.tenure, s.clock(n)
	for i := range s.nodes {
		s.later(func() {
			if peer := &s.nodes[i]; peer != s.stopped && peer.grantor.Grant(t.epoch, s.clock(peer)) {
				s.later(func() { t.Granted(simNames[i], asked, simNames) })
			}
		})
	}
}

func (s *simulation) raise(n *simNode) {
	if t := n.tenure; t.epoch == s.stored.Epoch {
		ceiling := t.Reading(s.clock(n)) + uint64(Reserve.Microseconds())
		s.stored.Ceiling = max(s.stored.Ceiling, ceiling)
		s.answerFromStore(n, func() { t.ceiling = ceiling })
	}
}

func (s *simulation) release(n *simNode) {
	epoch := n.tenure.epoch
	n.tenure = nil
	for i := range s.nodes {
		s.later(func() { s.nodes[i].grantor.Release(epoch, s.clock(&s.nodes[i])) })
	}
}

func (s *simulation) step() {
	s.now += time.Duration(s.random.Int64N(int64(6 * time.Millisecond)))
	if s.random.IntN(2000) == 0 {
		s.now += 2 * Reserve
	}
	switch n, roll := &s.nodes[s.random.IntN(3)], s.random.IntN(1000); {
	case roll < 3:
		s.restart(n)
	case roll < 6:
		s.claim(n)
	case roll < 16 && n != s.stopped:
		epoch := s.stored.Epoch
		s.answerFromStore(n, func() { n.grantor.Learn(epoch, s.clock(n)) })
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
				beat, ok := n.tenure.beat(s.clock(n), false)
				if !ok {
					continue
				}
				tick := beat.Tick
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

// ask runs one beat. Its questions and answers may each be lost, late or repeated.
func (s *simulation) ask(members string, answer func(uint64)) {
	var a Asker
	a.Want(false)
	q := a.Poll(s.now, 0).Question
	for i := range s.nodes {
		n := &s.nodes[i]
		s.later(func() {
			post := Post{Name: simNames[i], Grantor: n.grantor, Tenure: n.tenure}
			reply := post.Answer(q, s.clock(n), cmp.Or(members, post.Name))
			s.later(func() {
				if a.Hear(s.now, &reply) {
					answer(a.Latest().Beat.Tick)
				}
			})
		})
	}
}

func TestTicksNeverGoBackThoughClocksStop(t *testing.T) {
	// A holder that lists only itself answers on its lease alone.
	for members, confirms := range map[string]bool{"a,b,c": true, "": false} {
		ticks, stale := 0, 0
		for seed := range uint64(3000) {
			s := simulation{random: rand.New(rand.NewPCG(seed, 0))}
			for i := range s.nodes {
				s.restart(&s.nodes[i])
			}
			var highest uint64
			for range 5000 {
				before := s.now
				if s.step(); s.stopped != nil {
					s.stopped.boot -= time.Duration(float64(s.now-before) * s.stopped.speed)
				}
				n := &s.nodes[s.random.IntN(3)]
				if s.random.IntN(1000) == 0 {
					s.stopped = n
				}
				if floor := highest; n.tenure != nil && s.random.IntN(40) == 0 {
					s.ask(members, func(tick uint64) {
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
	f.Add((&Question{Serial: 1, Starts: true, Oldest: 2}).Append(nil))
	f.Add((&Answer{Serial: 1, Node: "a", Members: "a,b,c", Informed: true, Epoch: 3}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var q, sameQuestion Question
		if q.Decode(payload) && (!sameQuestion.Decode(q.Append(nil)) || sameQuestion != q) {
			t.Errorf("%x does not survive as a question", payload)
		}
		var a, sameAnswer Answer
		if a.Decode(payload) && (!sameAnswer.Decode(a.Append(nil)) || sameAnswer != a) {
			t.Errorf("%x does not survive as an answer", payload)
		}
	})
}
