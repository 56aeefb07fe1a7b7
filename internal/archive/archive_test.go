package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/wal"
)

var label = Label{Cluster: "one", Shards: 1, Replicas: 1, Postgres: 15}

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func publish(t rapid.TB, w *Publisher, p Point) time.Time {
	t.Helper()
	at, err := w.Publish(p)
	check(t, err)
	return at
}

func TestOnlyADirectoryOfOneCluster(t *testing.T) {
	var dir Dir
	if err := dir.Set("ftp://host/path"); err == nil || !strings.Contains(err.Error(), "must be a directory") {
		t.Errorf("another kind of URL: %v", err)
	}
	check(t, dir.Set(t.TempDir()))
	for _, cluster := range []string{"one", "one", "two"} {
		label := label
		label.Cluster = cluster
		if _, err := dir.Claim(label); (err == nil) != (cluster == "one") {
			t.Errorf("cluster %s: %v", cluster, err)
		}
	}
}

// Whatever is lost, Find gives the right point or none.
func TestFindNeverPassesOverALostPoint(t *testing.T) {
	epoch := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		path, err := os.MkdirTemp(root, "")
		check(t, err)
		dir := Dir(path)
		_, err = dir.Prepare(0)
		check(t, err)
		publisher := Publisher{Dir: dir, Span: 3 * time.Second}
		count := rapid.IntRange(1, 8).Draw(t, "points")
		for i := range count {
			publish(t, &publisher, Point{Time: epoch.Add(time.Duration(i) * time.Second), Tick: uint64(i)})
		}
		files, _ := filepath.Glob(dir.path(pointsDir, "*"))
		harmed := rapid.SliceOfNDistinct(rapid.SampledFrom(append(files, dir.path(latestFile))), 0, 2, rapid.ID).Draw(t, "harmed")
		for _, file := range harmed {
			text, err := os.ReadFile(file)
			check(t, err)
			at := rapid.IntRange(0, len(text)-1).Draw(t, "offset")
			if rapid.Bool().Draw(t, "cut") {
				text = text[:at]
			} else {
				text[at] ^= 1
			}
			check(t, os.WriteFile(file, text, 0o600))
		}
		for half := range 2*count + 1 {
			found, err := dir.Find(epoch.Add(time.Duration(half) * time.Second / 2))
			if err != nil && len(harmed) == 0 || err == nil && int(found.Tick) != min(half/2, count-1) {
				t.Fatalf("at %d half seconds: point %d, %v", half, found.Tick, err)
			}
		}
	})
}

func TestAPointThatComesLateIsNotTakenForANewOne(t *testing.T) {
	dir := Dir(t.TempDir())
	_, err := dir.Prepare(0)
	check(t, err)
	deposed, current, now := Publisher{Dir: dir, Span: time.Hour}, Publisher{Dir: dir, Span: time.Hour}, time.Now()
	publish(t, &current, Point{Time: now, Shards: []Place{{Timeline: 3, LSN: 200}}})
	if _, err := deposed.Publish(Point{Time: now.Add(-time.Minute), Shards: []Place{{Timeline: 2, LSN: 100}}}); err == nil {
		t.Error("it was published")
	}
	// A clock that has gone back is another matter.
	publish(t, &current, Point{Time: now.Add(-time.Minute), Shards: []Place{{Timeline: 3, LSN: 300}}})
	if found, err := dir.Find(now.Add(time.Second)); err != nil || found.Shards[0].LSN != 300 {
		t.Errorf("got %v, %v", found, err)
	}
}

func TestAShortCopyDoesNotHideAWholeOne(t *testing.T) {
	shard, err := Dir(t.TempDir()).Prepare(0)
	check(t, err)
	name := wal.SegmentName(2, 0)
	for _, pieces := range [][]string{{"ab"}, {"ab", "cd", "ef"}, {"a"}} {
		segment := shard.NewSegment(wal.History{Timeline: 2}, 0)
		for _, piece := range pieces {
			check(t, segment.Add([]byte(piece)))
		}
	}
	log, err := shard.Log(wal.History{Timeline: 2}, 0, 0)
	check(t, err)
	if data, err := log.Read(name, 5); string(data) != "abcde" {
		t.Errorf("got %q, %v", data, err)
	}
	if _, err := log.Read(name, 7); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("past the end: %v", err)
	}
}

func FuzzPieces(f *testing.F) {
	f.Add([]byte("first"), []byte{0, 0, 0, 9, 1})
	f.Add([]byte("first"), encodePiece([]byte("second"))[:12])
	f.Fuzz(func(t *testing.T, data, tail []byte) {
		if got := decodePieces(append(encodePiece(data), tail...)); !bytes.HasPrefix(got, data) {
			t.Errorf("got %q after writing %q", got, data)
		}
	})
}

func TestNoFlippedBitChangesALabel(t *testing.T) {
	dir, want := Dir(t.TempDir()), label
	_, err := dir.Claim(want)
	check(t, err)
	want.Format = format
	path := dir.path(labelFile)
	text, err := os.ReadFile(path)
	check(t, err)
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		check(t, os.WriteFile(path, flipped, 0o600))
		if got, err := dir.Label(); err == nil && got != want || err != nil && !strings.Contains(err.Error(), labelFile) {
			t.Fatalf("%s gave %v, %v", flipped, got, err)
		}
	}
	check(t, os.WriteFile(path, []byte(`{"format":1,"cluster":"one","shards":1,"replicas":1,"postgres":15}`), 0o600))
	if _, err := dir.Identify(want); err != nil {
		t.Errorf("a label from before there were checksums: %v", err)
	}
}
