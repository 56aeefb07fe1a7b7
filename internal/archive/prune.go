package archive

import (
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// Prune removes what no restore to the last keep before now needs. The latest point always stays.
// A clock can jump, so the cluster must also have run for that long since a point that goes. tick is a recent one.
func (d Dir) Prune(now time.Time, tick timestamp.Timestamp, keep time.Duration) error {
	latest, err := d.Latest()
	if errors.Is(err, ErrNoPoint) {
		return nil
	} else if err != nil {
		return err
	}
	files, err := d.store().names(d.path(pointsDir))
	if err != nil || len(files) == 0 {
		return err
	}
	horizon, first := now.Add(-keep), len(files)-1
	var oldest []Point
	for ; first >= 0; first-- {
		if files[first] >= fileName(eraOf(files[first]), horizon.Add(1)) {
			continue
		}
		if oldest, err = d.readPoints(files[first]); err != nil {
			return err
		}
		if len(oldest) > 0 && !oldest[0].Time.After(horizon) && oldest[0].elapsed() <= max(latest.elapsed(), tick.Elapsed())-keep {
			break
		}
	}
	if first < 0 {
		return nil
	}
	// Points go first, so that none is ever listed without its files.
	if err := removeBefore(d.store(), d.path(pointsDir), files[first]); err != nil {
		return err
	}
	for shard, place := range latest.Shards {
		base := place.Base
		for _, p := range oldest {
			if shard >= len(p.Shards) { // it was split off later, so all that it has may be needed
				base = Base{}
				break
			}
			base.Name, base.Start = min(base.Name, p.Shards[shard].Base.Name), min(base.Start, p.Shards[shard].Base.Start)
		}
		err = errors.Join(err, d.Shard(shard).prune(base))
	}
	return err
}

func (p Point) elapsed() time.Duration { return timestamp.Timestamp{Tick: p.Tick}.Elapsed() }

// prune removes what precedes a base backup.
func (s Shard) prune(base Base) error {
	return errors.Join(removeBefore(s.store, s.path(baseDir), base.Name), s.pruneLog(base.Start))
}

func (s Shard) pruneLog(start wal.LSN) error {
	_, first, _ := splitSegment(wal.SegmentName(0, start))
	var failure error
	err := s.store.walk(s.path(walDir), "", func(name string) string {
		timeline, number, ok := splitSegment(name)
		if !ok {
			return name
		}
		if number >= first {
			return pastTimeline(timeline)
		}
		if failure = s.store.remove(s.path(walDir, name)); failure != nil {
			return stop
		}
		return name
	})
	return errors.Join(err, failure)
}

func removeBefore(s store, dir, kept string) error {
	files, err := s.names(dir)
	for _, name := range files {
		if err == nil && name < kept {
			err = s.remove(dir + "/" + name)
		}
	}
	return err
}
