package postgres

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/wal"
)

// Linux keeps the pages that PostgreSQL appends or evicts in memory, for half a minute or until a checkpoint syncs them. It then
// writes all at once, while each commit's flush waits behind them. So a member has them written as they come. See journal/writeback.md.
const (
	// A lap through the large files begins after each lapWAL of WAL, or after lapTime if there is leastLapWAL.
	lapWAL, leastLapWAL = 16 << 20, 64 << 10
	lapTime             = 2 * time.Second
	// The files are listed anew after each lapWAL, or after listTime.
	listTime = 20 * time.Second
	// sliceSize is the most that the disk is given at once, and the least size of a large file.
	sliceSize = 2 << 20
	// A lap rests after each stint, for writebackShare times as long. The more it gives the disk, the sooner a stint is over.
	leastStint, mostStint = time.Millisecond, 10 * time.Millisecond
	writebackShare        = 10
	// A checkpoint may be hurried at any time if there is less WAL than lightCheckpoint since the last.
	lightCheckpoint = 64 << 20
)

// mark is a moment, with the WAL's end at it.
type mark struct {
	at  time.Time
	wal wal.LSN
}

func (m mark) isDue(now mark, after time.Duration) bool {
	return now.wal >= m.wal+lapWAL || now.wal >= m.wal+leastLapWAL && now.at.Sub(m.at) >= after
}

// writeBack runs until ctx ends.
func (s *storage) writeBack(ctx context.Context, p *process) {
	var listed, lapped mark
	var files []string
	for ctx.Err() == nil {
		if now := (mark{time.Now(), p.tracker.Position()}); lapped.isDue(now, lapTime) {
			if lapped = now; listed.isDue(now, cores.Stretch(listTime)) {
				listed, files = now, s.largeFiles(dataDir)
				alarm.Sleep(ctx, writebackShare*time.Since(now.at)) // which is long where there are very many files
			}
			rested := time.Now()
			s.lap(ctx, files, func() {
				// Once the next lap is due, rests would only let a bulk write's pages pile up.
				if stint := time.Since(rested); stint >= leastStint && p.tracker.Position() < now.wal+lapWAL {
					alarm.Sleep(ctx, writebackShare*min(stint, mostStint))
					rested = time.Now()
				}
			})
		}
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
		}
	}
}

// writeCopyBack does that for a copy that is being taken, until stop is called. The disk would otherwise be idle until its end.
func (s *storage) writeCopyBack(ctx context.Context) (stop func()) {
	const leastPause = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	writing.Go(func() {
		for pause := leastPause; alarm.Sleep(ctx, pause); {
			began := time.Now()
			s.lap(ctx, s.largeFiles(partialDir), func() {})
			pause = max(leastPause, min(writebackShare*time.Since(began), time.Second))
		}
	})
	return func() {
		cancel()
		writing.Wait()
	}
}

// largeFiles lists those of a data directory's relations.
func (s *storage) largeFiles(dir string) (names []string) {
	files := s.data()
	files.Name = dir
	err := files.EachRelationFile(func(relation, part string) error {
		if size, _ := files.Size(relation + part); size >= sliceSize { // it may be gone
			names = append(names, path.Join(dir, relation+part))
		}
		return nil
	})
	if err != nil {
		slog.Debug("cannot list the files to have written", "error", err)
	}
	return names
}

// lap has the kernel begin to write the files' dirty pages, and calls rest after each slice.
func (s *storage) lap(ctx context.Context, files []string, rest func()) {
	for _, name := range files {
		if err := s.beginWriting(ctx, name, rest); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Debug("cannot have dirty pages written", "file", name, "error", err)
		}
	}
}

// beginWriting must not wait for the result, which would take a disk's error away from PostgreSQL's next sync.
func (s *storage) beginWriting(ctx context.Context, name string, rest func()) error {
	file, err := s.root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	for at := int64(0); at < size && err == nil && ctx.Err() == nil; at += sliceSize {
		err = unix.SyncFileRange(int(file.Fd()), at, sliceSize, unix.SYNC_FILE_RANGE_WRITE)
		rest()
	}
	return err
}

// CheckpointWhenCalm is Checkpoint, but lets a large one keep to its own pace for as long as the member is busy.
func (s *Server) CheckpointWhenCalm(ctx context.Context) error {
	const calmAfter = 5 * time.Second // a failover's own pause is none
	return s.checkpointAfter(ctx, func() bool { return alarm.Sleep(ctx, calmAfter) && s.IsBusy() })
}

// checkpointAfter takes a function that waits a while, and reports whether the member is still busy.
func (s *Server) checkpointAfter(ctx context.Context, staysBusy func() bool) error {
	tracker := s.latest.Load().tracker
	began, err := s.data().Redo()
	if err != nil {
		return err
	}
	for heavy := tracker.Position() > began+lightCheckpoint; heavy && staysBusy(); {
		if redo, err := s.data().Redo(); redo != began {
			return err
		}
	}
	return s.Checkpoint(ctx)
}
