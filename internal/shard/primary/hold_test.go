package primary

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

func TestAHoldLapsesOnlyForACommitThatItKeepsWaiting(t *testing.T) {
	shard := &term{ledger: commit.NewLedger(timestamp.Timestamp{Tick: 1}, &snapshot.Mark{}, 0), committing: map[*commit.Entry]*branch{}}
	holder := &branch{t: shard}
	holder.closeGate(&shardwire.Request{Statements: []shardwire.Statement{{Keys: shardwire.Keys{Hashes: []uint64{1}}}}})
	decide := func(key uint64) time.Time {
		entry, err := shard.ledger.Decide(commit.Work{Keys: shardwire.Keys{Hashes: []uint64{key}}})
		if err != nil {
			t.Fatal(err)
		}
		writer := &branch{t: shard}
		writer.enter(entry)
		return writer.entered
	}
	lapsed := func(now time.Time) bool {
		holder.limitHold(now)
		return holder.hold.state == holdLapsed
	}
	if lapsed(decide(2).Add(time.Hour)) {
		t.Fatal("it lapsed for a commit on another key")
	}
	since := decide(1)
	if lapsed(since.Add(holdLimit)) || !lapsed(since.Add(holdLimit+1)) {
		t.Fatal("it did not lapse at its limit")
	}
}
