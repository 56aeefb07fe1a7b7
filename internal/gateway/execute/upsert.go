package execute

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// meetConflicts returns where the rows of an upsert go, given the hashes of their own shard keys. AllNew says that none meets another row, stored or proposed.
func (e *execution) meetConflicts(u *physical.Upsert, rows *table, own []uint64) (met []uint64, allNew bool, err error) {
	r := e.run
	if e.onlyPlans || len(own) == 0 {
		return own, true, nil
	}
	r.keyWrites.midway = true
	defer func() { r.keyWrites.midway = false }()
	// The statement's earlier steps may have changed these keys.
	if e.exchanges != nil {
		err = e.exchanges.takeNotes(true)
	} else {
		err = r.updateEntries()
	}
	if err != nil {
		return nil, false, err
	}
	proposed := make([]globalkey.Proposed, len(own))
	for i, values := range e.watchedValues(u, rows) {
		proposed[i] = globalkey.Proposed{Owner: own[i], Values: values}
	}
	e.job.changed = true
	meeting, err := r.keyWrites.checker.Meet(proposed, u.Frees)
	if err != nil {
		return nil, false, err
	}
	r.keyWrites.meetings = append(r.keyWrites.meetings, meeting)
	met, ranges := meeting.Owners, r.env.Catalog.Ranges
	if !slices.EqualFunc(met, own, func(a, b uint64) bool { return ranges.Shard(a) == ranges.Shard(b) }) {
		if err := e.checkMayLeave(u); err != nil {
			return nil, false, err
		}
		r.keyWrites.misplaced = r.keyWrites.misplacement(u, meeting)
	}
	return met, !meeting.Stored && slices.Equal(met, own), nil
}

// watchedValues returns each row's values in the keys that ON CONFLICT watches.
func (e *execution) watchedValues(u *physical.Upsert, rows *table) [][]globalkey.Value {
	values, keys := make([][]globalkey.Value, rows.rows), e.run.env.Catalog.TableKeys()
	isNull := func(value []byte) bool { return value == nil }
	for _, a := range u.Arbiters {
		like := keys[a.Keys[0]]
		for i, row := range rows.slice(a.Column, 1+len(like.Parts)) {
			if at, err := strconv.Atoi(string(row[0])); err == nil && (like.NullsEqual || !slices.ContainsFunc(row, isNull)) {
				values[i] = append(values[i], globalkey.Value{Key: keys[a.Keys[at]], Digest: globalkey.DigestOf(row[1:])})
			}
		}
	}
	return values
}

// checkMayLeave refuses to send a proposed row to a shard that lacks the rows by which it must be judged.
func (e *execution) checkMayLeave(u *physical.Upsert) error {
	bound := u.Bound
	if bound == "" && u.Policed != "" {
		exempt := false
		err := e.askHarmless("SELECT pg_catalog.row_security_active($1::pg_catalog.text)", []argument{{value: []byte(u.Policed)}},
			func(row [][]byte) { exempt = string(row[0]) == "f" })
		if err != nil || exempt {
			return err
		}
		bound = "a policy"
	}
	if bound == "" {
		return nil
	}
	return sqlerr.Unsupported("Look for the row first, and update it.", "ON CONFLICT has met a row of another shard, where %s cannot judge the new one", bound)
}

var errChained = sqlerr.Unsupported("Insert one row at a time.", "across shards, whether a row of this INSERT conflicts cannot depend on what becomes of an earlier one")

// misplacement explains why a row that was sent to meet another would be stored on that one's shard.
func (w *keyWrites) misplacement(u *physical.Upsert, m globalkey.Meeting) error {
	switch {
	case u.Moves && !w.relocating:
		return sqlerr.Unsupported("Leave the shard key out of SET.", "ON CONFLICT DO UPDATE cannot move a row to another shard")
	case m.Chained && u.Skips, m.Repeated && u.Frees:
		return errChained
	}
	return txn.Restart("a concurrent transaction has removed the row in conflict")
}

// explainUpsert replaces a shard's error for such a row, and a duplicate that is one only because the row in conflict has left.
func (r *Run) explainUpsert(err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	switch w := r.keyWrites; {
	case !ok || w == nil:
	case w.misplaced != nil && e.Code == "P0004" && e.SchemaName == "sluice":
		return w.misplaced
	case (e.Code == "23505" || e.Code == "23P01") && slices.ContainsFunc(w.meetings, r.mayBeOutdated):
		return txn.Restart("a concurrent transaction has moved the row in conflict")
	}
	return err
}

// maxSecondLook bounds the wait of mayBeOutdated, which may be behind DDL that waits for the upsert's own transaction.
const maxSecondLook = 5 * time.Second

// mayBeOutdated looks in a transaction of its own, since the upsert's has failed.
func (r *Run) mayBeOutdated(m globalkey.Meeting) bool {
	outdated, err := m.Outdated(r.env.Catalog, func(parts []txn.Statement) ([][]byte, error) {
		ctx, cancel := context.WithTimeout(r.env.Context, maxSecondLook)
		defer cancel()
		look := survey.Begin(ctx, r.env.nesting.Manager(), r.env.Catalog.Shards)
		defer look.Close()
		return (&Env{txn: onShards{look.Txn}}).exchange(txn.Batch{Statements: parts})
	})
	return outdated || err != nil
}

// slice returns the rows of n columns.
func (t *table) slice(from, n int) [][][]byte {
	rows := make([][][]byte, t.rows)
	for column := from; column < from+n; column++ {
		rest := t.column(column).elements()
		for i := range rows {
			var value []byte
			value, rest, _ = pgwire.CutValue(rest)
			rows[i] = append(rows[i], value)
		}
	}
	return rows
}
