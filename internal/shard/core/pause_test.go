package core

import (
	"testing"
	"time"
)

func TestAPauseHoldsCommitsUntilItEndsOrLapses(t *testing.T) {
	const limit = 200 * time.Millisecond
	for name, end := range map[string]func(*rig){
		"ends":   func(r *rig) { r.step(Event{Kind: Paused}) },
		"lapses": func(r *rig) { r.pass(limit) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8)
			r.step(Event{Kind: Paused, Until: r.now + limit})
			c := r.client().send(committing, update(1)).run()
			r.pass(limit / 2)
			c.expectWaiting()
			if r.lsn != 0 {
				t.Fatal("a commit was written during the pause")
			}
			end(r)
			c.run().expect(0)
		})
	}
}
