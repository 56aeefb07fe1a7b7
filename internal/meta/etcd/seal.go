package etcd

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/sluicedb/sluice/internal/datadir"
)

// A seal is the contents that a member's database had when it last passed a check.
type seal struct {
	Contents json.RawMessage `json:"contents"`
	Sum      uint32          `json:"sum"`
}

const sealFile = "seal.json"

func writeSeal(dir string, c contents) error {
	inner, _ := json.Marshal(c) // both are plain structs
	text, _ := json.Marshal(seal{inner, crc32.ChecksumIEEE(inner)})
	return datadir.WriteFile(filepath.Join(dir, sealFile), text, 0o600)
}

func readSeal(dir string) (c contents, err error) {
	text, err := os.ReadFile(filepath.Join(dir, sealFile))
	if err != nil {
		return c, err
	}
	var s seal
	if json.Unmarshal(text, &s) != nil || crc32.ChecksumIEEE(s.Contents) != s.Sum {
		return c, errors.New(sealFile + " fails its checksum")
	}
	return c, json.Unmarshal(s.Contents, &c)
}

// checkDatabase judges a stopped member's database by its seal, and by its log, which ends at end.
func checkDatabase(dir string, end position) error {
	file, err := os.ReadFile(etcddir.ToBackendFileName(dir))
	if err != nil {
		return err
	}
	read, err := readContents(file)
	if err != nil {
		return err
	}
	sealed, err := readSeal(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist): // the member had only just begun, or is an earlier release's
		return nil
	case err != nil:
		return err
	case read.Index < sealed.Index || read.Index > end.Index:
		return fmt.Errorf("it has applied entry %d, which is not from %d to %d", read.Index, sealed.Index, end.Index)
	}
	if entries, ok := entriesBetween(dir, sealed.Index, read.Index); ok {
		return sealed.vetReplayed(entries, read)
	}
	return sealed.vetAll(read)
}

// entriesBetween returns those after one index and up to another. The log lacks them if the leader has since sent its whole database.
func entriesBetween(dir string, after, upTo uint64) (entries []*raftpb.Entry, ok bool) {
	if after == upTo {
		return nil, true
	}
	walDir, quiet := etcddir.ToWALDir(dir), zap.NewNop()
	starts, _ := wal.ValidSnapshotEntries(quiet, walDir) // any damage that matters has shown in openLog
	for _, start := range slices.Backward(starts) {
		if start.GetIndex() > after {
			continue
		}
		log, err := wal.OpenForRead(quiet, walDir, start)
		if err != nil {
			break
		}
		_, _, entries, err = log.ReadAll()
		_ = log.Close()
		entries = slices.DeleteFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= after || e.GetIndex() > upTo })
		// Entries that a snapshot has overtaken may never have committed.
		overtaken := slices.ContainsFunc(starts, func(s *walpb.Snapshot) bool {
			i := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() == s.GetIndex() })
			return i >= 0 && entries[i].GetTerm() != s.GetTerm()
		})
		return entries, err == nil && uint64(len(entries)) == upTo-after && !overtaken
	}
	return nil, false
}
