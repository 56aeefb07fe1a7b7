package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// outdated is an archive whose shards each have some segments that no point needs, and one that the latest does.
// Each request passes through delay.
func outdated(t testing.TB, shards, segments, parts int, delay func(*http.Request)) (*pagedStore, Dir) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	point, store := pointAfter(0), &pagedStore{pageSize: 1000}
	for shard := range shards {
		point.Shards = append(point.Shards, Place{Base: Base{Start: wal.LSN(segments) * wal.SegmentSize}})
		for i := range (segments + 1) * parts {
			store.keys = append(store.keys, fmt.Sprintf("a/shard-%d/wal/%s.WRITER/%d", shard, wal.SegmentName(1, wal.LSN(i/parts)*wal.SegmentSize), i))
		}
	}
	points := "a/points/" + unique(fileName(0, noon)) + "/" + fmt.Sprintf(partName, 0, 1)
	store.keys, store.contents = append(store.keys, points), map[string][]byte{points: point.line(), "a/latest": point.line()}
	slices.Sort(store.keys)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		delay(r)
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return store, Dir("s3://backups/a?region=here&endpoint=" + server.URL)
}

func pruneAll(d Dir) error {
	return d.Prune(noon.Add(time.Hour), timestamp.Timestamp{Tick: uint64(time.Hour.Microseconds())}, time.Minute)
}

// The store answers no deletion until it has those of many shards.
func TestShardsArePrunedSideBySide(t *testing.T) {
	const shards = 64
	var asked atomic.Int32
	enough := make(chan struct{})
	store, dir := outdated(t, shards, 1, 3, func(r *http.Request) {
		if r.Method != http.MethodDelete {
			return
		}
		if asked.Add(1) == filesAtOnce {
			close(enough)
		}
		select {
		case <-enough:
		case <-r.Context().Done():
		}
	})
	check(t, pruneAll(dir))
	store.change(func() {
		kept := func(key string) bool { return strings.Contains(key, wal.SegmentName(1, wal.SegmentSize)) }
		if others := slices.DeleteFunc(slices.Clone(store.keys), kept); len(store.keys) != 3*shards+1 || len(others) != 1 {
			t.Errorf("%d objects are left, among them %v", len(store.keys), others)
		}
	})
}

// BenchmarkPruning takes 64 shards in a store that answers after 25 ms.
func BenchmarkPruning(b *testing.B) {
	const shards, segments, parts = 64, 8, 16
	for b.Loop() {
		b.StopTimer()
		_, dir := outdated(b, shards, segments, parts, func(*http.Request) { time.Sleep(25 * time.Millisecond) })
		b.StartTimer()
		if err := pruneAll(dir); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*shards*segments*parts)/b.Elapsed().Seconds(), "objects/s")
}
