package postgres

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// Sorts returns how many bytes each backend has in temporary files. Those of parallel workers count for their leader.
func (s *storage) Sorts() map[int]int64 {
	sizes := map[int]int64{}
	_ = fs.WalkDir(s.root.FS(), tempDir, func(path string, entry fs.DirEntry, _ error) error { // files come and go meanwhile
		var pid int
		if _, err := fmt.Sscanf(path, tempDir+"/pgsql_tmp%d.", &pid); err == nil {
			if info, err := entry.Info(); err == nil {
				sizes[pid] += info.Size()
			}
		}
		return nil
	})
	return sizes
}

// effort is a process's time on a processor, and how far the WAL and the disk's contents have got.
type effort struct {
	time         time.Duration
	logged, used int64
}

// isLong reports whether a writer has been at work since an earlier effort, while much was stored. Nothing says by whom.
func (e effort) isLong(since effort) bool {
	const longTime, much = 20 * time.Millisecond, 4 << 20
	return e.time >= since.time+longTime && max(e.logged-since.logged, e.used-since.used) >= much
}

// WriterWatch finds the transactions that go on writing. Its zero value has seen none.
type WriterWatch struct{ first map[writer]effort }

// LongWriters returns a primary's backends whose transactions have gone on for long since w first saw them.
func (s *Server) LongWriters(ctx context.Context, w *WriterWatch) (pids []int, err error) {
	log := s.log.Load()
	if log == nil {
		return nil, nil
	}
	row, err := log.looker.query(ctx, log.term, listWriters)
	if err != nil {
		return nil, err
	}
	end, err := wal.ParseLSN(row[0])
	disk, diskErr := s.Disk()
	if err = cmp.Or(err, diskErr); err != nil {
		return nil, err
	}
	before := w.first
	w.first = map[writer]effort{}
	for field := range strings.FieldsSeq(row[1]) {
		key, now := parseWriter(field), effort{logged: int64(end), used: int64(disk.Size - disk.Free)}
		if now.time, err = processorTime(key.pid); err != nil {
			continue
		}
		first, known := before[key]
		if !known {
			first = now
		}
		if w.first[key] = first; now.isLong(first) {
			pids = append(pids, key.pid)
		}
	}
	return pids, nil
}

// DataBytes returns the size of the data directory with its WAL, and without.
func (s *storage) DataBytes() (all, lasting uint64) {
	_ = fs.WalkDir(s.root.FS(), dataDir, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if err != nil {
			return nil //nolint:nilerr // the same
		}
		if info, err := entry.Info(); err == nil {
			if all += uint64(info.Size()); !strings.HasPrefix(path, walDir) && !strings.HasPrefix(path, tempDir) {
				lasting += uint64(info.Size())
			}
		}
		return nil
	})
	return all, lasting
}
