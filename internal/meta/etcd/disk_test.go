package etcd

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
)

// A full disk tears the last record, and then has no room for the copy that the repair makes.
func TestLogThatAFullDiskHasTornIsNoDamage(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, memberPrefix+"a")
	writeLog(t, dir, raftpb.ConfChangeAddNode, 5)
	files, _ := filepath.Glob(filepath.Join(etcddir.ToWALDir(dir), "*.wal"))
	content, err := os.ReadFile(files[0])
	end, backup := len(bytes.TrimRight(content, "\x00")), files[0]+".broken"
	if err := errors.Join(err, os.Truncate(files[0], int64(end-2)), os.Symlink("/dev/full", backup)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := newestLog(root); err == nil || isDamage(err) || !lacksSpace(err.Error()) {
		t.Errorf("without space it gave %v", err)
	}
	if err := os.Remove(backup); err != nil {
		t.Fatal(err)
	}
	if newest, end, err := newestLog(root); newest != dir || end.Index != 5 {
		t.Errorf("with space it gave %q, %v and %v", newest, end, err)
	}
}
