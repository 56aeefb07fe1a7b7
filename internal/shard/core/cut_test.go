package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/timestamp"
)

func (r *rig) expectCut(at timestamp.Timestamp, want CutState) {
	r.Helper()
	if got := r.core.Cut(at, r.now); got != want {
		r.Fatalf("the cut is in state %d, want %d", got, want)
	}
}

func TestACutHoldsLaterCommitsUntilItEndsOrLapses(t *testing.T) {
	for name, end := range map[string]func(*rig, timestamp.Timestamp){
		"ends":      func(r *rig, at timestamp.Timestamp) { r.step(Event{Kind: CutEnded, At: at}) },
		"withdrawn": func(r *rig, _ timestamp.Timestamp) { r.step(Event{Kind: CutAnnounced}) },
		"lapses":    func(r *rig, _ timestamp.Timestamp) { r.pass(CutPatience) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8)
			at := r.fresh()
			r.step(Event{Kind: CutAnnounced, At: at})
			c := r.client().send(committing, update(1)).run()
			r.pass(CutPatience / 2)
			c.expectWaiting()
			if r.lsn != 0 {
				t.Fatal("a commit was written before the cut")
			}
			end(r, at)
			c.run().expect(0)
			r.step(Event{Kind: CutPassed, At: at})
			r.expectCut(at, NoCut)
			r.step(Event{Kind: CutAnnounced, At: at})
			r.expectCut(at, NoCut)
		})
	}
}

func TestACutWaitsForEarlierCommitsOnASlowDisk(t *testing.T) {
	r := newRig(t, 8)
	at := timestamp.Timestamp{Tick: 100}
	r.step(Event{Kind: CutAnnounced, At: at})
	c := r.client().send(committing, update(1))
	for c.Job.End != Commit {
		c.finishJob()
	}
	r.step(Event{Kind: CutPassed, At: at})
	r.pass(2 * CutPatience)
	r.expectCut(at, CutPending)
	c.run().expect(0)
	r.expectCut(at, CutReady)
}
