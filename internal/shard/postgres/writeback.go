package postgres

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// Linux keeps what a bulk write appends in memory for a while, and then writes gigabytes at once, while each
// commit's flush waits behind them. So a member has its files' new parts written as they come. See journal/background-work.md.
const (
	// The files are looked at after each writebackStep of WAL, and one is written once it has grown by leastGrowth.
	writebackStep, leastGrowth = 16 << 20, 4 << 20
	// writebackShare stretches the time between two looks where there are very many files.
	writebackShare = 10
	// A checkpoint may be hurried at any time if there is less WAL than lightCheckpoint since the last.
	lightCheckpoint = 64 << 20
)

// writeBack runs until ctx ends.
func (s *storage) writeBack(ctx context.Context, p *process) {
	var looked wal.LSN
	var written map[string]int64
	for ctx.Err() == nil {
		if at := p.tracker.Position(); at >= looked+writebackStep {
			began := time.Now()
			looked, written = at, s.writeGrowth(dataDir, written)
			alarm.Sleep(ctx, writebackShare*time.Since(began))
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
		var written map[string]int64
		for pause := leastPause; alarm.Sleep(ctx, pause); {
			began := time.Now()
			written = s.writeGrowth(partialDir, written)
			pause = max(leastPause, min(writebackShare*time.Since(began), time.Second))
		}
	})
	return func() {
		cancel()
		writing.Wait()
	}
}

// writeGrowth takes and returns the length up to which each file has been written.
func (s *storage) writeGrowth(dir string, before map[string]int64) map[string]int64 {
	written := map[string]int64{}
	files := s.data()
	files.Name = dir
	err := files.EachRelationFile(func(relation, part string) error {
		name := path.Join(dir, relation+part)
		size, err := files.Size(relation + part)
		if err == nil && size >= leastGrowth {
			if written[name] = min(before[name], size); size >= written[name]+leastGrowth {
				err, written[name] = s.beginWriting(name, written[name]), size
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		slog.Debug("cannot have new pages written", "error", err)
	}
	return written
}

// beginWriting must not wait for the result, which would take a disk's error away from PostgreSQL's next sync.
func (s *storage) beginWriting(name string, from int64) error {
	file, err := s.root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.SyncFileRange(int(file.Fd()), from, 0, unix.SYNC_FILE_RANGE_WRITE)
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
