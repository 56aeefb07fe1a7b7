package simulation

import (
	coordinator "github.com/sluicedb/sluice/internal/gateway/txn/commit"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// writer is a transaction that inserts a row on each of its shards, driven by a real Coordinator.
type writer struct {
	*world
	attempt  txid.Attempt
	branches []*branch
	core     *coordinator.Coordinator
	dead     bool // its gateway has crashed

	// What really happened.
	committed bool
	at        timestamp.Timestamp
	// What clients were told, and when.
	began, known int
	told         []coordinator.Outcome
}

func (w *world) someKey(shard int) uint64 { return uint64(shard*keysPerShard + w.IntN(keysPerShard)) }

func (w *world) startWriter() {
	t := &writer{world: w, began: w.now, attempt: txid.Attempt{ID: txid.ID{Key: txid.Key{Seq: uint64(len(w.writers))}}}}
	for _, i := range w.Perm(shardCount)[:1+w.IntN(shardCount)] {
		if p := w.shards[i].primary; p != nil {
			b := &branch{primary: p, xact: p.disk.begin(t, w.someKey(i))}
			t.branches, p.branches = append(t.branches, b), append(p.branches, b)
		}
	}
	if len(t.branches) == 0 {
		return
	}
	w.writers = append(w.writers, t)
	var actions []coordinator.Action
	t.core, actions = coordinator.Start(len(t.branches), false)
	t.do(actions)
	w.tick(func(tick timestamp.Timestamp) {
		if w.bug == "commits take no tick" {
			tick = timestamp.Timestamp{}
		}
		t.do(t.core.Ticked(tick))
	})
}

// tell records what a client has learned.
func (t *writer) tell(outcome coordinator.Outcome) {
	t.told = append(t.told, outcome)
	if outcome == coordinator.Committed && t.known == 0 {
		t.known = t.now
	}
}

func (t *writer) do(actions []coordinator.Action) {
	if !t.dead && t.fault() {
		t.dead = true
		for _, b := range t.branches {
			b.step(b.hangUp)
		}
	}
	if t.dead {
		return
	}
	for _, a := range actions {
		b := t.branches[a.Branch]
		switch a.Verb {
		case coordinator.Request:
			t.request(a, b)
		case coordinator.Decide:
			fate, lost := shardwire.Aborted, t.fault()
			if a.Decision.Committed {
				fate = shardwire.Committed
			}
			b.step(func() {
				if !lost {
					b.learn(shardwire.Resolution{Fate: fate, At: a.Decision.At}, timestamp.Timestamp{})
				}
				b.hangUp()
			})
		case coordinator.HangUp:
			b.step(b.hangUp)
		case coordinator.Resolve:
			q := shardwire.Resolve{Attempt: t.attempt, Term: b.term, Force: true}
			b.shard.resolve(q, func(r shardwire.Resolution) { t.later(func() { t.do(t.core.Resolved(r)) }) })
			t.after(300, func() { t.do(t.core.Resolved(shardwire.Resolution{})) })
		}
	}
	if outcome := t.core.Outcome(); outcome != coordinator.Pending && !t.dead {
		t.tell(outcome)
	}
}

func (t *writer) request(a coordinator.Action, b *branch) {
	answered := func(f shardwire.Failure, at timestamp.Timestamp) {
		t.later(func() { t.do(t.core.Answered(a.Branch, f, at)) })
	}
	// The link may seem broken while the request is still on its way.
	timeout := 400
	if t.fault() {
		timeout = 1
	}
	t.after(timeout, func() { answered(shardwire.Unknown, timestamp.Timestamp{}) })
	b.step(func() {
		home := t.branches[coordinator.Home]
		switch {
		case b.closed:
		case a.Then == shardwire.Prepare:
			b.prepare(commit.GID{Attempt: t.attempt, Home: uint32(home.index), HomeTerm: home.term}, answered)
		default:
			b.commit(a.Clock, answered)
		}
	})
}

// lookUp asks every shard for a transaction's outcome, fencing it where there is no row.
func (w *world) lookUp() {
	if len(w.writers) == 0 {
		return
	}
	t, fenced := w.writers[len(w.writers)-1-w.IntN(min(3, len(w.writers)))], 0
	for _, s := range w.shards {
		if p := s.primary; p != nil {
			p.step(func() {
				row := p.row(t.attempt.Key)
				if row == nil && w.bug != "a lookup leaves no fence" {
					p.disk.outcomes[t.attempt.Key] = commit.Outcome{Fence: true}
				}
				p.onceReplicated(shardwire.Keys{All: true}, func() {
					if row != nil && !row.Fence {
						t.tell(coordinator.Committed)
					} else if fenced++; fenced == shardCount {
						t.tell(coordinator.Aborted)
					}
				})
			})
		}
	}
}

// read is what one transaction or statement saw, by key.
type read struct {
	kind  string
	began int
	saw   map[uint64][]*writer
}

func (w *world) newRead(kind string) *read {
	r := &read{kind: kind, began: w.now, saw: map[uint64][]*writer{}}
	w.reads = append(w.reads, r)
	return r
}

func (w *world) see(r *read, key uint64, writers []*writer) {
	r.saw[key] = writers
	for _, t := range writers {
		t.tell(coordinator.Committed)
	}
}

// readSnapshot visits all keys one by one.
func (w *world) readSnapshot() {
	r, order := w.newRead("snapshot"), w.Perm(shardCount*keysPerShard)
	var visit func(s timestamp.Timestamp, first bool)
	visit = func(s timestamp.Timestamp, first bool) {
		if len(order) == 0 || w.shards[order[0]/keysPerShard].primary == nil {
			return
		}
		key, p := uint64(order[0]), w.shards[order[0]/keysPerShard].primary
		if order = order[1:]; first && w.IntN(2) == 0 {
			s = timestamp.Max(s, p.ledger.Clock())
		}
		p.readAt(s, key, func(writers []*writer) {
			w.see(r, key, writers)
			w.later(func() { visit(s, false) })
		})
	}
	w.tick(func(s timestamp.Timestamp) { visit(s, true) })
}

// readLatest is an autocommit read of one key: natively if it can, else on a built snapshot.
func (w *world) readLatest() {
	shard := w.IntN(shardCount)
	p, key := w.shards[shard].primary, w.someKey(shard)
	if p == nil {
		return
	}
	r, arrival := w.newRead("latest"), p.ledger.Arrive()
	built := func() {
		p.await(func() *commit.Entry { return p.ledger.Earlier(arrival, keys(key)) }, func() {
			p.readAt(p.ledger.Clock(), key, func(writers []*writer) { w.see(r, key, writers) })
		})
	}
	if !p.ledger.Quiet(keys(key)) {
		built()
		return
	}
	p.step(func() {
		writers := p.disk.rows(key, everything)
		if p.ledger.Undisturbed(arrival, keys(key)) || w.bug == "native reads are not checked" {
			w.see(r, key, writers)
		} else {
			built()
		}
	})
}

// readHeld reads one key of each shard natively, while commits are held back.
func (w *world) readHeld() {
	r := w.newRead("held")
	var s timestamp.Timestamp
	var second []func()
	waiting := shardCount + 1
	answered := func(clock timestamp.Timestamp) {
		if s, waiting = timestamp.Max(s, clock), waiting-1; waiting == 0 {
			for _, f := range second {
				f()
			}
		}
	}
	w.tick(answered)
	for i, shard := range w.shards {
		p, key := shard.primary, w.someKey(i)
		if p == nil {
			continue
		}
		p.step(func() {
			held := keys(key)
			if w.bug == "commits are not held" {
				held = keys()
			}
			gate, clock := p.ledger.Hold(held), p.ledger.Clock()
			w.after(500, func() { p.ledger.Open(gate) })
			second = append(second, func() { p.step(func() { p.readGated(gate, s, key, r) }) })
			w.later(func() { answered(clock) })
		})
	}
}

func (p *primary) readGated(gate *commit.Gate, s timestamp.Timestamp, key uint64, r *read) {
	p.ledger.Admit(gate, s)
	p.await(func() *commit.Entry { return p.ledger.Blocker(s, keys(key)) }, func() {
		p.step(func() {
			if writers := p.disk.rows(key, everything); p.ledger.Open(gate) {
				p.onceReplicated(keys(key), func() { p.see(r, key, writers) })
			}
		})
	})
}
