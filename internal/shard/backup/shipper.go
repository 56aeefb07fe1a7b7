// Package backup feeds the archive. Each shard's primary has a Shipper, which copies its WAL there and has base
// backups taken. That of shard 0 also has a Cutter, which publishes consistent points of the whole cluster.
//
// Only durable WAL is archived, and every later term's history contains that. No commit waits for the archive, and
// WAL is kept for it only while it works and the disk has room: if the WAL is gone before it was copied, the shard begins again with a base backup.
package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/primary"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// DefaultKeep is how far back a cluster can be restored.
const DefaultKeep = 7 * 24 * time.Hour

const (
	// basesPerKeep is how many base backups are taken in that time.
	basesPerKeep = 7
	// interval is the time between two points.
	interval = time.Second
	// maxBasePause is the longest wait after base backups that failed.
	maxBasePause = 5 * time.Minute
	// receiptFiles is how many files a receipt names. If a point adds more, the shard's whole WAL is listed.
	receiptFiles = 16
)

var errNoBase = errors.New("no base backup has been finished yet")

// Shipper archives one term of one shard.
type Shipper struct {
	Dir      archive.Dir
	Label    archive.Label
	Shard    int
	Keep     time.Duration
	History  wal.History
	Postgres *postgres.Server
	Log      *replicate.Stream
	Memory   Memory
	// TakeBase has some member store a base backup that begins at the last checkpoint or later.
	TakeBase func(ctx context.Context, newName func() string) (archive.Base, error)

	term archive.Term
	// doubted says that the Cutter has not found what this Shipper said that it had stored.
	doubted atomic.Bool
	// owned is the identity of an archive that has been found to be this cluster's.
	owned atomic.Pointer[string]
	// requests has a value when a point waits for its WAL.
	requests chan struct{}
	// These belong to Run.
	identity   string
	next       wal.LSN
	reader     *replicate.Reader // at next, or nil
	segment    *archive.Segment
	auditDue   time.Time
	auditPause time.Duration

	mu    sync.Mutex
	state state
	// changed is closed after each round of shipping.
	changed chan struct{}
}

// state is what a Shipper has achieved. Its zero value has not opened the archive.
type state struct {
	identity string
	// The archive has all the WAL from since to shipped, and the last of it in written.
	since, shipped wal.LSN
	written        []archive.Written
	// base is the newest that this WAL continues, and consistent a position at which its files are.
	base             archive.Base
	consistent       wal.LSN
	based            time.Time // when it was taken, by a clock that does not jump
	failure, noBases error
}

// Start begins to archive, until ctx ends. Nobody waits for that, since an archive can hang.
func (s *Shipper) Start(ctx context.Context) {
	s.requests, s.changed = make(chan struct{}, 1), make(chan struct{})
	s.term = archive.Term{History: s.History, ID: rand.Text()[:12]}
	go s.run(ctx)
	go s.keepSlot(ctx)
	go s.keepBases(ctx)
}

func (s *Shipper) update(change func(*state)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state)
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Shipper) current() (state, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, s.changed
}

// Problem returns the failure that the Shipper has not yet got over, or nil.
func (s *Shipper) Problem() error {
	now, _ := s.current()
	return cmp.Or(now.failure, now.noBases)
}

// Inquiry is what the Cutter asks of a Shipper before each point.
type Inquiry struct {
	// Identity is that of the Cutter's archive.
	Identity string
	// Doubt says that the last receipt did not hold.
	Doubt bool
}

// Ready returns why the shard cannot be part of a point now, or nil.
func (s *Shipper) Ready(q Inquiry) error {
	now, _ := s.current()
	if q.Doubt {
		s.doubted.Store(true)
	}
	if q.Doubt || errors.Is(now.failure, archive.ErrNotBegun) {
		s.hurry()
	}
	if now.failure == nil && now.since != 0 && now.identity != q.Identity {
		return fmt.Errorf("its primary writes to another archive than that of shard 0, in %s", s.Dir)
	}
	return now.ready()
}

func (s *Shipper) hurry() {
	select {
	case s.requests <- struct{}{}:
	default:
	}
}

func (s *Shipper) receipt(now state, at wal.LSN) archive.Receipt {
	return archive.Receipt{Place: archive.Place{Timeline: s.term.Timeline, LSN: at, Base: now.base}, TermID: s.term.ID, Written: now.written}
}

func (s state) ready() error {
	if s.failure == nil && s.base.Name == "" {
		return cmp.Or(s.noBases, errNoBase)
	}
	return s.failure
}

// Secure returns once the shard can be restored to a cut.
func (s *Shipper) Secure(ctx context.Context, cut primary.Cut) (archive.Receipt, error) {
	if cut.Term != s.History.Timeline {
		return archive.Receipt{}, replicate.ErrEnded
	}
	if err := s.Log.Await(ctx, cut.LSN); err != nil {
		return archive.Receipt{}, err
	}
	s.hurry()
	for {
		now, changed := s.current()
		if err := now.ready(); err != nil {
			return archive.Receipt{}, err
		}
		if cut.LSN < now.consistent {
			return archive.Receipt{}, errors.New("a base backup has overtaken the point")
		}
		if cut.LSN <= now.shipped {
			return s.receipt(now, cut.LSN), nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return archive.Receipt{}, context.Cause(ctx)
		}
	}
}

func (s *Shipper) run(ctx context.Context) {
	defer s.closeReader()
	for asked := false; ctx.Err() == nil; {
		// WAL that no point or commit waits for may not be known to be durable.
		if !asked && s.Log.Sync(ctx) != nil {
			return
		}
		err := s.round(ctx)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrOldBase) || errors.Is(err, archive.ErrDamaged) {
			s.next = 0 // the archive is not as it was, so open it again
		}
		s.update(func(now *state) {
			if err != nil && now.failure == nil && ctx.Err() == nil {
				slog.Warn("cannot archive WAL", "error", err)
			}
			now.failure = err
		})
		select {
		case <-s.requests:
			asked = true
		case <-time.After(2 * interval):
			asked = false
		case <-ctx.Done():
		}
	}
}

func (s *Shipper) round(ctx context.Context) error {
	if s.next == 0 {
		if err := s.open(ctx); err != nil {
			return err
		}
	}
	if err := s.audit(); err != nil {
		return err
	}
	for end := s.Log.Durable(); s.next < end; {
		data, err := s.read(end)
		if len(data) > 0 {
			err = s.ship(ctx, data)
		}
		if errors.Is(err, wal.ErrGone) {
			slog.Warn("WAL was removed before it was archived, so there are no points until the next base backup", "error", err)
			s.begin(s.Log.Durable(), archive.Base{})
		}
		if err != nil || len(data) == 0 {
			s.closeReader()
			return err
		}
	}
	return nil
}

// audit looks for the base backup, and after a doubt for all that rests on it.
func (s *Shipper) audit() error {
	now, _ := s.current()
	part := s.Dir.Shard(s.Shard)
	if now.base.Name == "" {
		if now.noBases != nil {
			return part.FindBaseDir()
		}
		return nil
	}
	if time.Now().Before(s.auditDue) || !s.doubted.Swap(false) {
		return part.FindBase(now.base)
	}
	latest, err := s.latestPlace()
	if err != nil {
		return err
	}
	// The last point of an earlier term may have come after this one had opened the archive.
	if now.base.Precedes(latest.Base) {
		return archive.ErrOldBase
	}
	err = new(archive.Auditor).Check(part, s.receipt(now, now.shipped))
	if err != nil {
		// Each failure may cost a base backup, and a store may keep losing files.
		if time.Since(s.auditDue) > maxBasePause {
			s.auditPause = 0
		}
		s.auditPause = min(2*s.auditPause+interval, maxBasePause)
		s.auditDue = time.Now().Add(s.auditPause)
	}
	return err
}

// begin starts to copy with the segment that holds a position. The base backup, if any, has all the WAL up to there.
func (s *Shipper) begin(at wal.LSN, base archive.Base) {
	s.closeReader()
	s.next, s.segment = at-at%wal.SegmentSize, nil
	s.update(func(now *state) {
		*now = state{identity: s.identity, since: s.next, shipped: s.next, base: base, based: steady(base.Taken)}
	})
}

// read returns the verified WAL from next to the last record before end, or to the end of a segment.
func (s *Shipper) read(end wal.LSN) ([]byte, error) {
	if s.reader == nil {
		s.reader = s.Log.Reader(s.next)
	}
	data := make([]byte, min(end-s.next, wal.SegmentSize-s.next%wal.SegmentSize))
	for filled := 0; ; {
		n, err := s.reader.Read(data[filled:], end)
		if err != nil {
			return nil, err
		}
		if filled += n; n == 0 {
			return data[:filled], nil
		}
	}
}

func (s *Shipper) closeReader() {
	if s.reader != nil {
		s.reader.Close()
		s.reader = nil
	}
}

// ship adds what read has returned to the archive.
func (s *Shipper) ship(ctx context.Context, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.segment == nil {
		s.segment = s.Dir.Shard(s.Shard).NewSegment(s.History, s.next)
	}
	if err := s.segment.Add(data); err != nil {
		return err
	}
	file := s.segment.Written
	if s.next += wal.LSN(len(data)); s.next%wal.SegmentSize == 0 {
		s.segment = nil
	}
	s.update(func(now *state) {
		earlier := slices.DeleteFunc(slices.Clone(now.written), func(w archive.Written) bool { return w.Name == file.Name })
		now.shipped, now.written = s.next, append(earlier[max(len(earlier)+1-receiptFiles, 0):], file)
	})
	return nil
}

// keepBases has a base backup taken whenever there is none, or the last is old or was not checked.
func (s *Shipper) keepBases(ctx context.Context) {
	for pause := interval; ctx.Err() == nil; {
		now, changed := s.current()
		if now.since == 0 || now.failure != nil || now.base.Checked && time.Since(now.based) < s.Keep/basesPerKeep {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		err := s.renewBase(ctx)
		if err == nil || ctx.Err() != nil {
			pause = interval
		} else {
			slog.Warn("cannot take a base backup", "error", err)
			s.update(func(now *state) { now.noBases = fmt.Errorf("cannot take a base backup: %w", err) })
			pause = min(2*pause, maxBasePause)
		}
		alarm.Sleep(ctx, pause)
	}
}

func (s *Shipper) renewBase(ctx context.Context) error {
	began := time.Now()
	if err := s.Postgres.Checkpoint(ctx); err != nil {
		return err
	}
	base, err := s.TakeBase(ctx, func() string { return archive.BaseName(s.History.Timeline, s.Log.Durable()) })
	if err != nil {
		return err
	}
	// No member's files are ahead of the log as it is now.
	if err := s.Log.Sync(ctx); err != nil {
		return err
	}
	consistent := s.Log.Durable()
	s.update(func(now *state) {
		if base.Start < now.since {
			err = errors.New("it begins before the WAL in the archive")
			return
		}
		now.base, now.based, now.consistent, now.noBases = base, began, consistent, nil
		slog.Info("base backup archived", "name", base.Name, "took", time.Since(began).Round(time.Second))
	})
	return err
}
