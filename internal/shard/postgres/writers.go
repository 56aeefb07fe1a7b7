package postgres

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// SQL can neither slow a running statement nor say which one writes the WAL. So a bulk writer is a vacuum, or a transaction
// that has written, which has used bulkTime of a processor while the log grew fast. It is held by a signal. It may have
// one of PostgreSQL's short locks then, so a hold is brief, and the next comes only once it has run again.
const bulkTime = 5 * time.Millisecond

// runningTime is more than a writer gets between two holds, unless the node wakes late.
const runningTime = 2 * time.Millisecond

var heldSeconds = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_member_paced_seconds_total", Help: "The time for which bulk writers have waited for the standbys."})

// writer is one transaction of one process.
type writer struct {
	pid int
	xid string
}

// writers has the processor time that each had used when it was first and last seen.
type writers map[writer]struct{ first, last time.Duration }

const listWriters = `SELECT pg_current_wal_insert_lsn(), string_agg(pid || ':' || xid, ' ') FROM (
	SELECT pid, backend_xid::text FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL
	UNION ALL SELECT pid, 'vacuum' FROM pg_stat_get_progress_info('VACUUM')) writers (pid, xid)`

func parseWriter(field string) writer {
	pid, xid, _ := strings.Cut(field, ":")
	number, _ := strconv.Atoi(pid)
	return writer{number, xid}
}

// FindWriters implements replicate.Primary.
func (l *termLog) FindWriters(ctx context.Context) (end wal.LSN, did replicate.Writers, err error) {
	row, err := l.looker.query(ctx, l.term, listWriters)
	if err != nil {
		return 0, did, err
	}
	before, found := l.lastWriters(), writers{}
	for field := range strings.FieldsSeq(row[1]) {
		w := parseWriter(field)
		now, err := processorTime(w.pid)
		used, known := before[w]
		switch isBulk := now >= used.first+bulkTime; {
		case err != nil:
			continue
		case !known:
			used.first = now
		case isBulk && now >= used.last+runningTime:
			did = replicate.WritersRunning
		case isBulk:
			did = max(did, replicate.WritersWaiting)
		}
		used.last = now
		found[w] = used
	}
	l.writers.Store(&found)
	end, err = wal.ParseLSN(row[0])
	return end, did, err
}

func (l *termLog) lastWriters() writers { return *cmp.Or(l.writers.Load(), new(writers)) }

// HoldWriters implements replicate.Primary.
func (l *termLog) HoldWriters(ctx context.Context, d time.Duration) bool {
	held := map[*os.Process]time.Duration{}
	for w, used := range l.lastWriters() {
		if now, err := processorTime(w.pid); err != nil || now < used.first+bulkTime {
			continue
		}
		if process, err := os.FindProcess(w.pid); err == nil {
			_ = process.Signal(syscall.SIGSTOP) // signals fail only if it has ended
			held[process] = 0
		}
	}
	if len(held) == 0 {
		return false
	}
	alarm.Sleep(ctx, d)
	heldSeconds.Add(d.Seconds())
	for process := range held {
		held[process], _ = processorTime(process.Pid)
		_ = process.Signal(syscall.SIGCONT)
	}
	awaitTurns(ctx, held)
	for process := range held {
		_ = process.Release()
	}
	return true
}

// awaitTurns waits until each process has used more than it had, or waits for something other than a processor.
func awaitTurns(ctx context.Context, had map[*os.Process]time.Duration) {
	const turn, tries, mostTries = 200 * time.Microsecond, 10, 1000
	tried := 0
	for process, before := range had {
		for ; tried < tries || tried < mostTries && hasState(process.Pid, "R"); tried++ {
			if used, err := processorTime(process.Pid); err != nil || used >= before+turn {
				break
			}
			alarm.Sleep(ctx, turn)
		}
	}
}

func processorTime(pid int) (time.Duration, error) {
	if pid <= 0 {
		return 0, errors.New("no such process")
	}
	const scheduled = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduled), &used)
	return time.Duration(used.Nano()), err
}
