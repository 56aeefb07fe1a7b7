package archive

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// Points go first, so that none is ever listed without its files, and in order, since a gap counts as damage.
	for _, name := range files[:first] {
		if err := d.store().remove(d.path(pointsDir, name)); err != nil {
			return err
		}
	}
	r := newRemover(d.store())
	for shard, place := range latest.Shards {
		base := place.Base
		for _, p := range oldest {
			if shard >= len(p.Shards) { // it was split off later, so all that it has may be needed
				base = Base{}
				break
			}
			base.Name, base.Start = min(base.Name, p.Shards[shard].Base.Name), min(base.Start, p.Shards[shard].Base.Start)
		}
		err = errors.Join(err, d.Shard(shard).prune(r, base))
	}
	return errors.Join(err, r.wait())
}

func (p Point) elapsed() time.Duration { return timestamp.Timestamp{Tick: p.Tick}.Elapsed() }

// prune removes what precedes a base backup.
func (s Shard) prune(r *remover, base Base) error {
	return errors.Join(r.removeBefore(s.path(baseDir), base.Name), s.pruneLog(r, base.Start))
}

func (s Shard) pruneLog(r *remover, start wal.LSN) error {
	_, first, _ := splitSegment(wal.SegmentName(0, start))
	dir := s.path(walDir)
	return s.store.walk(dir, "", func(name string) string {
		switch timeline, number, ok := splitSegment(name); {
		case ok && number >= first:
			return pastTimeline(timeline)
		case ok && !r.remove(dir, name):
			return stop
		}
		return name
	})
}

// filesAtOnce is how many files are removed side by side, each by one request at a time. A busy shard adds about
// one object a second. So at 25 ms a request this keeps up with a thousand, and stays below Amazon's 3,500 writes a second.
const filesAtOnce = 32

// remover removes files side by side. It gives a directory up at its first failure.
type remover struct {
	store    store
	removals errgroup.Group
	failed   sync.Map
}

func newRemover(s store) *remover {
	r := &remover{store: s}
	r.removals.SetLimit(filesAtOnce)
	return r
}

// remove reports whether it has begun to.
func (r *remover) remove(dir, name string) bool {
	if _, failed := r.failed.Load(dir); failed {
		return false
	}
	r.removals.Go(func() error {
		err := r.store.remove(dir + "/" + name)
		if err != nil {
			r.failed.Store(dir, nil)
		}
		return err
	})
	return true
}

func (r *remover) removeBefore(dir, kept string) error {
	files, err := r.store.names(dir)
	for _, name := range files {
		if name < kept {
			r.remove(dir, name)
		}
	}
	return err
}

func (r *remover) wait() error { return r.removals.Wait() }
