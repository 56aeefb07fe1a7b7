package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/commit"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Commit ends the transaction. After an error, call Retry or Rollback.
func (t *Txn) Commit() error {
	err := t.commit()
	if !IsRestart(err) {
		t.leaveGate()
	}
	if err == nil {
		t.carried = nil
		t.manager.retries.Earn()
	}
	// Branches without an xid go last: their advisory locks must outlast the decision.
	return cmp.Or(t.abandon(cmp.Or(err, error(errEnded))), err)
}

func (t *Txn) commit() error {
	if t.failure != nil {
		return errFailed
	}
	if c := t.carried; c != nil {
		t.awaitCarried(c)
		if errors.Is(c.err, ErrStaleSchema) {
			return Restart(c.err.Error())
		}
		return c.err
	}
	for len(t.active) > 0 {
		if err := t.active[0].Close(); err != nil {
			return err
		}
	}
	t.pinned.Store(0)
	var branches []*stream
	for _, s := range t.streams {
		if s.holds && s.broken() != nil {
			return s.broken()
		}
		if s.hasXid {
			branches = append(branches, s)
		}
	}
	if branches == nil {
		if t.flags&shardwire.Record == 0 || t.options.Level == Bare {
			return nil
		}
		home, err := t.recorder()
		if err != nil {
			return err
		}
		branches = append(branches, home)
	}
	t.recorded = true
	t.placeHome(branches)
	return (&committer{txn: t, branches: branches, calls: make([]*call, len(branches))}).run()
}

// recorder returns a branch for the outcome row of a transaction that wrote no row.
// It prefers a shard that the transaction already depends on.
func (t *Txn) recorder() (*stream, error) {
	shard := int(t.id.Session % uint64(t.manager.config.Shards.Count()))
	if len(t.streams) > 0 {
		if shard = t.streams[0].shard; t.options.ReadOnly {
			t.streams[0].close()
		}
	}
	return t.ensureBranch(shard)
}

// committer does the I/O for a commit.Coordinator.
type committer struct {
	txn      *Txn
	core     *commit.Coordinator
	branches []*stream
	calls    []*call // the running Request of each branch
	cause    error   // of the abort
}

func (m *committer) run() error {
	t := m.txn
	var ticket *oracle.Ticket
	tick := t.commitTick
	if tick.IsZero() {
		ticket = t.manager.config.Oracle.Ask() // it comes while the participants prepare
	}
	core, actions := commit.Start(len(m.branches), slices.ContainsFunc(m.branches, func(s *stream) bool { return s.unsettled }))
	m.core = core
	crashpoint.Reach("gateway-commit-begun")
	m.do(actions)
	var err error
	if ticket != nil {
		tick, err = t.awaitTick(ticket)
	}
	if err != nil {
		m.interrupt(err)
	} else {
		m.do(core.Ticked(tick))
	}
	for core.Outcome() == commit.Pending {
		if !m.collect() {
			m.wait()
		}
	}
	switch core.Outcome() {
	case commit.Committed:
		t.manager.commits.Add(1)
		if len(m.branches) > 1 {
			t.manager.multiShardCommits.Add(1)
		}
		crashpoint.Reach("gateway-commit-told")
		return nil
	case commit.Aborted:
		return m.cause
	}
	return t.unknown(m.branches[commit.Home].shard)
}

// collect reports the answers that have come, and whether there were any.
func (m *committer) collect() (progress bool) {
	for i, c := range m.calls {
		if c == nil {
			continue
		}
		_, moved, _ := c.pump(-1) // with no Run there is nothing to buffer, so no error
		if progress = progress || moved; c.over {
			m.calls[i], m.cause = nil, cmp.Or(m.cause, c.err)
			if c.request.Then == shardwire.Prepare {
				crashpoint.Reach("gateway-commit-one-prepared")
			}
			m.do(m.core.Answered(i, c.done.Failure, c.done.At))
		}
	}
	return progress
}

func (m *committer) wait() {
	if err := m.txn.interrupted(); err != nil {
		m.interrupt(err)
	} else {
		<-m.txn.wake
	}
}

func (m *committer) interrupt(cause error) {
	if m.core.Recallable() {
		m.cause = cmp.Or(m.cause, cause)
		m.do(m.core.Interrupt())
	} else if c := m.calls[commit.Home]; c != nil {
		c.cancel() // the home may still be waiting in a deferred constraint
	}
}

func (m *committer) do(actions []commit.Action) {
	home := m.branches[commit.Home]
	for _, a := range actions {
		s := m.branches[a.Branch]
		switch a.Verb {
		case commit.Request:
			if a.Then == shardwire.Commit {
				crashpoint.Reach("gateway-commit-all-prepared")
			}
			m.calls[a.Branch] = s.ask(shardwire.Request{Then: a.Then, Clock: a.Clock, Home: uint32(home.shard), HomeTerm: home.term})
		case commit.Decide:
			crashpoint.Reach("gateway-commit-decided")
			s.link.Send(a.Decision)
			fallthrough
		case commit.HangUp:
			if m.core.Outcome() == commit.Aborted {
				s.rollBack()
			} else {
				s.close()
			}
		case commit.Resolve:
			m.do(m.core.Resolved(m.txn.resolve(home)))
		}
	}
}

// resolve asks a home about a commit whose answer was lost. No Interrupt cuts that short,
// because the answer is worth more to the client than 08007.
func (t *Txn) resolve(home *stream) shardwire.Resolution {
	crashpoint.Reach("gateway-commit-resolving")
	ctx, cancel := context.WithTimeout(context.Background(), max(t.options.RetryTimeout, DefaultRetryTimeout))
	defer cancel()
	r := t.manager.config.Shards.Settle(ctx, home.shard, home.term, t.id)
	if r.Fate != shardwire.Undecided {
		settledCommit.Log(t.id.ID, "attempt", t.id.N, "home", home.shard, "committed", r.Fate == shardwire.Committed)
	}
	return r
}

func (t *Txn) unknown(home int) error {
	t.manager.unknownCommits.Add(1)
	unknownCommit.Log(t.id.ID, "attempt", t.id.N, "home", home)
	return shards.UnknownOutcome(t.id.ID, "shard "+strconv.Itoa(home)+" did not answer the commit")
}

// settleCarried returns the error of a finished call that carried the commit, and notes its outcome.
func (t *Txn) settleCarried(c *call) error {
	r := shardwire.Resolution{Fate: shardwire.Aborted}
	switch c.done.Failure {
	case shardwire.None:
		r.Fate = shardwire.Committed
	case shardwire.Unknown:
		c.stream.close()
		r = t.resolve(c.stream)
	}
	switch r.Fate {
	case shardwire.Aborted:
		c.aborted = true
		return c.explain()
	case shardwire.Undecided:
		return t.unknown(c.shard)
	}
	t.manager.commits.Add(1)
	if c.at < 0 {
		return nil
	}
	// No other error may follow a commit.
	if _, err := c.split(r.Rows, -1); err != nil || c.at >= 0 {
		return shards.UnknownOutcome(t.id.ID, "the gateway could not keep its result")
	}
	return nil
}

// awaitCarried waits for the end of the call that carries the commit, whatever else happens.
func (t *Txn) awaitCarried(c *call) {
	for !c.over {
		if _, progress, err := c.pump(-1); err != nil {
			c.run.err = cmp.Or(c.run.err, err)
			c.run.discardAll()
		} else if !progress {
			if t.interrupted() != nil {
				c.cancel()
			}
			<-t.wake
		}
	}
}

// recall stops a carried commit if it still can be stopped, and fails with 08007 if not.
func (t *Txn) recall(c *call) error {
	if !c.over {
		c.run.discardAll()
		c.cancel()
		t.awaitCarried(c)
	}
	if c.aborted {
		return nil
	}
	return cmp.Or(c.err, error(shards.UnknownOutcome(t.id.ID, "the commit could no longer be stopped")))
}
