package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	pointsDir  = "points"
	latestFile = "latest"
	// nameTime sorts as the times do.
	nameTime = "20060102T150405.000000000Z"
	// nameEra comes before the time, in all eras but the first. It sorts after digits.
	nameEra = "e%09d-"
)

// Point is a consistent state of the whole cluster.
type Point struct {
	// Time follows the start of every transaction in the point, and those acknowledged before it are in.
	Time time.Time `json:"time"`
	// Era goes up whenever the clock has gone back. Within one, times rise.
	Era int `json:"era,omitzero"`
	// Previous is the Time of the point before, by which a loss is noticed.
	Previous time.Time `json:"previous,omitzero"`
	// Resumes marks the first point of a term of shard 0, before which the cluster may have been down.
	Resumes bool `json:"resumes,omitempty"`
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
	return fmt.Appendf(nil, "%s %s\n", checksum(text), text)
}

// fileName sorts as points do. A file is named for its first attempt at a point, which may have failed.
func fileName(era int, at time.Time) string {
	if era == 0 {
		return at.UTC().Format(nameTime)
	}
	return fmt.Sprintf(nameEra, era) + at.UTC().Format(nameTime)
}

func eraOf(file string) (era int) {
	_, _ = fmt.Sscanf(file, nameEra, &era) // the first has no number
	return era
}

// pointFiles lists pointsDir, which may have been lost.
func (d Dir) pointFiles() ([]string, error) {
	files, err := d.store().names(d.path(pointsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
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
		if string(sum) == checksum(text) && json.Unmarshal(text, &p) == nil {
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
	era   int
	began time.Time
	// tried is the time of the last point that may be in the file.
	tried time.Time
	// lost says that the file has gone, perhaps with its directory.
	lost      bool
	published bool
}

// ErrOldBase is Publish's error for a point whose base backup may be removed at any moment.
var ErrOldBase = errors.New("the point rests on an older base backup than the one before")

// Publish adds a point, and returns its time as the archive has it.
func (w *Publisher) Publish(p Point) (time.Time, error) {
	if err := w.publish(&p); err != nil {
		return time.Time{}, err
	}
	w.published = true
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
	p.Time, p.Previous, p.Resumes = p.Time.UTC(), latest.Time, !w.published && !latest.Time.IsZero()
	if p.Era, err = w.eraFor(p.Time, latest); err != nil {
		return err
	}
	if w.lost {
		if err := w.Dir.store().prepare(w.Dir.path(pointsDir)); err != nil {
			return err
		}
		w.lost, w.began = false, time.Time{}
	}
	if p.Era != w.era || p.Time.Sub(w.began) >= w.Span {
		w.file = w.Dir.store().grow(w.Dir.path(pointsDir, unique(fileName(p.Era, p.Time))))
		w.era, w.began = p.Era, p.Time
	}
	w.tried = p.Time
	if err := w.file.add(p.line()); err != nil {
		// It is mended only for the next point, before which the caller makes sure that this is no bare mount point.
		w.lost = errors.Is(err, fs.ErrNotExist)
		return err
	}
	return w.Dir.store().replace(w.Dir.path(latestFile), p.line())
}

// eraFor returns the era of a new point. Without a latest one, nothing says how far the times have got.
func (w *Publisher) eraFor(at time.Time, latest Point) (int, error) {
	era := max(latest.Era, w.era)
	if latest.Time.IsZero() && w.tried.IsZero() {
		files, err := w.Dir.pointFiles()
		if len(files) > 0 {
			era = eraOf(files[len(files)-1]) + 1
		}
		return era, err
	}
	if era == latest.Era && !at.After(latest.Time) || era == w.era && !at.After(w.tried) {
		era++
	}
	return era, nil
}

// Stamp writes a time as `sluice restore --to` takes it.
func Stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
