package replicate

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/wal"
)

const megabyte = 1 << 20

// bulk is a writer that obeys a brake, and two standbys that each take so many bytes a second.
type bulk struct {
	schedule
	brake
	now   time.Duration
	speed wal.LSN
	// others is what short transactions write in a second. They are never held.
	others wal.LSN
	added  wal.LSN
	rates  [members]wal.LSN
	// late says that the node does not get to hold the writer.
	late bool
}

func newBulk(speed, first, second wal.LSN) *bulk {
	b := &bulk{speed: speed, rates: [members]wal.LSN{1: first, 2: second}}
	b.flushed, b.durable = 1<<40, 1<<40
	for i := 1; i < members; i++ {
		b.schedule.standbys[i] = standby{attached: true, Progress: Progress{b.flushed, b.flushed}}
	}
	return b
}

func during(d time.Duration, rate wal.LSN) wal.LSN { return wal.LSN(d.Seconds() * float64(rate)) }

// run returns how much was written, and the most that was not durable.
func (b *bulk) run(d time.Duration) (written, backlog wal.LSN) {
	const moment = 500 * time.Microsecond
	for end := b.now + d; b.now < end; {
		running, hold := lookTime, holdFor(b.flushed, b.limit(b.now, &b.schedule, b.flushed, b.added))
		if b.late {
			hold = 0
		} else if hold > 0 {
			running = moment
		}
		if b.added = during(running, b.speed) + during(running+hold, b.others); b.speed == 0 || hold > 0 && b.isInDebt() {
			b.added = 0
		}
		b.now += running + hold
		for i, rate := range b.rates {
			k := &b.schedule.standbys[i]
			k.Flushed = min(k.Flushed+during(running+hold, rate), b.flushed)
			k.Replayed, b.durable = k.Flushed, max(b.durable, k.Flushed)
		}
		b.flushed += during(running, b.speed) + during(running+hold, b.others)
		written, backlog = written+during(running, b.speed), max(backlog, b.flushed-b.durable)
	}
	return written, backlog
}

func (b *bulk) lag(member int) wal.LSN { return b.flushed - b.schedule.standbys[member].Replayed }

func TestBulkWriterGoesAtThePaceOfTheSlowest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate := rapid.Map(rapid.IntRange(5, 500), func(n int) wal.LSN { return wal.LSN(n) * megabyte })
		speed, first, second := rate.Draw(t, "writer"), rate.Draw(t, "first"), rate.Draw(t, "second")
		b := newBulk(speed, first, second)
		written, backlog := b.run(time.Minute)
		if possible := during(time.Minute, min(speed, first, second)); written < possible*9/10 {
			t.Errorf("it wrote %d of %d", written, possible)
		}
		if backlog > 16*megabyte+during(100*time.Millisecond, max(first, second)) {
			t.Errorf("a commit waited behind %d bytes", backlog)
		}
		if lag := max(b.lag(1), b.lag(2)); lag > replayLag+20*megabyte {
			t.Errorf("a standby is %d bytes behind", lag)
		}
	})
}

func TestStalledStandbyHoldsNobodyBackAndThenGains(t *testing.T) {
	b := newBulk(200*megabyte, 400*megabyte, 100*megabyte)
	b.run(5 * time.Second)
	b.rates[2] = 0
	if written, _ := b.run(10 * time.Second); written < during(8*time.Second, b.speed) {
		t.Errorf("beside a stalled standby it wrote %d MB", written/megabyte)
	}
	b.rates[2] = 100 * megabyte
	if written, _ := b.run(10 * time.Second); written < 450*megabyte {
		t.Errorf("beside one that catches up it wrote %d MB", written/megabyte)
	}
	if b.run(time.Minute); b.lag(2) > replayLag+20*megabyte {
		t.Errorf("that is still %d MB behind", b.lag(2)/megabyte)
	}
}

func TestStandbyThatShortTransactionsOutrunStarvesNoWriter(t *testing.T) {
	b := newBulk(0, 400*megabyte, 2*megabyte)
	b.others = 5 * megabyte
	b.run(30 * time.Second)
	b.speed = 50 * megabyte
	if written, _ := b.run(time.Second); written < 45*megabyte {
		t.Errorf("it wrote %d MB", written/megabyte)
	}
}

func TestStandbyThatBarelyKeepsUpLeavesWritersAShare(t *testing.T) {
	const rate = 10 * megabyte
	b := newBulk(0, 400*megabyte, rate)
	b.others = rate + rate/10
	b.run(80 * time.Second)
	b.others, b.speed = rate-rate/50, 50*megabyte
	if written, _ := b.run(200 * time.Millisecond); written < during(190*time.Millisecond, b.speed) {
		t.Errorf("a short write got only %d kB done", written>>10)
	}
	b.run(10 * time.Second)
	if written, _ := b.run(10 * time.Second); written < 3*rate || written > 7*rate {
		t.Errorf("a long one wrote %d MB in ten seconds, and not about half of what the standby replayed", written/megabyte)
	}
}

func TestLagIsTheAgeOfTheOldestWALThatIsNotReplayed(t *testing.T) {
	var b backlog
	for second := range wal.LSN(10) {
		b.note(time.Duration(second)*time.Second, 100*second, 250)
	}
	if age := b.age(10 * time.Second); age != 7*time.Second {
		t.Errorf("behind: %v", age)
	}
	if b.note(10*time.Second, 900, 900); b.age(time.Hour) != 0 {
		t.Errorf("caught up: %v", b.age(time.Hour))
	}
}

func TestWriterThatALateNodeLetGoIsHeldAgain(t *testing.T) {
	b := newBulk(100*megabyte, 400*megabyte, 20*megabyte)
	b.run(5 * time.Second)
	b.late = true
	b.run(5 * time.Second)
	b.late = false
	if b.run(2 * time.Minute); b.lag(2) > replayLag+20*megabyte {
		t.Errorf("the standby is %d MB behind", b.lag(2)/megabyte)
	}
}
