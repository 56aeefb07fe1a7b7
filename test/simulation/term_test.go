package simulation

import (
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// ousting is how a primary has lost its term. The election itself has its own simulation.
type ousting byte

const (
	// lapsed: both standbys have promised a later term, once its lease was over.
	lapsed ousting = iota
	// overslept: so have they, but its clock had stopped, and it believes in its lease for good.
	overslept
	// yielded: it has promised one itself, which ends its lease. One standby has not, and still upholds it.
	yielded
)

var (
	oustings = [...]string{"lapsed", "overslept", "yielded"}
	standbys = []string{"b", "c"}
)

// tenure is what a node knows of its term, and what is true of it.
type tenure struct {
	rounds confirm.Rounds
	// distance is the usual time of a round's message, and callers wait for rounds.
	distance time.Duration
	callers  []*task
	// repliesDue is the earliest time at which a standby's answer to a round arrives.
	repliesDue time.Duration
	// leasedFrom is when a lease that has lapsed comes back.
	leasedFrom time.Duration

	// deposed says that a later term has been promised.
	deposed bool
	ousting ousting
	// until, unless zero, is the first tick of a later term. beyond has those whose commits it has since made visible, from that tick on.
	until  timestamp.Timestamp
	beyond []*try
}

func (n *node) leased() bool { return n.now >= n.leasedFrom && (!n.deposed || n.ousting == overslept) }

func (n *node) upheldBy(standby string) bool {
	return !n.deposed || n.ousting == yielded && standby == standbys[0]
}

// checkThrift passes over schedules in which a home was asked, since a Resolve and its answer carry no beat.
func (w *world) checkThrift(n *node) {
	asked := slices.ContainsFunc(w.primaries, func(n *node) bool { return n.core.Counts.Questions > 0 })
	if rounds := n.rounds.Confirmed(); w.shape.calm && w.shape.beatless == 0 && !asked && rounds > 1 {
		w.broke(thrift, "shard %d has run %d rounds", n.shard, rounds)
	}
}

// askRound and beginRound stand in for a confirm.Asker.
func (n *node) askRound() confirm.Round {
	round := n.rounds.Want()
	n.beginRound()
	return round
}

func (n *node) beginRound() {
	if !n.rounds.Begin() {
		return
	}
	round, _ := n.rounds.Open()
	for _, standby := range standbys {
		n.after(&n.replication, n.about(n.distance), func() {
			if n.upheldBy(standby) {
				n.after(&n.process, max(n.about(n.distance), n.repliesDue-n.now), func() { n.upheld(standby, round) })
			}
		})
	}
}

func (n *node) upheld(standby string, round confirm.Round) {
	if !n.rounds.Upheld(standby, round, standbys) {
		return
	}
	n.beginRound()
	for _, t := range n.callers {
		t.wake()
	}
	n.callers = nil
	n.step(core.Event{Kind: core.Confirmed, Round: n.rounds.Confirmed()})
}

// confirm waits for a round and for the lease, as each call does before it answers.
func (n *node) confirm(t *task, round confirm.Round) bool {
	t.await(func() bool {
		n.callers = append(n.callers, t)
		return n.rounds.Confirmed() >= round
	})
	if !n.leased() {
		t.sleep(n.leasedFrom - n.now)
	}
	return n.leased()
}

// succeed tells the checks that n's term begins at a tick.
func (n *node) succeed(tick timestamp.Timestamp) {
	for _, old := range n.former {
		if old.shard == n.shard && old.term < n.term && (old.until.IsZero() || tick.Less(old.until)) {
			old.until = tick
		}
	}
}

// outlived reports whether t belongs to a later term, of whose commits n knows nothing.
func (n *node) outlived(t timestamp.Timestamp) bool { return !n.until.IsZero() && !t.Less(n.until) }

func (b *branch) noteLanding() {
	if job := &b.Job; job.End == core.CommitPrepared && b.outlived(b.landingAt()) {
		b.beyond = append(b.beyond, b.tries[job.GID.Attempt])
	}
}

func (b *branch) landingAt() timestamp.Timestamp {
	for _, e := range b.core.Ledger.Pending() {
		if e.Attempt == b.Job.GID.Attempt {
			return e.At
		}
	}
	return timestamp.Timestamp{}
}

// checkTerm judges a message that is leaving. Few such messages go on to tear a client's snapshot, so the history alone would miss them.
func (b *branch) checkTerm(done *shardwire.Done) {
	if b.until.IsZero() {
		return
	}
	b.counts[answeredDeposed]++
	if b.outlived(done.At) {
		b.broke(terms, "%s is given the snapshot %v, although a later term began at %v", b, done.At, b.until)
	}
	results := b.readResults(done.Rows)
	if done.Failure == shardwire.Failed {
		if number, err := strconv.Atoi(sqlerr.Decode(done.Error).Detail); err == nil {
			results = append(results, b.results[number-1])
		}
	}
	for _, r := range results {
		for _, part := range r.flat() {
			for _, write := range slices.Concat(part.saw, part.reached) {
				if slices.Contains(b.beyond, write.by) {
					b.broke(terms, "%s is shown %v, which followed the start of a later term", b, write)
				}
			}
		}
	}
}
