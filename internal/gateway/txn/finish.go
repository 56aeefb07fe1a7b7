package txn

import (
	"cmp"
	"errors"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// DecideOn makes a shard the home of the commit that follows, for a branch that PostgreSQL cannot prepare.
func (t *Txn) DecideOn(shard int) {
	t.mu.Lock()
	defer t.unlock()
	t.core.DecideOn(shard)
}

// AskBack has each branch with an xid read a setting once its part of the commit has ended the local values.
func (t *Txn) AskBack(name string) {
	if !strings.Contains("\x00"+t.options.ReadBack, "\x00"+name+"\x00") {
		t.options.ReadBack += name + "\x00"
	}
}

// ReadBack returns a shard's answer to AskBack, after Commit. It may have been lost.
func (t *Txn) ReadBack(shard int, name string) (string, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.ReadBack(shard).Lookup(name)
}

// Commit ends the transaction. After an error, call Retry or Rollback.
func (t *Txn) Commit() error {
	if err := t.commit(); err != nil {
		if !IsRestart(err) {
			t.place.Leave()
		}
		if err = cmp.Or(t.abort(err), err); !t.holds(t.core.Committed) {
			return err
		}
	}
	t.place.Leave()
	t.endTenure()
	t.endPass()
	t.noteHabit(true)
	t.reuse.giveBack()
	return nil
}

func (t *Txn) commit() error {
	for len(t.active) > 0 {
		if err := t.active[0].Close(); err != nil {
			return err
		}
	}
	if err := t.announce(nil); err != nil {
		return err
	}
	if err := t.payIf(t.core.MustPay, t.core.PayAhead); err != nil {
		return err
	}
	recorder, unlinked := 0, false
	err := t.start(func() {
		recorder, unlinked = t.core.Recorder()
		unlinked = unlinked && t.manager.config.Shards.Linked(recorder, shards.Short) == nil
		if !unlinked {
			t.core.Commit()
		}
	})
	if err == nil && unlinked {
		err = t.connect(shards.Short, []int{recorder})
		if err == nil {
			err = t.start(t.core.Commit)
		}
	}
	if err != nil {
		return err
	}
	return t.result()
}

// Rollback ends the transaction, and does nothing if it has ended. It fails, with 08007,
// only if a Batch that said Commit has or may have committed, and no error has said so yet.
func (t *Txn) Rollback() error {
	t.place.Leave()
	if t.core.Doomed() {
		return nil
	}
	return t.abort(attempt.ErrEnded)
}

// fail marks the transaction as failed and returns the error to report. As in PostgreSQL,
// its locks go at once unless a savepoint may bring it back.
func (t *Txn) fail(cause error) error {
	t.endTenure()
	t.noteDisorder(cause)
	if !IsRestart(cause) {
		t.place.Leave() // a retry keeps its place
	}
	if _, refused := errors.AsType[*attempt.Refusal](cause); refused && !t.core.Doomed() {
		t.manager.refused.Add(1)
	}
	t.mu.Lock()
	rescuable := t.core.Fail(cause)
	t.unlock()
	if rescuable {
		return cause
	}
	return cmp.Or(t.abort(cause), cause)
}

// abort rolls the attempt back on all shards, and fails if it has or may have committed.
func (t *Txn) abort(cause error) error {
	t.endTenure()
	for _, r := range t.active {
		r.discardAll()
	}
	t.mu.Lock()
	t.core.Abort(cause)
	t.unlock()
	t.awaitEnd()
	t.endPass()
	t.noteHabit(false)
	doubt := t.core.Doubt()
	for len(t.active) > 0 {
		t.active[0].stop(cmp.Or(doubt, cause))
	}
	return doubt
}
