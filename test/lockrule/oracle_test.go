package lockrule

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
)

// oracle judges outcomes by what a plain PostgreSQL does. Which locks conflict is learned from it too.
type oracle struct {
	*fixture
	played map[played]outcome
}

type played struct {
	scenario
	ending string
}

func newOracle(t *testing.T) *oracle {
	return &oracle{onPostgres(t, plainpg.Start(t)), map[played]outcome{}}
}

func (o *oracle) outcome(s scenario, ending string) outcome {
	key := played{s, ending}
	if _, known := o.played[key]; !known {
		o.played[key] = o.play(s, ending, noFault)
	}
	return o.played[key]
}

var (
	nothing  = &action{sql: "SELECT"}
	readGate = &action{sql: "TABLE @gate"}
)

func (o *oracle) overlap(holder, locker *action) outcome {
	return o.outcome(scenario{holder, locker, variant{readCommitted, readsOther, afterAll, inTransaction}}, "COMMIT")
}

// canHold reports whether an action succeeds by itself. Some need a key to be freed first.
func (o *oracle) canHold(a *action) bool { return o.overlap(nothing, a).locker.err == nil }

// conflicts reports whether the locker waits while the holder has its locks, or does without its own.
func (o *oracle) conflicts(holder, locker *action) bool {
	both := o.overlap(holder, locker)
	return both.waited || both.locker.transcript != o.overlap(nothing, locker).locker.transcript
}

// takesOver reports whether the locker gets a lock that the holder has had.
func (o *oracle) takesOver(s scenario) bool {
	return o.overlap(s.holder, s.locker).waited || s.order == beforeLock && o.conflicts(s.holder, s.locker)
}

// excludesReaders reports whether an action takes ACCESS EXCLUSIVE.
func (o *oracle) excludesReaders(a *action) bool { return o.overlap(readGate, a).waited }

// onlyAlters reports whether the locker's transaction is DDL alone, which removes and rewrites no rows.
func (s scenario) onlyAlters() bool {
	return s.locker.keepsRows && s.opening == locksFirst && (s.later == afterCommit || s.later == afterRollback)
}

// mayRestartHolder is for a writer that has read a table, on which another has since held ACCESS EXCLUSIVE.
func (o *oracle) mayRestartHolder(s scenario) bool {
	return s.order != beforeLock && o.excludesReaders(s.locker) && o.conflicts(s.holder, s.locker) && !s.onlyAlters()
}

// mayRestartLocker reports whether the locker may get 40001 with no fault, once it has had a result.
func (o *oracle) mayRestartLocker(s scenario) bool {
	if s.level == readCommitted { // its next statement sees the holder's commit anyway
		return s.holder.ddl && o.conflicts(s.holder, s.locker)
	}
	return o.conflicts(s.holder, s.locker) || s.opening == readsOrders || o.outcome(s, "COMMIT").locker.code == restart
}

// accepted returns the transcripts that the locker may get.
func (o *oracle) accepted(s scenario, got outcome) []transcript {
	ending := "COMMIT"
	if got.holder.err != nil {
		ending = "ROLLBACK"
	}
	with := func(level level, order order, ending string) transcript {
		other := s
		other.level, other.order = level, order
		return o.outcome(other, ending).locker.transcript
	}
	all := []transcript{with(readCommitted, s.order, ending)}
	if got.waited { // it may have been run again, or have waited only at a later statement
		all = append(all, with(readCommitted, beforeLock, ending), with(readCommitted, afterLock, ending))
	}
	if got.holder.err != nil { // it may have lost its locks before it was told
		all = append(all, with(readCommitted, beforeLock, ending))
	}
	onlyReads := s.locker.reads && s.later != inWrite
	if s.level == repeatableRead && (!o.takesOver(s) || onlyReads) { // its snapshot need not move
		all = append(all, with(repeatableRead, s.order, ending), with(repeatableRead, s.order, "ROLLBACK"))
	}
	if s.onlyAlters() && s.holder.reads && s.order == afterAll { // it need not wait
		all = append(all, with(readCommitted, s.order, "ROLLBACK"))
	}
	return all
}

// judge returns what is wrong with an outcome, or nil.
func (o *oracle) judge(s scenario, got outcome, failover bool) error {
	holder, locker := got.holder, got.locker
	switch {
	case holder.err == nil, holder.code == restart && (failover || o.mayRestartHolder(s)):
	case holder.code == lostSessionLock && failover && s.holder.release != "":
	default:
		return fmt.Errorf("the holder failed: %w", holder.err)
	}
	if locker.code == lostSessionLock && failover && s.locker.release != "" {
		return nil
	}
	if locker.code != restart {
		if accepted := o.accepted(s, got); !slices.Contains(accepted, locker.transcript) {
			return fmt.Errorf("the locker got %v, and PostgreSQL gives %v; the holder got %v", locker.transcript, slices.Compact(accepted), holder.transcript)
		}
		return nil
	}
	switch exposed := s.opening != locksFirst || locker.answers != ""; {
	case exposed && (failover || o.mayRestartLocker(s)):
		return nil
	case exposed && o.conflicts(s.holder, s.locker) && strings.Contains(locker.err.Error(), "in time"): // a wait across shards has a limit
		return nil
	}
	return fmt.Errorf("the locker was restarted after %q: %w", locker.answers, locker.err)
}
