package postgres

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/shard/room"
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

// LookAtWriters measures a primary's writers, WAL and disk.
func (s *Server) LookAtWriters(ctx context.Context) (look room.Look, err error) {
	log := s.log.Load()
	if log == nil {
		return look, nil
	}
	row, err := log.looker.query(ctx, log.term, listWriters)
	if err != nil {
		return look, err
	}
	end, err := wal.ParseLSN(row[0])
	disk, diskErr := s.Disk()
	look = room.Look{Writers: map[room.Writer]time.Duration{}, Logged: uint64(end), Own: disk}
	for field := range strings.FieldsSeq(row[1]) {
		w := parseWriter(field)
		if worked, err := processorTime(w.pid); err == nil {
			look.Writers[room.Writer{PID: w.pid, Xid: w.xid}] = worked
		}
	}
	return look, cmp.Or(err, diskErr)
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
