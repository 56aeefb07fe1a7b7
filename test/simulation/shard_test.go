package simulation

import (
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

type shard struct {
	*world
	index   int
	disk    *disk
	term    uint64
	primary *primary // nil during a failover
}

// primary drives a real Ledger in the order that its documentation demands.
type primary struct {
	*shard
	term     uint64
	ledger   *commit.Ledger
	branches []*branch
	// dying says that a commit has been shown without being replicated. No other is made.
	dying bool
}

type branch struct {
	*primary
	xact   *xact
	entry  *commit.Entry
	busy   bool // preparing or committing
	closed bool
}

func (s *shard) start() {
	s.term++
	term := s.term
	s.tick(func(start timestamp.Timestamp) {
		if s.term != term {
			return
		}
		mark := s.disk.mark()
		p := &primary{shard: s, term: term, ledger: commit.NewLedger(start, mark, 0)}
		s.primary = p
		for _, x := range s.disk.xacts {
			if x.state == prepared && s.bug != "prepared transactions are forgotten" {
				b := &branch{primary: p, xact: x}
				b.entry, _ = p.ledger.Recover(x.gid.Attempt, mark.Widen(uint32(x.xid)))
				p.branches = append(p.branches, b)
				b.ask(true)
			}
		}
	})
}

func (s *shard) failOver() {
	s.primary = nil
	s.disk.crash()
	s.start()
}

func (p *primary) alive() bool { return p.primary == p }

// step runs f later, unless the term has ended by then.
func (p *primary) step(f func()) {
	p.later(func() {
		if p.alive() {
			f()
		}
	})
}

// await runs then once blocker returns nil, pushing undecided entries meanwhile.
func (p *primary) await(blocker func() *commit.Entry, then func()) {
	e := blocker()
	if e == nil || p.bug == "reads do not wait for commits" {
		then()
		return
	}
	for _, b := range p.branches {
		if b.entry == e && e.State == commit.Proposed && p.IntN(4) == 0 {
			b.ask(false)
		}
	}
	p.step(func() { p.await(blocker, then) })
}

func (b *branch) work() commit.Work {
	return commit.Work{Attempt: b.xact.writer.attempt, Xid: b.xact.xid, Keys: keys(b.xact.key)}
}

func keys(hashes ...uint64) shardwire.Keys { return shardwire.Keys{Hashes: hashes} }

type reply func(shardwire.Failure, timestamp.Timestamp)

func (b *branch) prepare(gid commit.GID, answer reply) {
	b.busy = true
	b.step(func() {
		if b.dying {
			return
		}
		b.xact.state, b.xact.gid = prepared, gid
		b.disk.replicate()
		b.step(func() {
			if b.closed {
				b.xact.state = aborted
				return
			}
			b.entry, _ = b.ledger.Propose(b.work())
			answer(shardwire.None, b.entry.At)
			b.after(100+b.IntN(200), func() { b.ask(true) })
		})
	})
}

func (b *branch) commit(clock timestamp.Timestamp, answer reply) {
	b.ledger.Observe(clock)
	var err error
	if b.entry, err = b.ledger.Decide(b.work()); err != nil {
		b.xact.state = aborted
		answer(shardwire.Abandoned, timestamp.Timestamp{})
		return
	}
	b.busy = true
	w := b.xact.writer
	b.land(func() bool {
		if _, fenced := b.disk.outcomes[w.attempt.Key]; fenced {
			return false
		}
		b.disk.outcomes[w.attempt.Key] = commit.Outcome{N: w.attempt.N, At: b.entry.At}
		if b.xact.state = committed; b.fault() {
			b.dieUnreplicated(w)
			return true
		}
		w.committed, w.at = true, b.entry.At
		b.disk.replicate()
		return true
	}, answer)
}

// dieUnreplicated goes on answering reads for a moment, and then loses w's commit.
func (p *primary) dieUnreplicated(w *writer) {
	p.dying, p.disk.unreplicated = true, &w.attempt.Key
	p.after(30, func() {
		if p.alive() {
			p.failOver()
		}
	})
}

// onceReplicated runs then when all that may have been seen of keys is safe.
func (p *primary) onceReplicated(keys shardwire.Keys, then func()) {
	if p.bug == "unreplicated commits are revealed" {
		then()
		return
	}
	now := p.ledger.Arrive()
	p.await(func() *commit.Entry { return p.ledger.Unsure(now, keys) }, then)
}

// land makes a Decided entry visible, with PostgreSQL's commit and the mark as separate steps.
func (b *branch) land(commitInPostgres func() bool, answer reply) {
	if !b.ledger.Release(b.entry) {
		b.step(func() { b.land(commitInPostgres, answer) })
		return
	}
	b.step(func() {
		if b.dying {
			return
		}
		if !commitInPostgres() {
			b.xact.state = aborted
			b.ledger.Abort(b.entry)
			answer(shardwire.Fenced, timestamp.Timestamp{})
			return
		}
		if b.dying {
			return
		}
		b.step(func() {
			mark := b.disk.mark()
			b.step(func() {
				b.ledger.Land(b.entry, mark)
				answer(shardwire.None, b.entry.At)
			})
		})
	})
}

func (b *branch) hangUp() {
	b.closed = true
	switch {
	case !b.busy:
		b.xact.state = aborted
	case b.entry != nil && b.entry.Participant:
		b.ask(true)
	}
}

func (b *branch) learn(r shardwire.Resolution, asked timestamp.Timestamp) {
	if b.entry == nil || b.entry.State != commit.Proposed {
		return
	}
	switch b.ledger.Learn(b.entry, r, asked); b.entry.State {
	case commit.Decided:
		b.land(func() bool { b.xact.state = committed; return true }, func(shardwire.Failure, timestamp.Timestamp) {})
	case commit.Aborted:
		b.step(func() { b.xact.state = aborted })
	}
}

func (b *branch) ask(force bool) {
	if !b.alive() || b.entry.State != commit.Proposed {
		return
	}
	gid := b.xact.gid
	q := shardwire.Resolve{Attempt: gid.Attempt, Term: gid.HomeTerm, Clock: b.ledger.Clock(), Force: force}
	b.shards[gid.Home].resolve(q, func(r shardwire.Resolution) { b.step(func() { b.learn(r, q.Clock) }) })
	if force {
		b.after(60, func() { b.ask(true) })
	}
}

// resolve sends a question to the home. It may be lost, or arrive twice.
func (s *shard) resolve(q shardwire.Resolve, answer func(shardwire.Resolution)) {
	if s.fault() {
		s.resolve(q, answer)
	}
	s.later(func() {
		if p := s.primary; p != nil && !s.fault() {
			p.resolve(q, answer)
		}
	})
}

func (p *primary) resolve(q shardwire.Resolve, answer func(shardwire.Resolution)) {
	unfenced := q.Force && p.bug == "an abort is answered without a fence"
	q.Force = q.Force && !unfenced
	inquiry := p.ledger.Ask(q, p.term)
	p.step(func() {
		if inquiry.Wait != nil {
			p.resolve(q, answer)
			return
		}
		r := inquiry.Answer(p.row(q.Attempt.Key))
		if unfenced && r.Fate == shardwire.Undecided {
			r.Fate = shardwire.Aborted
		}
		p.onceReplicated(shardwire.Keys{All: true}, func() { answer(r) })
	})
}

func (p *primary) row(key txid.Key) *commit.Outcome {
	if row, ok := p.disk.outcomes[key]; ok {
		return &row
	}
	return nil
}

// readAt reads one key at a snapshot, unless that has expired.
func (p *primary) readAt(s timestamp.Timestamp, key uint64, then func([]*writer)) {
	if p.IntN(2) == 0 && p.ledger.Blocker(s, keys(key)) == nil && p.ledger.Unchanged(s, keys(key)) {
		p.step(func() {
			if rows := p.disk.rows(key, everything); p.ledger.Unchanged(s, keys(key)) || p.bug == "native reads at a snapshot are not checked" {
				then(rows)
			} else {
				p.readAt(s, key, then)
			}
		})
		return
	}
	p.await(func() *commit.Entry { return p.ledger.Blocker(s, keys(key)) }, func() {
		p.step(func() {
			view, _, ok := p.ledger.Snapshot(s)
			if !ok {
				return
			}
			p.step(func() {
				for _, x := range p.disk.xacts {
					if x.state < committed && view.Shows(x.xid) {
						p.failf("a view shows running xid %d as finished", x.xid)
					}
				}
				shows := view.Shows
				if p.bug == "snapshots are PostgreSQL's own" {
					shows = everything
				}
				then(p.disk.rows(key, shows))
			})
		})
	})
}

func everything(uint64) bool { return true }
