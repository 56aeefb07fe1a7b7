package archive

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func prepared(t *testing.T) *Publisher {
	dir := Dir(t.TempDir())
	_, err := dir.Prepare(0)
	check(t, err)
	return &Publisher{Dir: dir, Span: time.Hour}
}

// pointAfter is one of a cluster that has run since noon.
func pointAfter(d time.Duration) Point {
	return Point{Time: noon.Add(d), Tick: uint64(d.Microseconds())}
}

func wantFound(t *testing.T, d Dir, moment, want time.Duration) {
	t.Helper()
	if found, err := d.Find(noon.Add(moment)); err != nil || !found.Time.Equal(noon.Add(want)) {
		t.Errorf("at %v: got %v, %v", moment, found.Time, err)
	}
}

func TestAClockThatJumpsAheadRemovesNoPoint(t *testing.T) {
	const keep = 3 * time.Hour
	w := prepared(t)
	for hour := range time.Duration(6) {
		publish(t, w, pointAfter(hour*time.Hour))
	}
	jumped := pointAfter(5*time.Hour + time.Second)
	jumped.Time = jumped.Time.Add(year)
	publish(t, w, jumped)
	check(t, w.Dir.Prune(jumped.Time.Add(year), timestamp.Timestamp{Tick: jumped.Tick}, keep))
	wantFound(t, w.Dir, 2*time.Hour, 2*time.Hour)
	if _, err := w.Dir.Find(noon.Add(time.Hour)); err == nil {
		t.Error("a point that is too old has stayed")
	}

	// Back at the right time, a point must be announced as it is found.
	back := pointAfter(6 * time.Hour)
	if found, err := w.Dir.Find(publish(t, w, back)); err != nil || found.Tick != back.Tick {
		t.Errorf("got %v, %v", found, err)
	}
}

type refusingOnce struct {
	growing
	refused bool
}

func (r *refusingOnce) add(data []byte) error {
	if !r.refused {
		r.refused = true
		return errors.New("refused")
	}
	return r.growing.add(data)
}

func TestAFileWhoseFirstPointFailedHidesNoEarlierPoint(t *testing.T) {
	w := prepared(t)
	publish(t, w, pointAfter(0))
	w.began = noon.Add(time.Hour)
	w.file = &refusingOnce{growing: disk{}.grow(w.Dir.path(pointsDir, unique(w.began.Format(nameTime))))}
	if _, err := w.Publish(pointAfter(time.Hour)); err == nil {
		t.Fatal("it was published")
	}
	publish(t, w, pointAfter(90*time.Minute))
	wantFound(t, w.Dir, 70*time.Minute, 0)

	publish(t, w, pointAfter(10*time.Hour))
	check(t, w.Dir.Prune(noon.Add(3*time.Hour+10*time.Minute), timestamp.Timestamp{}, 2*time.Hour))
	wantFound(t, w.Dir, 70*time.Minute, 0)
}

// A new term may have opened the archive just before its predecessor's last point moved on to a new base backup.
func TestNoPointGoesBackToAnOlderBaseBackup(t *testing.T) {
	w := prepared(t)
	on := func(hour time.Duration, timeline uint64, start wal.LSN) Point {
		p := pointAfter(hour * time.Hour)
		p.Shards = []Place{{Timeline: timeline, LSN: 9 * wal.SegmentSize, Base: Base{Name: wal.SegmentName(2, start), Start: start}}}
		return p
	}
	older := on(2, 3, wal.SegmentSize)
	check(t, os.WriteFile(w.Dir.Shard(0).path(baseDir, older.Shards[0].Base.Name), nil, 0o600))
	publish(t, w, on(0, 2, 5*wal.SegmentSize))
	_, err := w.Publish(older)
	publish(t, w, on(3, 3, 8*wal.SegmentSize))
	check(t, w.Dir.Prune(noon.Add(3*time.Hour), timestamp.Timestamp{}, 2*time.Hour))
	if !errors.Is(err, ErrOldBase) {
		t.Errorf("it gave %v, and the point's base backup: %v", err, w.Dir.Shard(0).FindBase(older.Shards[0].Base))
	}
}

func TestPointsGoOnAfterTheirFolderIsLost(t *testing.T) {
	w := prepared(t)
	publish(t, w, pointAfter(time.Second))
	publish(t, w, pointAfter(2*time.Second))
	check(t, os.RemoveAll(w.Dir.path(pointsDir)))
	wantFound(t, w.Dir, time.Hour, 2*time.Second)
	if _, err := w.Publish(pointAfter(3 * time.Second)); err == nil {
		t.Error("a point was added to a file that is gone")
	}
	publish(t, w, pointAfter(4*time.Second))
	publish(t, w, pointAfter(5*time.Second))
	wantFound(t, w.Dir, 4*time.Second, 4*time.Second)
	if found, err := w.Dir.Find(noon.Add(time.Second)); err == nil {
		t.Errorf("a lost point was found at %v", found.Time)
	}
}
