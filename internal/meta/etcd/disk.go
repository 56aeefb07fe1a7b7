package etcd

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/sluicedb/sluice/internal/datadir"
)

// Each member that a node starts gets a directory of its own, with this prefix.
const memberPrefix = "etcd-"

var errDamaged = errors.New("is damaged")

// isDamage leaves out the failures to read a disk that pass by themselves. Opening a log also writes to it.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) && !lacksDescriptors(err.Error()) && !lacksSpace(err.Error())
}

// newestLog returns the member directory under root whose log is newest; none on an empty disk.
// It fails with errDamaged if a directory cannot be read.
func newestLog(root string) (dir string, end position, err error) {
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		candidate := filepath.Join(root, entry.Name())
		if !strings.HasPrefix(entry.Name(), memberPrefix) {
			continue
		}
		// wal.Exist would take any failure for an empty directory, which is then removed.
		files, err := os.ReadDir(etcddir.ToWALDir(candidate))
		if err != nil && lacksDescriptors(err.Error()) {
			return "", position{}, err
		}
		if !slices.ContainsFunc(files, func(file os.DirEntry) bool { return filepath.Ext(file.Name()) == ".wal" }) {
			continue
		}
		log, _, p, err := openLog(candidate)
		if err != nil {
			return "", position{}, fmt.Errorf("%s %w: %w", candidate, errDamaged, err)
		}
		_ = log.Close()
		if p.compare(end) > 0 {
			dir, end = candidate, p
		}
	}
	return dir, end, err
}

// readDisk is newestLog with a check of that member's database. It removes the older members.
func readDisk(root string) (dir string, end position, err error) {
	dir, end, err = newestLog(root)
	if err != nil {
		return "", position{}, err
	}
	if dir != "" {
		if err := checkDatabase(dir, end); err != nil {
			return "", position{}, fmt.Errorf("%s %w: its database: %w", dir, errDamaged, err)
		}
	}
	return dir, end, discardLogs(root, dir)
}

// commitLog marks a whole log as committed, as a newly elected leader would.
// etcd syncs the commit index lazily, and drops what lies beyond it when it is
// forced to make a new cluster, acknowledged writes included.
func commitLog(dir string) error {
	log, hard, end, err := openLog(dir)
	if err != nil {
		return err
	}
	hard.Commit, hard.Term = &end.Index, new(max(hard.GetTerm(), end.Term))
	return errors.Join(log.Save(hard, nil), log.Close())
}

func openLog(dir string) (*wal.WAL, *raftpb.HardState, position, error) {
	walDir, quiet := etcddir.ToWALDir(dir), zap.NewNop()
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil || len(snapshots) == 0 {
		return nil, nil, position{}, errors.Join(errors.New("its log has no start"), err)
	}
	start := snapshots[len(snapshots)-1]
	for repaired := false; ; repaired = true {
		log, err := wal.Open(quiet, walDir, start)
		if err != nil {
			return nil, nil, position{}, err
		}
		metadata, hard, entries, err := log.ReadAll()
		if err == nil {
			return log, hard, logEnd(metadata, start, entries), nil
		}
		_ = log.Close()
		// A crash may tear the last record, which was then never acknowledged.
		if repaired || !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, nil, position{}, err
		}
		if failure := repair(walDir); failure != nil {
			return nil, nil, position{}, errors.Join(err, failure)
		}
	}
}

// repair takes the reason for a failure from etcd's log, which alone has it.
func repair(walDir string) error {
	var said strings.Builder
	if wal.Repair(zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(&said), zapcore.WarnLevel)), walDir) {
		return nil
	}
	return fmt.Errorf("it cannot be repaired: %s", strings.TrimSpace(said.String()))
}

// logEnd counts a learner's log as empty. A learner cannot found a cluster, and
// need not: its acknowledgements have never counted toward a commit.
func logEnd(metadata []byte, start *walpb.Snapshot, entries []*raftpb.Entry) position {
	var owner etcdserverpb.Metadata
	pbutil.MustUnmarshalMessage(&owner, metadata) // the log's checksums have passed
	end, votes := position{start.GetTerm(), start.GetIndex()}, slices.Contains(start.GetConfState().GetVoters(), owner.GetNodeID())
	for _, entry := range entries {
		if end = (position{entry.GetTerm(), entry.GetIndex()}); entry.GetType() == raftpb.EntryConfChange {
			var change raftpb.ConfChange
			pbutil.MustUnmarshalMessage(&change, entry.Data)
			votes = votes || change.GetType() == raftpb.ConfChangeAddNode && change.GetNodeId() == owner.GetNodeID()
		}
	}
	if !votes {
		return position{}
	}
	return end
}

// discardLogs removes every member directory under root but keep. It renames
// each first, so that a crash leaves no half of a log to be mistaken for one.
func discardLogs(root, keep string) error {
	trash := filepath.Join(root, "discarded")
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		if dir := filepath.Join(root, entry.Name()); dir != keep && strings.HasPrefix(entry.Name(), memberPrefix) {
			err = errors.Join(err, os.RemoveAll(trash), os.Rename(dir, trash), datadir.Sync(root))
		}
	}
	return errors.Join(err, os.RemoveAll(trash))
}

// syncTree makes the names of dir and everything in it durable. etcd syncs its
// files' contents, but not every directory that it creates.
func syncTree(dir string) error {
	return errors.Join(datadir.Sync(filepath.Dir(dir)), filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = datadir.Sync(path)
		}
		return err
	}))
}
