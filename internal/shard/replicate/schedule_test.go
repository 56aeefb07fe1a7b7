package replicate

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

// world runs a schedule against two standbys, members 1 and 2, that answer after their own delays.
type world struct {
	schedule
	now, due time.Duration
	delay    [members]time.Duration
	// disk is what each standby really has, and sends counts the messages to it.
	disk    [members]wal.LSN
	sends   [members]int
	answers []answer
}

type answer struct {
	at     time.Duration
	member int
	upTo   wal.LSN
}

func newWorld(first, second time.Duration) *world {
	w := &world{now: time.Second, delay: [members]time.Duration{1: first, 2: second}}
	w.gate = new(floor.Floor).Open(wal.History{Timeline: 1})
	w.attach(1, 0)
	w.attach(2, 0)
	w.step()
	return w
}

func (w *world) step() {
	fed, due := w.feed(w.now)
	w.due = due
	for i, yes := range fed {
		if yes {
			w.sends[i]++
			w.answers = append(w.answers, answer{w.now + w.delay[i], i, w.standbys[i].offered})
		}
	}
	slices.SortStableFunc(w.answers, func(a, b answer) int { return int(a.at - b.at) })
}

// commit adds to the log, and waits for it if wanted.
func (w *world) commit(size wal.LSN, wanted bool) {
	w.noteFlushed(w.flushed + size)
	if wanted {
		w.wanted = w.flushed
	}
	w.step()
}

// pass calls the schedule only as a Stream would: at answers, and when it asked to be called.
func (w *world) pass(d time.Duration) {
	for end := w.now + d; ; w.step() {
		if len(w.answers) > 0 && w.answers[0].at <= min(w.due, end) {
			a := w.answers[0]
			w.now, w.answers = a.at, w.answers[1:]
			w.disk[a.member] = max(w.disk[a.member], a.upTo)
			w.acknowledge(w.now, a.member, Progress{Flushed: a.upTo})
		} else if w.now = min(w.due, end); w.due > end {
			return
		}
	}
}

func (w *world) cut(member int) {
	w.detach(member)
	w.answers = slices.DeleteFunc(w.answers, func(a answer) bool { return a.member == member })
	w.step()
}

func TestDurableIsOnASecondDiskAndComesInTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// A silent standby costs a commit 10 ms, and up to 40 only where trips take over a third of that.
		limits := rapid.SampledFrom([][2]time.Duration{{3, 10}, {30, 40}}).Draw(t, "limits")
		slowest, silence := limits[0]*time.Millisecond, limits[1]*time.Millisecond
		delays := rapid.Map(rapid.Int64Range(1, int64(slowest)), func(n int64) time.Duration { return time.Duration(n) })
		w := newWorld(delays.Draw(t, "first"), delays.Draw(t, "second"))
		member := rapid.IntRange(1, 2)
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				w.commit(wal.LSN(rapid.IntRange(1, 2*lazyBytes).Draw(t, "size")), rapid.Bool().Draw(t, "wanted"))
			},
			"pass": func(t *rapid.T) { w.pass(delays.Draw(t, "time")) },
			"cut":  func(t *rapid.T) { w.cut(member.Draw(t, "member")) },
			"connect": func(t *rapid.T) {
				i := member.Draw(t, "member")
				w.cut(i)
				w.attach(i, w.disk[i]/2)
				// Until it is sent something, no claim of a new connection counts.
				w.acknowledge(w.now, i, Progress{Flushed: w.flushed + 1})
				w.step()
			},
			"wait": func(t *rapid.T) {
				w.pass(2*slowest + silence)
				if (w.standbys[1].attached || w.standbys[2].attached) && w.durable < w.wanted {
					t.Fatalf("%v is wanted, and only %v durable", w.wanted, w.durable)
				}
			},
			"rest": func(t *rapid.T) {
				w.pass(lazyTime + slowest)
				for i, k := range w.standbys {
					if k.attached && w.disk[i] < w.flushed {
						t.Fatalf("member %d has %v of %v", i, w.disk[i], w.flushed)
					}
				}
			},
			"": func(t *rapid.T) {
				if w.durable > min(w.flushed, slices.Max(w.disk[:])) {
					t.Fatalf("%v is durable, but the disks have %v and %v", w.durable, w.flushed, w.disk)
				}
			},
		})
	})
}

func (w *world) load(commits int) {
	for range commits {
		w.commit(100, true)
		w.pass(time.Millisecond)
	}
}

func TestOnlyTheQuickerStandbyGetsEveryCommit(t *testing.T) {
	w := newWorld(5*time.Millisecond, time.Millisecond/2)
	w.load(1000)
	if w.sends[1] > 10 || w.sends[2] != 1000 {
		t.Errorf("sends: %v", w.sends)
	}
	// The eager one becomes slow, though never late.
	w.delay[1], w.delay[2], w.sends = time.Millisecond/2, 8*time.Millisecond, [members]int{}
	w.load(1000)
	if w.sends[1] < 800 || w.sends[2] > 200 {
		t.Errorf("sends after the change: %v", w.sends)
	}
}

func TestASilentStandbyDelaysACommitOnlyByPatience(t *testing.T) {
	w := newWorld(time.Millisecond/2, time.Millisecond)
	w.load(20)
	w.delay[1] = time.Hour
	w.commit(100, true)
	w.pass(patience + time.Millisecond)
	if w.durable != w.flushed {
		t.Errorf("%v of %v is durable", w.durable, w.flushed)
	}
}

func TestEquallySlowStandbysDoNotBothGetEveryCommit(t *testing.T) {
	w := newWorld(patience*3/2, patience*3/2)
	commit := func() {
		w.commit(100, true)
		w.pass(2 * patience)
	}
	for range 100 {
		commit()
	}
	if both := min(w.sends[1], w.sends[2]); both > 25 {
		t.Errorf("sends: %v", w.sends)
	}
	w.delay[w.eager] = time.Hour
	w.commit(100, true)
	if w.pass(mostPatience + 2*patience); w.durable != w.flushed {
		t.Errorf("%v of %v is durable", w.durable, w.flushed)
	}
}

func TestWatchFindsOnlyStandbysThatOweProgress(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(pulse wal.LSN) standby
		want string
	}{
		"idle":        {func(wal.LSN) standby { return standby{attached: true, offered: 9, Progress: Progress{9, 9}} }, ""},
		"slow":        {func(n wal.LSN) standby { return standby{attached: true, offered: 999, Progress: Progress{n, n / 2}} }, ""},
		"gone":        {func(wal.LSN) standby { return standby{} }, "it has stopped receiving WAL"},
		"deaf":        {func(n wal.LSN) standby { return standby{attached: true, offered: n} }, "it has stopped receiving WAL"},
		"hung replay": {func(n wal.LSN) standby { return standby{attached: true, offered: n, Progress: Progress{n, 0}} }, "it has stopped replaying WAL"},
	} {
		var w watch
		for pulse := range wal.LSN(2 * stuckPulses) {
			w.examine(c.at(pulse))
		}
		if got := w.trouble(); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
