package core

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestIdleWritersLeaveABackendToWholeTransactions(t *testing.T) {
	r := newRig(t, 32)
	for key := range uint64(28) {
		r.client().send(shardwire.Request{}, update(key+1)).run()
	}
	whole := shardwire.Request{Flags: shardwire.Starting, Then: shardwire.Commit}
	first := r.client().send(whole, update(100))
	second := r.client().send(whole, update(101))
	third := r.client().send(shardwire.Request{Flags: shardwire.Starting}, update(102))
	if !first.running || second.running {
		t.Fatalf("the first runs: %v, and the second: %v", first.running, second.running)
	}
	r.pass(time.Second)
	first.run().expect(shardwire.None)
	if done := second.run().expect(shardwire.None); done.Queued != 0 {
		t.Errorf("a queue of %v was reported, which no narrower window would shorten", done.Queued)
	}
	third.expectWaiting()
}

func TestWorkBegunReportsTheQueueOfNewWriters(t *testing.T) {
	r := newRig(t, 16)
	starting := shardwire.Request{Flags: shardwire.Starting}
	var writers []*client
	for key := range uint64(15) {
		writers = append(writers, r.client().send(starting, update(key+1)))
	}
	r.pass(40 * time.Millisecond)
	writers[0].run().event(HungUp)
	writers[0].run()
	if done := r.client().send(shardwire.Request{}, update(100)).run().expect(shardwire.None); done.Queued != 40*time.Millisecond {
		t.Errorf("a queue of %v was reported", done.Queued)
	}
}
