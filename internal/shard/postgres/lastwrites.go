package postgres

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// A page that is ahead of the WAL was written after the last commit that the WAL still has, whose record has its time. So
// a former primary need only read the files that had changed after that when it stopped. That takes a clock that nobody has
// set, and change times that no reboot has lost. See journal/rejoining.md.

const (
	// clockMark has a primary's clockNote.
	clockMark = dataDir + "/sluice_clock"
	// Files get their times from a clock that ticks every fileTick at least.
	fileTick = 10 * time.Millisecond
	// clockStep is the least change that counts as a setting of the clock.
	clockStep = 5 * time.Millisecond
	// commitSlack allows for both.
	commitSlack = 3*fileTick + 2*clockStep
)

// clockNote says that the wall clock has not been set since the WAL reached From.
type clockNote struct {
	Boot string
	// Booted is that clock's time at the boot, and Noted at the note's writing.
	Booted, Noted time.Time
	From          wal.Position
}

// readClock gives no Boot if it cannot tell.
func readClock(from wal.Position) clockNote {
	var up unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return clockNote{}
	}
	now := time.Now().Round(0)
	return clockNote{Boot: bootID(), Booted: now.Add(-time.Duration(up.Nano())), Noted: now, From: from}
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
})

func (n clockNote) hasSameClock(other clockNote) bool {
	return n.Boot != "" && n.Boot == other.Boot && n.Booted.Sub(other.Booted).Abs() < clockStep
}

// keepClockMark takes a primary's position at each pulse, and returns the note that is on the disk.
func (s *soundness) keepClockMark(p *process, noted clockNote, at wal.Position) clockNote {
	now := readClock(at)
	if now.hasSameClock(noted) && noted.From.Timeline == at.Timeline || s.saveSealed(p, clockMark, now) != nil {
		return noted
	}
	return now
}

// lastWrites is when a former primary's files had last changed, before its recovery wrote any.
type lastWrites struct {
	changed map[string]time.Time
	// Commits from here on have their times by the same clock.
	from wal.Position
}

// findLastWrites takes a stopped server whose files have been measured. Its result is zero if their times prove nothing.
func (s *soundness) findLastWrites() lastWrites {
	var noted clockNote
	text, _ := s.root.ReadFile(clockMark)
	if !damage.Unseal(text, &noted) || !noted.hasSameClock(readClock(wal.Position{})) {
		return lastWrites{}
	}
	// A file server has a clock of its own, and some file systems keep only seconds.
	if mark, err := s.root.Stat(clockMark); err != nil || mark.ModTime().Nanosecond() == 0 || mark.ModTime().Before(noted.Noted.Add(-fileTick)) {
		return lastWrites{}
	}
	return lastWrites{s.search.extents.ChangeTimes(), noted.From}
}

// spared returns a test for the files that were not written after the last commit of a log that ends at a position.
func (s *soundness) spared(w lastWrites, end wal.Position) func(name string) bool {
	var committed time.Time
	if w.from.System == end.System && w.from.Timeline == end.Timeline {
		committed = s.lastCommit(w.from.LSN, end)
	}
	return func(name string) bool {
		changed, known := w.changed[name]
		return known && !committed.IsZero() && changed.Before(committed.Add(-commitSlack))
	}
}

// lastCommit returns the time of the last one between two positions, or zero. It looks near the end first.
func (s *soundness) lastCommit(from wal.LSN, end wal.Position) (committed time.Time) {
	redo, err := s.redo()
	for _, start := range []wal.LSN{s.recordBefore(end, end.LSN), redo} {
		if err == nil && committed.IsZero() {
			_ = s.scanWAL(end, start, func(r *wal.Record) { // an earlier commit only spares fewer files
				if at, ok := r.CommitTime(); ok && r.Start >= from {
					committed = at
				}
			})
		}
	}
	return committed
}
