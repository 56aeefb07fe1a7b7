package pool

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PostgreSQL plans a statement that is not prepared for its own values. Sluice prepares it all the same, so that a kept
// plan can serve, which is far cheaper for a quick statement and can be ruinous for another. So kept plans
// serve only statements that stay quick: a slow run has the next ones planned afresh, the more the slower it was.
// See journal/profiles.md.
const (
	// A pipeline is slow if it takes more processor time than slowRun, and quickRun for each statement.
	slowRun  = 2 * time.Millisecond
	quickRun = 200 * time.Microsecond
	// replanPer is the slow time that buys one fresh plan, of at most maxReplans.
	replanPer  = 20 * time.Microsecond
	maxReplans = 100_000
	// A look-up by a unique key has one plan for all values, which only goes bad as its table grows. One in pointedSample is timed.
	pointedSample = 16
	// maxCostly bounds the statements remembered. Longer texts than maxCostlyText are always planned afresh.
	maxCostly     = 4096
	maxCostlyText = 16 << 10
)

// costly has the number of runs for which each statement is still to be planned afresh.
type costly struct {
	mu      sync.Mutex
	replans map[string]*int
}

// spend reports whether this run of sql is to be planned afresh.
func (c *costly) spend(sql string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	left := c.replans[sql]
	if left == nil {
		return len(sql) > maxCostlyText
	}
	if *left--; *left <= 0 {
		delete(c.replans, sql)
	}
	return true
}

func (c *costly) earn(sql string, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replans == nil || len(c.replans) >= maxCostly {
		c.replans = map[string]*int{}
	}
	left := c.replans[sql]
	if left == nil {
		left = new(int)
		c.replans[strings.Clone(sql)] = left
	}
	*left = min(*left+int(took/replanPer), maxReplans)
}

// literals are the unprepared statements in the pipeline under way.
type literals struct {
	sql []string
	// bound counts all the users' statements in the pipeline.
	bound int
	began time.Time
	used  time.Duration // the backend's processor time then
}

// QueueUnprepared is QueueBind for a statement that the client has not prepared. Pointed says that it names one row by a unique key.
func (b *Backend) QueueUnprepared(sql string, types []uint32, bind []byte, schema uint64, pointed bool) {
	if schema != 0 && b.server.costly.spend(sql) {
		schema = 0
	}
	prepared := b.statements.count
	b.QueueBind(sql, types, bind, schema)
	if b.statements.count != prepared || len(sql) > maxCostlyText {
		return // a first run is slow for reading the catalogs
	}
	if pointed && rand.IntN(pointedSample) != 0 {
		return
	}
	l := &b.literals
	if len(l.sql) == 0 {
		l.began, l.used = time.Now(), b.processorTime()
	}
	l.sql = append(l.sql, sql)
}

// judgeLiterals follows each pipeline.
func (b *Backend) judgeLiterals() {
	l := &b.literals
	limit := slowRun + quickRun*time.Duration(l.bound)
	// Time on the clock is no measure, since waits for locks and for a processor are not the plan's fault.
	if len(l.sql) > 0 && time.Since(l.began) > limit {
		if took := b.processorTime() - l.used; took > limit {
			for _, sql := range l.sql {
				b.server.costly.earn(sql, took/time.Duration(len(l.sql)))
			}
		}
	}
	clear(l.sql)
	l.sql, l.bound = l.sql[:0], 0
}

// processorTime returns zero once the process is gone.
func (b *Backend) processorTime() time.Duration {
	clock := ^int32(b.pid)<<3 | 2 // what clock_getcpuclockid computes
	var t unix.Timespec
	// An ordinary system call would wake Go's monitor thread for each pipeline.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
