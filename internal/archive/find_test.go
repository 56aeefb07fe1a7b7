package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/timestamp"
)

const year = 365 * 24 * time.Hour

// wrongFor publishes a point each minute from noon, by a clock that is off by so much at some of them.
func wrongFor(t rapid.TB, w *Publisher, count int, off map[int]time.Duration) (points []Point) {
	for i := range count {
		p := pointAfter(time.Duration(i) * time.Minute)
		p.Time = p.Time.Add(off[i])
		publish(t, w, p)
		points = append(points, p)
	}
	return points
}

func TestAClockThatWasWrongHidesNoLaterPoint(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		const count = 14
		path, err := os.MkdirTemp(root, "")
		check(t, err)
		w := &Publisher{Dir: Dir(path), Span: 3 * time.Minute}
		_, err = w.Dir.Prepare(0)
		check(t, err)
		// No wrong time is exactly another point's.
		off := rapid.MapOfN(rapid.IntRange(0, count-2), rapid.SampledFrom([]time.Duration{year, -year, 310 * time.Second, -320 * time.Second}), 1, 5).Draw(t, "off")
		points := wrongFor(t, w, count, off)
		files, _ := filepath.Glob(w.Dir.path(pointsDir, "*"))
		// The loss of the first file cannot be told from its expiry.
		lost := rapid.SliceOfNDistinct(rapid.SampledFrom(files[1:]), 0, 1, rapid.ID).Draw(t, "lost")
		for _, file := range lost {
			check(t, os.Remove(file))
		}
		want := func(moment time.Time, p Point) {
			if found, err := w.Dir.Find(moment); err != nil && len(lost) == 0 || err == nil && found.Tick != p.Tick {
				t.Fatalf("at %v: got %v, %v, want %v", moment, found, err, p)
			}
		}
		// What a clock has really shown is a fair answer once the other showing is lost.
		for _, d := range off {
			if len(lost) > 0 && d.Abs() < year {
				return
			}
		}
		for i, p := range points {
			if want(p.Time, p); off[i] == 0 {
				want(p.Time.Add(time.Second), p)
			}
		}
		want(noon.Add(100*year), points[count-1])
	})
}

func TestALeapOverAMomentDoesNotStandForRemovedPoints(t *testing.T) {
	w := prepared(t)
	wrongFor(t, w, 5, map[int]time.Duration{2: -year})
	if found, err := w.Dir.Find(noon.Add(-time.Hour)); err == nil {
		t.Errorf("got %v, which is later", found)
	}
}

// Releases up to 0.5.0 dated each point after the last, so theirs can all lie ahead.
func TestPointsThatLieAheadAreFoundAndRemoved(t *testing.T) {
	w := prepared(t)
	publish(t, w, pointAfter(0))
	var ahead Point
	for i := range time.Duration(3) {
		ahead = pointAfter((i + 1) * time.Minute)
		ahead.Time = noon.Add(year + i*time.Microsecond)
		publish(t, w, ahead)
	}
	w = &Publisher{Dir: w.Dir, Span: w.Span}
	for hour := range time.Duration(6) {
		publish(t, w, pointAfter((hour+1)*time.Hour))
	}
	check(t, w.Dir.Prune(noon.Add(6*time.Hour), timestamp.Timestamp{}, 6*time.Hour))
	if found, err := w.Dir.Find(ahead.Time); err != nil || found.Tick != ahead.Tick {
		t.Errorf("got %v, %v", found, err)
	}
	check(t, w.Dir.Prune(noon.Add(6*time.Hour), timestamp.Timestamp{}, 2*time.Hour))
	wantFound(t, w.Dir, 270*time.Minute, 4*time.Hour)
	if files, err := w.Dir.pointFiles(); err != nil || len(files) != 3 {
		t.Errorf("these are left: %v, %v", files, err)
	}
}

func TestPointsKeepTheirOrderAfterTheLatestIsLost(t *testing.T) {
	w := prepared(t)
	wrongFor(t, w, 4, map[int]time.Duration{1: year})
	check(t, os.Remove(w.Dir.path(latestFile)))
	publish(t, &Publisher{Dir: w.Dir, Span: w.Span}, pointAfter(time.Hour))
	wantFound(t, w.Dir, 30*time.Minute, 3*time.Minute)
	wantFound(t, w.Dir, 2*time.Hour, time.Hour)
}

// A fast clock has shown a moment at which the cluster was really down, and had gone further.
func TestAMomentThatCanMeanTwoPointsIsRefused(t *testing.T) {
	w := prepared(t)
	points := wrongFor(t, w, 6, map[int]time.Duration{1: time.Hour, 2: time.Hour})
	fast, last := points[1], points[5]
	wantBoth := func() {
		t.Helper()
		found, err := w.Dir.Find(fast.Time.Add(time.Second))
		if err == nil || !strings.Contains(err.Error(), Stamp(fast.Time)) || !strings.Contains(err.Error(), Stamp(last.Time)) {
			t.Errorf("got %v, %v", found, err)
		}
		wantFound(t, w.Dir, fast.Time.Sub(noon), fast.Time.Sub(noon))
		wantFound(t, w.Dir, last.Time.Sub(noon), last.Time.Sub(noon))
		wantFound(t, w.Dir, 30*time.Minute, last.Time.Sub(noon))
	}
	wantBoth()

	restarted := pointAfter(6 * time.Minute)
	restarted.Time = noon.Add(3 * time.Hour)
	publish(t, &Publisher{Dir: w.Dir, Span: w.Span}, restarted)
	wantBoth()
}
