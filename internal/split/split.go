// Package split holds the steps by which one shard becomes two, as changes of the new shard's record. It does no I/O.
//
// The new shard, the child, begins as a physical copy of its parent:
//
//  1. Begin makes its record. Its members copy the parent's primary, and follow its log.
//  2. The command opens a transaction on all old shards that changes the ranges, with the parent as its home.
//     The parent is sealed for it: nothing else writes there until that transaction ends.
//  3. Once the members have replayed all of the parent's log, Fork lets them elect a primary.
//  4. When that serves, the transaction commits. That is the split, and the only decision.
//  5. The parent's primary Settles the record by what its own data says.
//  6. Each half deletes the other's rows, its strays. Until then statements that could meet one
//     are rewritten to skip them, or else wait.
//
// No gateway knows of the child before step 4, so until then any failure costs only the copies.
// Each change is a compare-and-swap from a record that was read before the facts that it rests on.
package split

import (
	"errors"
	"fmt"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/wal"
)

// The reasons why a record cannot take a step.
var (
	ErrUndecided = errors.New("the split's commit is under way")
	ErrCommitted = errors.New("the split has committed")
	ErrNone      = errors.New("no split is under way")
)

// Begin gives a record that no shard uses to a child of parent.
func Begin(record topology.Shard, parent int) (topology.Shard, error) {
	if stage := record.Origin.Stage; stage != "" && stage != topology.Abandoned {
		return record, fmt.Errorf("shard %d is being split: finish that with `sluice split %[1]d`, or end it with `sluice split %[1]d --abandon`", record.Origin.Parent)
	}
	record = restart(record, topology.Copying)
	record.Origin.Parent, record.Members = parent, nil
	return record, nil
}

// Fork follows the replay, by all members, of a sealed parent's log up to at. The record must be Copying.
func Fork(record topology.Shard, at wal.Position) topology.Shard {
	record.Origin.Stage, record.Candidate, record.Primary = topology.Forked, "", ""
	// The child's terms are its timelines, and no member without the parent's may found it.
	record.Term, record.Served = max(record.Term, at.Timeline), at.Timeline
	return record
}

// Settle ends the Forked stage. Whether the split has committed must have been seen after the record was read, on an unsealed parent.
func Settle(record topology.Shard, committed bool) topology.Shard {
	if !committed {
		// The parent has gone on without the child.
		return restart(record, topology.Copying)
	}
	record.Origin.Stage = topology.Done
	return record
}

// Abandon gives a split up, unless it has or may have committed.
func Abandon(record topology.Shard) (topology.Shard, error) {
	switch record.Origin.Stage {
	case topology.Copying:
		return restart(record, topology.Abandoned), nil
	case topology.Forked:
		return record, ErrUndecided
	case topology.Done:
		return record, ErrCommitted
	}
	return record, ErrNone
}

// restart voids the members' copies. The term stays, so that no timeline is used twice.
func restart(record topology.Shard, stage topology.Stage) topology.Shard {
	record.Origin.Stage = stage
	record.Origin.Attempt++
	record.Candidate, record.Primary, record.Served = "", "", 0
	return record
}

// Discards reports whether a member must delete its data. Held is the attempt that its directory
// belongs to, or zero if that is not known. The origin must be current.
func Discards(origin topology.Origin, held uint64) bool {
	if held == 0 {
		return origin.Stage == topology.Copying
	}
	return held < origin.Attempt
}
