package etcd

import (
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestFounder(t *testing.T) {
	wait := func(addr string, term, index uint64) state {
		return state{Addr: addr, Phase: waiting, Nodes: "a,b,c", Wait: "first", Log: position{term, index}}
	}
	otherList := wait("c", 1, 1)
	otherList.Nodes = "a,c,d"
	for name, c := range map[string]struct {
		survey survey
		want   string
	}{
		"all empty":            {survey{wait("a", 0, 0), wait("b", 0, 0), wait("c", 0, 0)}, "a"},
		"term before index":    {survey{wait("a", 2, 90), wait("b", 3, 7), wait("c", 0, 0)}, "b"},
		"longest of a term":    {survey{wait("a", 3, 7), wait("b", 3, 7), wait("c", 3, 8)}, "c"},
		"one does not answer":  {survey{wait("a", 3, 7), wait("b", 3, 7), {Addr: "c"}}, ""},
		"one still runs":       {survey{wait("a", 3, 7), wait("b", 3, 7), {Addr: "c", Nodes: "a,b,c", Phase: running}}, ""},
		"one lists other ones": {survey{wait("a", 3, 7), wait("b", 3, 7), otherList}, ""},
	} {
		if got, _ := c.survey.founder(c.survey); got != c.want {
			t.Errorf("%s: the founder is %q, want %q", name, got, c.want)
		}
		earlier := slices.Clone(c.survey)
		earlier[1].Wait = "another"
		if got, ok := c.survey.founder(earlier); ok {
			t.Errorf("%s: %s founds although a node may have run between the surveys", name, got)
		}
	}
}

// writeLog writes a log of the given length, of which only the first entry, which adds its owner, is marked committed.
func writeLog(t *testing.T, dir string, added raftpb.ConfChangeType, length uint64) {
	const owner uint64 = 7
	log, err := wal.Create(zap.NewNop(), etcddir.ToWALDir(dir), pbutil.MustMarshalMessage(&etcdserverpb.Metadata{NodeID: new(owner)}))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var entries []*raftpb.Entry
	for index := range length {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1)})
	}
	entries[0].Type = raftpb.EntryConfChange.Enum()
	entries[0].Data = pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: &added, NodeId: new(owner)})
	if err := log.Save(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(1))}, entries); err != nil {
		t.Fatal(err)
	}
}

func TestFoundingKeepsTheWholeLogOfAVoter(t *testing.T) {
	root := t.TempDir()
	want := filepath.Join(root, "etcd-b")
	writeLog(t, filepath.Join(root, "etcd-a"), raftpb.ConfChangeAddNode, 3)
	writeLog(t, want, raftpb.ConfChangeAddNode, 5)
	writeLog(t, filepath.Join(root, "etcd-c"), raftpb.ConfChangeAddLearnerNode, 9)
	dir, end, err := newestLog(root)
	if err != nil || dir != want || end != (position{2, 5}) {
		t.Fatalf("the newest log is %s, to %v (%v)", dir, end, err)
	}
	if err := commitLog(dir); err != nil {
		t.Fatal(err)
	}
	log, hard, _, err := openLog(dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := log.Close(); err != nil || hard.GetCommit() != 5 {
		t.Errorf("committed up to %d, want 5 (%v)", hard.GetCommit(), err)
	}
}
