package election

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
)

// The writes that the cut-off member lacks are then only on the damaged disk.
func TestOldDiskBesideADamagedOneStopsTheShard(t *testing.T) {
	searchCalm(t, func(w *world) {
		old := w.primary()
		damaged, cutOff := w.current[(old.id.Index+1)%MaxMembers], w.current[(old.id.Index+2)%MaxMembers]
		cutOff.side = 1
		w.run(time.Second)
		backup := disk{log: old.disk.log}
		old.write()
		w.run(time.Second)
		served := w.record.Served
		w.kill(old)
		w.kill(damaged)
		*old.disk, damaged.disk.damaged = backup, true
		w.restartDead()
		w.reconnect()
		if w.run(20 * time.Second); w.record.Served != served {
			w.fail("a member that lacks writes serves")
		}
	})
}

// The member with the old disk has rebooted, and so does not know. The damaged one's disk may be old too.
func TestVerdictOfDamageHidesNoOldDisk(t *testing.T) {
	searchCalm(t, func(w *world) {
		old := w.primary()
		damaged, cutOff := w.standbys()
		if w.chance(0.5) {
			old, damaged = damaged, old
		}
		cutOff.side = 1
		w.run(time.Second)
		backup := disk{log: old.disk.log}
		w.primary().write()
		w.run(time.Second)
		served := w.record.Served
		w.kill(old)
		w.kill(damaged)
		if w.chance(0.5) {
			*damaged.disk = backup
		}
		*old.disk, *old.memory, damaged.disk.damaged = backup, floor.Record{}, true
		w.restartDead()
		w.reconnect()
		if w.run(20 * time.Second); w.record.Served != served {
			w.fail("a member that lacks writes serves")
		}
	})
}
