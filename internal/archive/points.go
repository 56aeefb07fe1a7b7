package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	pointsDir  = "points"
	latestFile = "latest"
	// nameTime sorts as the times do.
	nameTime = "20060102T150405.000000000Z"
)

// Point is a consistent state of the whole cluster.
type Point struct {
	// Time follows the start of every transaction in the point, and those acknowledged before it are in.
	Time time.Time `json:"time"`
	// Previous is the Time of the point before, by which a loss is noticed.
	Previous time.Time `json:"previous,omitzero"`
	// Tick is no lower than that of any commit in the point, and tells for how long the cluster had run.
	Tick   uint64  `json:"tick"`
	Shards []Place `json:"shards"`
}

// Place is one shard's part of a Point. The archive has all the WAL from Base to there.
type Place struct {
	Timeline uint64  `json:"timeline"`
	LSN      wal.LSN `json:"lsn"`
	Base     Base    `json:"base"`
}

func (p Point) line() []byte {
	text, _ := json.Marshal(p)
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(text), text)
}

// readPoints returns the sound points of a file in pointsDir.
func (d Dir) readPoints(name string) ([]Point, error) {
	file, err := d.store().readGrown(d.path(pointsDir, name))
	return parsePoints(file), err
}

func parsePoints(file []byte) (points []Point) {
	for line := range bytes.Lines(file) {
		sum, text, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		var p Point
		if string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) && json.Unmarshal(text, &p) == nil {
			points = append(points, p)
		}
	}
	return points
}

// ErrNoPoint is wrapped by the error for an archive that does not say what its newest point is.
var ErrNoPoint = errors.New("the archive names no latest point")

// Latest returns the newest point.
func (d Dir) Latest() (Point, error) {
	file, err := d.store().read(d.path(latestFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Point{}, err
	}
	points := parsePoints(file)
	if len(points) == 0 {
		return Point{}, fmt.Errorf("%w: %s is missing or damaged", ErrNoPoint, d.path(latestFile))
	}
	return points[0], nil
}

// Publisher adds points to an archive.
type Publisher struct {
	Dir Dir
	// Span is how much time one file covers. Old points are removed a file at a time.
	Span time.Duration

	file  growing
	began time.Time
	// lost says that the file has gone, perhaps with its directory.
	lost bool
}

// ErrOldBase is Publish's error for a point whose base backup may be removed at any moment.
var ErrOldBase = errors.New("the point rests on an older base backup than the one before")

// Publish adds a point, and returns the time under which it is found.
func (w *Publisher) Publish(p Point) (time.Time, error) {
	if err := w.publish(&p); err != nil {
		return time.Time{}, err
	}
	return p.Time, nil
}

func (w *Publisher) publish(p *Point) error {
	latest, err := w.Dir.Latest()
	if err != nil && !errors.Is(err, ErrNoPoint) {
		return err
	}
	// The publisher may have been paused, and deposed, since it took the point.
	for shard, place := range latest.Shards {
		if shard >= len(p.Shards) || p.Shards[shard].Timeline < place.Timeline || p.Shards[shard].LSN < place.LSN {
			return errors.New("the archive already has a later point")
		}
		if p.Shards[shard].Base.Precedes(place.Base) {
			return ErrOldBase
		}
	}
	p.Time, p.Previous = p.Time.UTC(), latest.Time
	// After a clock has gone back, a later time is the safe one: a restore then holds less.
	if !p.Time.After(p.Previous) {
		p.Time = p.Previous.Add(time.Microsecond)
	}
	if w.lost {
		if err := w.Dir.store().prepare(w.Dir.path(pointsDir)); err != nil {
			return err
		}
		w.lost, w.began = false, time.Time{}
	}
	if p.Time.Sub(w.began) >= w.Span {
		w.file, w.began = w.Dir.store().grow(w.Dir.path(pointsDir, unique(p.Time.Format(nameTime)))), p.Time
	}
	if err := w.file.add(p.line()); err != nil {
		// It is mended only for the next point, before which the caller makes sure that this is no bare mount point.
		w.lost = errors.Is(err, fs.ErrNotExist)
		return err
	}
	return w.Dir.store().replace(w.Dir.path(latestFile), p.line())
}

// Find returns the last point at or before a moment, and refuses if a later such point may have been lost.
func (d Dir) Find(moment time.Time) (Point, error) {
	latest, noLatest := d.Latest()
	points, err := d.pointsAround(moment)
	if err != nil {
		return Point{}, err
	}
	if noLatest == nil {
		points = append(points, latest)
	}
	slices.SortFunc(points, func(a, b Point) int { return a.Time.Compare(b.Time) })
	next := slices.IndexFunc(points, func(p Point) bool { return p.Time.After(moment) })
	switch {
	case next < 0 && noLatest != nil:
		return Point{}, noLatest
	case next < 0:
		return points[len(points)-1], nil
	case next == 0:
		return Point{}, fmt.Errorf("the archive has no point at or before %s: the first in %s is at %s",
			Stamp(moment), d.path(pointsDir), Stamp(points[0].Time))
	case points[next].Previous.After(points[next-1].Time):
		return Point{}, fmt.Errorf("the points between %s and %s are missing from %s, or damaged",
			Stamp(points[next-1].Time), Stamp(points[next].Time), d.path(pointsDir))
	}
	return points[next-1], nil
}

// pointsAround reads files until it has a point on each side of a moment.
// A file is named for its first attempt at a point, which may have failed.
func (d Dir) pointsAround(moment time.Time) (points []Point, err error) {
	files, err := d.store().names(d.path(pointsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	later, _ := slices.BinarySearch(files, moment.UTC().Add(1).Format(nameTime))
	slices.Reverse(files[:later])
	for side, names := range [][]string{files[:later], files[later:]} {
		for _, name := range names {
			found, err := d.readPoints(name)
			if err != nil {
				return nil, err
			}
			if points = append(points, found...); len(found) > 0 && found[0].Time.After(moment) == (side == 1) {
				break
			}
		}
	}
	return points, nil
}

// Stamp writes a time as `sluice restore --to` takes it.
func Stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
