package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// tickSlack is by how much a wall clock that does not jump may outrun the ticks, from one point to the next.
const tickSlack = 2 * time.Second

// Find returns the last point at or before a moment, and refuses if a later such point may have been lost.
//
// A clock that jumps can pass a moment more than once. The ticks tell whether it showed that moment, or only leapt over it.
// If it showed it twice, the time counts that agrees best with the clock as it last was.
// If it showed it once, and the cluster seems to have been down at that moment too, nothing tells which is meant.
func (d Dir) Find(moment time.Time) (Point, error) {
	latest, noLatest := d.Latest()
	points, err := d.pointsAround(moment)
	if err != nil {
		return Point{}, err
	}
	if noLatest == nil {
		points = append(points, latest)
	}
	slices.SortFunc(points, func(a, b Point) int { return cmp.Or(cmp.Compare(a.Era, b.Era), a.Time.Compare(b.Time)) })
	points = slices.CompactFunc(points, func(a, b Point) bool { return a.Era == b.Era && a.Time.Equal(b.Time) })
	if len(points) == 0 {
		return Point{}, noLatest
	}
	s := search{moment: moment, first: points[0], last: points[len(points)-1]}
	for i, p := range points {
		step := step{from: p}
		if i+1 < len(points) {
			step.to = &points[i+1]
		}
		s.consider(step)
	}
	switch lost := s.lost(); {
	case lost != nil:
		return Point{}, fmt.Errorf("the points between %s and %s are missing from %s, or damaged", Stamp(lost.from.Time), Stamp(lost.to.Time), d.path(pointsDir))
	case s.best == nil, !s.showed(*s.best) && moment.Before(s.first.Time) && !s.last.Time.Before(s.first.Time):
		return Point{}, fmt.Errorf("the archive has no point at or before %s: the first in %s is at %s", Stamp(moment), d.path(pointsDir), Stamp(s.first.Time))
	case s.down != nil && s.showed(*s.best) && !s.best.from.Time.Equal(moment):
		return Point{}, fmt.Errorf("a clock has jumped, so %s can mean two points: give %s for the one when the clock showed that time, or %s for the last before the cluster stopped",
			Stamp(moment), Stamp(s.best.from.Time), Stamp(s.down.from.Time))
	case s.best.to == nil && noLatest != nil:
		return Point{}, noLatest
	case s.best.from.Time.Equal(moment):
		return s.best.from, nil
	}
	postdated, err := d.lastPostdated(moment, s.best.from)
	if err == nil && postdated != nil {
		err = fmt.Errorf("a clock has gone back under an earlier release, so %s can mean any point from %s to %s: give one of those times",
			Stamp(moment), Stamp(s.best.from.Time), Stamp(postdated.Time))
	}
	return s.best.from, err
}

// lastPostdated returns a point that bears a later time than a moment, and may have been made before it. Once the clock had gone back, releases up
// to 0.5.0 dated each point a microsecond after the last. The ticks since the first point tell how early it can have been, since stops only add time.
func (d Dir) lastPostdated(moment time.Time, found Point) (last *Point, err error) {
	files, err := d.pointFiles()
	if files = slices.DeleteFunc(files, func(name string) bool { return eraOf(name) > 0 }); err != nil || found.Era > 0 || len(files) == 0 {
		return nil, err
	}
	oldest, err := d.readPoints(files[0])
	if err != nil {
		return nil, err
	}
	origin := append(oldest, found)[0]
	later, _ := slices.BinarySearch(files, fileName(0, found.Time.Add(1)))
	for _, name := range files[max(later-1, 0):] {
		points, err := d.readPoints(name)
		if err != nil {
			return nil, err
		}
		for _, p := range points {
			switch {
			case !p.Time.After(moment):
			case p.Resumes, origin.Time.Add(p.elapsed() - origin.elapsed()).After(moment.Add(tickSlack)): // only later releases mark a term
				return last, nil
			case p.Time.Sub(p.Previous) == time.Microsecond:
				last = &p
			}
		}
	}
	return last, nil
}

// step leads from a point to the next that was read, if any.
type step struct {
	from Point
	to   *Point
}

func (s step) changesEra() bool { return s.to != nil && s.to.Era != s.from.Era }

func (s step) skipsPoints() bool {
	if s.changesEra() {
		return !s.to.Previous.IsZero() && !s.to.Previous.Equal(s.from.Time)
	}
	return s.to != nil && s.to.Previous.After(s.from.Time)
}

// ran is for how long the cluster did.
func (s step) ran() time.Duration {
	if s.to == nil {
		return 0
	}
	return s.to.elapsed() - s.from.elapsed()
}

// search finds the step in which a moment lies.
type search struct {
	moment      time.Time
	first, last Point
	best        *step
	// broken is a step whose lost points may have had the moment.
	broken *step
	// down is a step in which the cluster may have been stopped at the moment.
	down *step
}

func (s *search) consider(c step) {
	since := s.moment.Sub(c.from.Time)
	passes := since >= 0 && (c.to == nil || c.to.Time.After(s.moment) || since == 0 || c.changesEra() && since < c.ran())
	if c.skipsPoints() && (passes || c.changesEra() && (c.to.Time.After(s.moment) || s.moment.Sub(c.to.Previous) <= c.ran())) {
		s.broken = &c
	}
	if passes && !s.showed(c) && (c.to == nil || c.to.Resumes) {
		s.down = &c
	}
	if passes && (s.best == nil || s.isBetter(c, *s.best)) {
		s.best = &c
	}
}

func (s *search) showed(c step) bool { return s.moment.Sub(c.from.Time) <= c.ran()+tickSlack }

func (s *search) isBetter(a, b step) bool {
	switch {
	case a.from.Time.Equal(s.moment) || b.from.Time.Equal(s.moment): // as `sluice status` has announced it
		return a.from.Time.After(b.from.Time)
	case s.showed(a) != s.showed(b):
		return s.showed(a)
	case s.showed(a):
		return s.drift(a.from) < s.drift(b.from)
	}
	return a.from.Time.After(b.from.Time)
}

// drift is how far the clock has moved against the ticks since a point.
func (s *search) drift(p Point) time.Duration {
	return s.last.Time.Sub(p.Time.Add(s.last.elapsed() - p.elapsed())).Abs()
}

// lost returns a step that lacks points which could be the answer.
func (s *search) lost() *step {
	switch {
	case s.best == nil:
		return nil
	case s.best.skipsPoints():
		return s.best
	case !s.showed(*s.best):
		return s.broken
	}
	return nil
}

// pointsAround returns, of each era, the points on both sides of a moment. Where eras meet it has both ends too.
func (d Dir) pointsAround(moment time.Time) (points []Point, err error) {
	files, err := d.pointFiles()
	read := map[string][]Point{}
	// seek reads files until one begins with a point that fits.
	seek := func(names []string, fits func(Point) bool) {
		for _, name := range names {
			found, known := read[name]
			if !known && err == nil {
				found, err = d.readPoints(name)
				read[name], points = found, append(points, found...)
			}
			if len(found) > 0 && fits(found[0]) {
				return
			}
		}
	}
	for rest := files; len(rest) > 0; {
		era := eraOf(rest[0])
		size := cmp.Or(max(slices.IndexFunc(rest, func(name string) bool { return eraOf(name) != era }), 0), len(rest))
		names := rest[:size]
		later, _ := slices.BinarySearch(names, fileName(era, moment.Add(1)))
		seek(backward(names[:later]), func(p Point) bool { return !p.Time.After(moment) })
		seek(names[later:], func(p Point) bool { return p.Time.After(moment) })
		if size < len(files) {
			seek(names, func(Point) bool { return true })
			seek(backward(names), func(Point) bool { return true })
		}
		rest = rest[size:]
	}
	return points, err
}

func backward(names []string) []string {
	names = slices.Clone(names)
	slices.Reverse(names)
	return names
}
