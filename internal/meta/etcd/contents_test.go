package etcd

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/sluicedb/sluice/internal/meta/store"
)

// writeDatabase returns a file that etcd has made of 300 writes, and what those were.
func writeDatabase(t *testing.T) (file []byte, written []store.Record) {
	path := filepath.Join(t.TempDir(), "db")
	b := backend.NewDefaultBackend(zap.NewNop(), path)
	kv := mvcc.NewStore(zap.NewNop(), b, &lease.FakeLessor{}, mvcc.StoreConfig{})
	for i := range 300 {
		r := store.Record{Key: fmt.Sprint("shard/", i%7*(i%2))}.With(map[string]int{"term": i})
		r.Revision = kv.Put([]byte(r.Key), r.Value, lease.NoLease)
		if written = append(written, r); i%50 == 0 {
			b.ForceCommit()
		}
	}
	_, _ = kv.Close(), b.Close()
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return file, written
}

func contentsAfter(written []store.Record) contents {
	c := contents{Revision: 1, Records: map[string]version{}}
	for _, r := range written {
		c.note(r)
	}
	return c
}

// Whatever passes must be a file that bbolt's own check passes, and that has the same records.
func TestDamageToADatabaseIsFoundOrHarmless(t *testing.T) {
	sound, written := writeDatabase(t)
	sealed, err := readContents(sound)
	if err != nil || !maps.Equal(sealed.Records, contentsAfter(written).Records) {
		t.Fatalf("a sound file reads as %v (%v)", sealed, err)
	}
	used, _, _ := openBolt(sound)
	random, path, found := rand.New(rand.NewPCG(1, 0)), filepath.Join(t.TempDir(), "db"), 0
	const tries = 4000
	for i := range tries {
		file, at := slices.Clone(used.pages), random.IntN(len(used.pages))
		switch i % 4 {
		case 0:
			clear(file[at/512*512:][:512])
		case 1:
			at = at/4096*4096 + at%64 // a page's header
			fallthrough
		default:
			file[at] ^= 1 << random.IntN(8)
		}
		read, err := readContents(file)
		if err != nil || sealed.vetReplayed(nil, read) != nil {
			found++
			continue
		}
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		db, err := bbolt.Open(path, 0, &bbolt.Options{NoFreelistSync: true}) // which walks the tree, as etcd's start does
		if err != nil {
			t.Fatalf("damage %d, at %d: %v", i, at, err)
		}
		if _ = db.Close(); !maps.Equal(read.Records, sealed.Records) {
			t.Fatalf("damage %d, at %d, changed a record", i, at)
		}
	}
	if found < tries/10 {
		t.Errorf("only %d of %d were found", found, tries)
	}
}

func TestWritesSinceTheSealAreJudgedByTheLog(t *testing.T) {
	_, written := writeDatabase(t)
	sealed := contentsAfter(written[:200])
	var entries []*raftpb.Entry
	for i, r := range written[200:] {
		won := r
		won.Revision = contentsAfter(written[:200+i]).Records[r.Key].Revision
		for _, swap := range []store.Record{won, won.With("loses")} {
			entries = append(entries, &raftpb.Entry{Data: pbutil.MustMarshalMessage(&pb.InternalRaftRequest{Txn: swapRequest(swap)})})
		}
	}
	if err := sealed.vetReplayed(entries, contentsAfter(written)); err != nil {
		t.Error(err)
	}
	changed := slices.Clone(written)
	changed[299] = changed[299].With("other")
	for name, read := range map[string][]store.Record{"lost": written[:299], "changed": changed} {
		if sealed.vetReplayed(entries, contentsAfter(read)) == nil {
			t.Errorf("the last write was %s, and that passed", name)
		}
	}
}
