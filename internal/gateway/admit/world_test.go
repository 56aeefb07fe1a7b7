package admit

import (
	"container/heap"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
)

// world runs a Gate and the model's tasks one at a time, on synctest's clock. So a test has one
// outcome, whereas goroutines that wake at the same instant would run in the machine's order.
type world struct {
	gate      *Gate
	events    events
	scheduled int
	current   *task
	// waiters has the tasks that wait at the Gate, by their verdicts.
	waiters map[<-chan error]*task
}

type task struct {
	resume func()
	yield  func(struct{}) bool
}

type event struct {
	at     time.Time
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any     { *e = (*e)[:len(*e)-1]; return nil }

func (e events) Less(i, j int) bool {
	order := e[i].at.Compare(e[j].at)
	return order < 0 || order == 0 && e[i].serial < e[j].serial
}

// patient is the delay that the manual gives to closed loops.
const patient = 10 * time.Second

// simulate runs main, and goes on until the Gate has come to rest.
func simulate(t *testing.T, shards int, main func(*testing.T, *world)) {
	simulateWith(t, shards, DefaultMaxDelay, main)
}

func simulateWith(t *testing.T, shards int, delay time.Duration, main func(*testing.T, *world)) {
	budget, err := boundary.NewBudget(boundary.Config{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer budget.Close()
	synctest.Test(t, func(t *testing.T) {
		w := &world{gate: NewGate(budget, shards, delay), waiters: map[<-chan error]*task{}}
		w.gate.after, w.gate.tell = w.after, w.tell
		end := time.Now().Add(time.Hour)
		w.spawn(func() {
			main(t, w)
			end = time.Now().Add(time.Minute)
		})
		for len(w.events) > 0 && time.Now().Before(end) {
			w.step()
		}
		if state := w.gate.State(); state.Flying != 0 || state.Waiting != 0 || len(w.events) > 0 || time.Until(end) > time.Minute {
			t.Errorf("at the end: %+v, and %d events", state, len(w.events))
		}
	})
}

func (w *world) step() {
	e := w.events[0]
	heap.Pop(&w.events)
	time.Sleep(time.Until(e.at))
	e.run()
}

func (w *world) tell(to chan error, verdict error) {
	to <- verdict
	if t := w.waiters[to]; t != nil {
		delete(w.waiters, to)
		w.after(0, t.resume)
	}
}

func (w *world) after(d time.Duration, f func()) {
	w.scheduled++
	heap.Push(&w.events, event{time.Now().Add(max(d, 0)), w.scheduled, f})
}

func (w *world) spawn(f func()) {
	t := new(task)
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		f()
	})
	t.resume = func() {
		w.current = t
		next()
	}
	w.after(0, t.resume)
}

func (w *world) suspend() { w.current.yield(struct{}{}) }

func (w *world) sleep(d time.Duration) {
	w.after(d, w.current.resume)
	w.suspend()
}

// enter returns the verdict, and whether there was a wait for it.
func (w *world) enter(p *Place, shard int, claim Claim) (waited bool, err error) {
	verdict := w.gate.Enter(p, shard, claim)
	if verdict == nil {
		return false, nil
	}
	if waited = len(verdict) == 0; waited {
		w.waiters[verdict] = w.current
		w.suspend()
	}
	return waited, <-verdict
}

// semaphore serves its waiters in order.
type semaphore struct {
	*world
	size, free int
	blocked    []*task
}

func (w *world) semaphore(size int) *semaphore { return &semaphore{world: w, size: size, free: size} }

func (s *semaphore) acquire() {
	if s.free--; s.free < 0 {
		s.blocked = append(s.blocked, s.current)
		s.suspend()
	}
}

func (s *semaphore) release() {
	if s.free++; len(s.blocked) > 0 {
		s.after(0, s.blocked[0].resume)
		s.blocked = s.blocked[1:]
	}
}

// group is a sync.WaitGroup for tasks.
type group struct {
	ended   *semaphore
	started int
}

func (w *world) group() *group { return &group{ended: w.semaphore(0)} }

func (g *group) Go(f func()) {
	g.started++
	g.ended.spawn(func() {
		f()
		g.ended.release()
	})
}

func (g *group) Wait() {
	for ; g.started > 0; g.started-- {
		g.ended.acquire()
	}
}
