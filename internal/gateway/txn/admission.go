package txn

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/trace"
)

// open does what comes before an attempt's first statements: it queues for rows, and is admitted.
func (t *Txn) open(r *Run) error {
	b := &r.core.Batch
	late, contested := t.consultHabit(b)
	var queues []int
	if err := t.start(func() { queues = t.core.PlanTurns(b, contested) }); err != nil {
		return err
	}
	first := t.core.Tries() == 0
	claim := admit.Retry
	switch {
	case b.Flags.Has(shardwire.ChangesSchema | shardwire.Urgent):
		// The former take turns at the schema's lock, so they cannot crowd a shard.
		claim = admit.Holding
	case first && (t.options.Level == Autocommit || t.options.ReadOnly) && !b.Changes() && !b.More && !isLarge(b):
		claim = admit.Reading
	case first && (queues == nil || b.Commit):
		claim = admit.New
	case first:
		// A rerun waits for its row first. That takes nothing from a shard, however many do so.
		claim = admit.Holding
	}
	if claim != admit.Holding {
		if err := t.admit(b, claim); err != nil {
			return err
		}
	}
	if queues != nil {
		if err := t.queue(queues); err != nil {
			return err
		}
	}
	r.core.Late, r.core.Unseeing = late, t.consultUnseeing(b)
	t.startedAt = time.Now()
	return t.admit(b, admit.Holding)
}

func isLarge(b *Batch) bool { return b.Flags.Has(shardwire.Bulk | shardwire.Large) }

func (t *Txn) queue(on []int) error {
	t.manager.orderedAttempts.Add(1)
	missing := slices.DeleteFunc(on, func(shard int) bool { return t.manager.config.Shards.Linked(shard, shards.Short) != nil })
	if len(missing) > 0 {
		if err := t.connect(shards.Short, missing); err != nil {
			return err
		}
	}
	if err := t.start(t.core.Queue); err != nil {
		return err
	}
	return t.result()
}

// admit gets the attempt a place, unless it has one or is the gateway's own.
func (t *Txn) admit(b *Batch, claim admit.Claim) error {
	if t.options.Role == "" || t.place.Held() {
		return nil
	}
	gate := t.manager.config.Gate
	var err error
	if claim <= admit.Reading && gate.Full() {
		since := time.Now()
		err = t.block(max(t.options.RetryTimeout, DefaultRetryTimeout), gate.AwaitRoom)
		t.waited(trace.Admission, trace.NoShard, since)
	}
	if isLarge(b) {
		gate = t.manager.bulk
	}
	if err == nil {
		shard := b.Statements[0].Shard
		for i := 1; i < len(b.Statements); i++ {
			shard = gate.Narrower(shard, b.Statements[i].Shard)
		}
		err = t.awaitVerdict(gate.Enter(&t.place, shard, claim), shard)
		if t.manager.config.Shards.Conduct(shard).MayStraggle(shards.Now()) {
			t.place.WaitsFor(shard)
		}
	}
	if err == admit.ErrCongested || err == admit.ErrFull { //nolint:errorlint // they are never wrapped
		t.manager.refused.Add(1)
	}
	return err
}

func (t *Txn) awaitVerdict(verdict <-chan error, shard int) error {
	if verdict == nil {
		return nil
	}
	defer t.waited(trace.Admission, shard, time.Now())
	for {
		if err := t.interrupted(); err != nil {
			return err
		}
		select {
		case err := <-verdict:
			return err
		case <-t.wake:
		}
	}
}

// report tells admission what an answer says of its shard. A gateway that is short of processors congests every shard.
// It returns the delay for which the shard is to blame, or zero if it cannot tell.
func (m *Manager) report(shard int, c *attempt.Call, done *shardwire.Done) (delay time.Duration) {
	s := admit.Sample{Read: c.OnlyReads(), Queued: done.Queued, Strain: max(done.Strain, strain.Now())}
	s.Straggles = m.config.Shards.Straggles(shard)
	if waitedForRow := done.Row != 0; !waitedForRow && !c.Large() {
		// A wait for a disk or a standby is no sign that processors are short, and holding reads back would not end it.
		s.Wire = time.Since(epoch) - c.SentAt - done.Stay.Total()
		s.Trip = s.Wire + done.Stay.Of(trace.BackendQueue) + done.Stay.Of(trace.Backend)
		delay = s.Wire + done.Stay.Of(trace.Durability) + done.Stay.Of(trace.Confirmation)
		if done.Strain == strain.Saturated && c.Brief() {
			delay += done.Stay.Of(trace.Backend) + done.Stay.Of(trace.Prepare) + done.Stay.Of(trace.Commit)
		}
	}
	m.config.Gate.Report(shard, s)
	m.bulk.Report(shard, s)
	if !c.Large() {
		m.pacer.Report(s.Strain)
	}
	return delay
}
