package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

// ErrEnded means that the Stream's term is over.
var ErrEnded = errors.New("the term is over")

// Primary is the PostgreSQL whose log a Stream sends. Its methods must be safe for concurrent use.
type Primary interface {
	// Flush writes a record, and returns how far the log is on disk once that record is.
	Flush(context.Context) (wal.LSN, error)
	// Flushed returns how far the log is on disk.
	Flushed(context.Context) (wal.LSN, error)
	// Release lets go of the WAL before upTo that is kept for a member.
	Release(ctx context.Context, member int, upTo wal.LSN) error
	// Abandon keeps no more WAL for a member, if it still needs any from before a position.
	Abandon(ctx context.Context, member int, before wal.LSN) error
	// Keep holds on to the WAL from a position on, also for later terms.
	Keep(ctx context.Context, from wal.LSN) error
	// FindWriters returns the end of the log, flushed or not, and notes who may be writing it.
	FindWriters(context.Context) (wal.LSN, Writers, error)
	// HoldWriters keeps those that write in bulk from running for a time, and reports whether there were any.
	HoldWriters(context.Context, time.Duration) bool
	// Needs is that of a wal.Log.
	Needs(wal.LSN) bool
	// Hears reports whether a member's node is there.
	Hears(member int) bool
	// Damaged takes a fault in WAL that it needs.
	Damaged(*wal.Fault)
	// Inspect fails if a record that begins before end must not leave. All of them are whole before flushed.
	Inspect(end, flushed wal.LSN) error
}

// Config describes one term's Stream.
type Config struct {
	Primary Primary
	// Floor is the primary's own. It rises before Durable does.
	Floor *floor.Floor
	// Dir is the directory of the WAL's segments.
	Dir     *os.File
	History wal.History
	// Version is PostgreSQL's major version.
	Version int
	// Alone means that the shard has no standbys.
	Alone bool
	// KeptBytes is how much WAL is kept for a member that is away.
	KeptBytes uint64
}

// Stream replicates one term's log. Its methods are safe for concurrent use, and only those with a context block.
type Stream struct {
	config Config
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *alarm.Alarm
	// flushes wakes the flusher, and segments says that the log has entered another.
	flushes, segments chan struct{}
	durable           atomic.Uint64
	// brakedAt is when the log was last too far ahead of the standbys.
	brakedAt  atomic.Int64
	onDurable atomic.Pointer[func(wal.LSN)]

	mu       sync.Mutex
	schedule schedule
	ringsAt  time.Duration
	places   [members]place
	// expected marks the other members, and needed is the oldest WAL that one of them lacks.
	expected [members]bool
	needed   wal.LSN
	// changed, if not nil, is closed when anything that await looks at changes.
	changed chan struct{}
	// flushesAsked numbers the calls that need a flush begun after them, and flushesDone is the last that got one.
	flushesAsked, flushesDone uint64
}

// place is what a Stream holds for one member.
type place struct {
	slot    string
	sender  *sender // nil unless attached
	watch   watch
	backlog backlog
	// since is where the log ended when the term began, or the member was admitted. Its slot may hold older WAL.
	since wal.LSN
	// leftBehind says that its connection broke when it was far behind. It then has a moment to connect again.
	leftBehind bool
}

// Start begins a term's Stream, which lasts until Close.
func Start(config Config) (*Stream, error) {
	timer, err := alarm.New()
	if err != nil {
		return nil, err
	}
	probes, err := alarm.New()
	if err != nil {
		timer.Close()
		return nil, err
	}
	s := &Stream{config: config, timer: timer, ringsAt: never, flushes: make(chan struct{}, 1), segments: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.schedule.alone, s.schedule.gate = config.Alone, config.Floor.Open(config.History)
	context.AfterFunc(s.ctx, probes.Close)
	go s.keepTime()
	go s.flush()
	if !config.Alone {
		go s.tend()
		go s.paceWriters(probes)
	}
	return s, nil
}

// Close ends the Stream and its standbys' connections.
func (s *Stream) Close() {
	s.schedule.gate.Close()
	s.cancel(ErrEnded)
	s.timer.Close()
}

// Flushed tells that the log up to a position is on the primary's disk, as pg_current_wal_flush_lsn said.
func (s *Stream) Flushed(upTo wal.LSN) {
	s.change(func() { s.schedule.noteFlushed(upTo) })
}

// Want asks for the log up to a position to become durable. If Flushed has not
// told of that position, the Stream has PostgreSQL flush, which costs a commit.
func (s *Stream) Want(upTo wal.LSN) {
	if upTo > s.Durable() {
		s.change(func() { s.schedule.wanted = max(s.schedule.wanted, upTo) })
	}
}

// Written returns how far the log is known to be on the primary's disk.
func (s *Stream) Written() wal.LSN {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.schedule.flushed
}

// Durable returns how far the log is on two disks, or on the only member's.
func (s *Stream) Durable() wal.LSN { return wal.LSN(s.durable.Load()) }

// OnDurable has f called whenever a standby's answer or the Stream's own flush
// raises Durable. It runs with no lock held, on a goroutine of the Stream, and
// positions may reach it out of order. A caller of Flushed must look at Durable itself.
func (s *Stream) OnDurable(f func(wal.LSN)) { s.onDurable.Store(&f) }

// Await returns once the log up to a position is durable.
func (s *Stream) Await(ctx context.Context, upTo wal.LSN) error {
	s.Want(upTo)
	return s.await(ctx, func() bool { return s.schedule.durable >= upTo })
}

// Sync returns once all that PostgreSQL had logged before the call is durable.
func (s *Stream) Sync(ctx context.Context) error {
	flushed, err := s.Flush(ctx)
	if err != nil {
		return err
	}
	return s.Await(ctx, flushed)
}

// Drain sends every attached standby all the log that a stopped PostgreSQL has left, and waits for their answers.
// The last of it may not be flushed, so nothing may be answered on the strength of Durable from now on.
func (s *Stream) Drain(ctx context.Context) error {
	log, files := s.openLog()
	defer files.Close()
	// A flush may have ended within a record, which is never sent.
	from := s.Written()
	if start, err := log.RecordNear(from); err == nil {
		from = min(from, start)
	}
	end := log.End(from)
	s.change(func() {
		s.schedule.noteFlushed(end)
		for i := range s.schedule.standbys {
			s.schedule.standbys[i].fedAt = -lazyTime
		}
	})
	return s.await(ctx, func() bool {
		for _, k := range s.schedule.standbys {
			if k.attached && k.Flushed < end {
				return false
			}
		}
		return true
	})
}

// change runs f under the lock, and then does what the schedule asks for.
func (s *Stream) change(f func()) (rose bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	segment := s.schedule.flushed / wal.SegmentSize
	f()
	if s.schedule.flushed/wal.SegmentSize != segment {
		signal(s.segments)
	}
	now := alarm.Now()
	fed, next := s.schedule.feed(now)
	for i, yes := range fed {
		s.places[i].since = cmp.Or(s.places[i].since, s.schedule.flushed)
		if yes {
			s.places[i].sender.offer(s.schedule.standbys[i].offered)
		}
	}
	// A timer that rings too early costs less than setting it for every commit.
	if next < s.ringsAt {
		s.ringsAt = next
		s.timer.Set(next)
	}
	if s.needsFlush() {
		signal(s.flushes)
	}
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
	return s.durable.Swap(uint64(s.schedule.durable)) < uint64(s.schedule.durable)
}

// advance is change for the Stream's own goroutines.
func (s *Stream) advance(f func()) {
	if !s.change(f) {
		return
	}
	if tell := s.onDurable.Load(); tell != nil {
		(*tell)(s.Durable())
	}
}

// await returns once done, which runs under the lock, says yes.
func (s *Stream) await(ctx context.Context, done func() bool) error {
	for {
		s.mu.Lock()
		if done() {
			s.mu.Unlock()
			return nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
}

func (s *Stream) keepTime() {
	for s.timer.Wait() {
		s.change(func() { s.ringsAt = never })
	}
}

func (s *Stream) needsFlush() bool {
	return s.schedule.wanted > s.schedule.flushed || s.flushesAsked > s.flushesDone
}

// flush has PostgreSQL write out what is wanted and no commit has flushed.
func (s *Stream) flush() {
	const retryPause = 10 * time.Millisecond
	for {
		select {
		case <-s.flushes:
		case <-s.ctx.Done():
			return
		}
		s.mu.Lock()
		needed, asked := s.needsFlush(), s.flushesAsked
		s.mu.Unlock()
		if !needed {
			continue
		}
		flushed, err := s.config.Primary.Flush(s.ctx)
		if err != nil {
			// A PostgreSQL that has stopped ends the term by itself.
			slog.Debug("cannot flush the log", "error", err)
			time.Sleep(retryPause)
			signal(s.flushes)
			continue
		}
		s.advance(func() {
			s.schedule.noteFlushed(flushed)
			s.flushesDone = asked
		})
	}
}

func signal(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// Admit makes slot the only one under which a member's acknowledgements count, and forgets its earlier ones.
func (s *Stream) Admit(member int, slot string) {
	s.change(func() {
		if old := s.places[member].sender; old != nil {
			old.end(fmt.Errorf("%s has been admitted", slot))
		}
		s.places[member] = place{slot: slot}
		s.schedule.standbys[member] = standby{}
	})
}

// admitted returns the member whose slot this is, or -1. It needs the lock.
func (s *Stream) admitted(slot string) int {
	return slices.IndexFunc(s.places[:], func(p place) bool { return p.slot == slot && slot != "" })
}

// AwaitProgress returns once some member's progress satisfies done.
func (s *Stream) AwaitProgress(ctx context.Context, done func(member int, p Progress) bool) error {
	return s.await(ctx, func() bool {
		for i, k := range s.schedule.standbys {
			if k.attached && done(i, k.Progress) {
				return true
			}
		}
		return false
	})
}
