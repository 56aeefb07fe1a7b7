package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/primary"
)

// The calls that reach a Shipper's Ready and Secure.
const (
	MethodReady  = "archive.ready"
	MethodSecure = "archive.secure"
)

const (
	// retryPause follows a point that failed before it had held any commit back.
	retryPause = interval / 4
	// secureTime is how long a point waits for its WAL to be archived.
	secureTime = time.Minute
	// filesPerKeep is into how many files the points are divided.
	filesPerKeep = 168
)

// Cutter publishes a point every second, and removes what is too old.
//
// It pauses commits on all shards, and only then asks each where its log ends, which ends that shard's pause.
// So there is a moment that follows the start of every commit in the point, and precedes every shard's position.
// All that such a commit rests on was logged by then: its prepares, its home's decision, and whatever it read.
type Cutter struct {
	Dir      archive.Dir
	Keep     time.Duration
	Topology *topology.Client
	Dialer   *link.Dialer

	mu       sync.Mutex
	progress Progress
}

// Progress says how fresh the archive is.
type Progress struct {
	// Latest is the time of the newest point, or zero.
	Latest time.Time `json:"latest,omitzero"`
	// Age is in seconds. Without a point, it counts from when the Cutter began.
	Age float64 `json:"age_seconds"`
	// Problem is why the last attempt at a point failed.
	Problem string `json:"problem,omitempty"`

	began time.Time
}

func (p Progress) String() string {
	text := "The archive has no restorable point yet."
	if !p.Latest.IsZero() {
		text = fmt.Sprintf("Latest restorable point: %s, %.1f s ago.", archive.Stamp(p.Latest), p.Age)
	}
	if p.Problem != "" {
		text += " The last attempt failed: " + p.Problem
	}
	return text
}

// Progress returns how fresh the archive is.
func (c *Cutter) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.progress
	p.Age = time.Since(cmp.Or(p.Latest, p.began)).Seconds()
	return p
}

func (c *Cutter) note(latest time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Latest, c.progress.Problem = cmp.Or(latest, c.progress.Latest), ""
	if err != nil {
		c.progress.Problem = err.Error()
	}
}

// Start begins to publish, until ctx ends. own is shard 0's Shipper, which finds out whose the archive is.
func (c *Cutter) Start(ctx context.Context, own *Shipper) {
	c.progress.began = time.Now()
	span := max(c.Keep/filesPerKeep, interval)
	go c.publish(ctx, own.Label, span)
	go func() {
		for alarm.Sleep(ctx, span) {
			now, _ := own.current()
			if _, owned := c.latest(own.Label); !owned || now.since == 0 {
				continue
			}
			if err := c.Dir.Prune(time.Now().Add(-c.Keep)); err != nil {
				slog.Warn("cannot remove old backups", "error", err)
			}
		}
	}()
}

// latest returns the time of the archive's newest point, if the archive is this cluster's.
func (c *Cutter) latest(own archive.Label) (at time.Time, owned bool) {
	if label, err := c.Dir.Label(); err != nil || label.Cluster != own.Cluster {
		return at, false
	}
	point, _ := c.Dir.Latest() // the first attempt at a point reports any failure
	return point.Time, true
}

func (c *Cutter) publish(ctx context.Context, own archive.Label, span time.Duration) {
	latest, _ := c.latest(own)
	c.note(latest, nil)
	publisher := archive.Publisher{Dir: c.Dir, Span: span}
	for pause := retryPause; alarm.Sleep(ctx, pause); {
		addrs, err := c.ready(ctx)
		if err != nil {
			c.note(time.Time{}, err)
			pause = retryPause
			continue
		}
		began := time.Now()
		point, err := c.take(ctx, addrs)
		if err == nil {
			err = publisher.Publish(point)
		}
		if err != nil {
			slog.Debug("no point was archived", "error", err)
			point.Time = time.Time{}
		}
		c.note(point.Time, err)
		pause = max(interval-time.Since(began), retryPause)
	}
}

// ready returns the primaries once all have answered, so that a shard that is down holds up no other.
func (c *Cutter) ready(ctx context.Context) ([]string, error) {
	layout := c.Topology.Current()
	addrs := make([]string, layout.Settled())
	for shard := range addrs {
		var ok bool
		if addrs[shard], _, ok = layout.Primary(shard); !ok {
			return nil, fmt.Errorf("shard %d has no primary", shard)
		}
	}
	return addrs, onAll(ctx, addrs, interval/2, func(ctx context.Context, shard int) error {
		return c.Dialer.Call(ctx, addrs[shard], MethodReady, struct{}{}, &struct{}{})
	})
}

func (c *Cutter) take(ctx context.Context, addrs []string) (archive.Point, error) {
	id, cuts := rand.Uint64(), make([]primary.Cut, len(addrs))
	unpaused := onAll(ctx, addrs, primary.PauseLimit, func(ctx context.Context, shard int) error {
		return c.Dialer.Call(ctx, addrs[shard], primary.MethodPause, id, &struct{}{})
	})
	point := archive.Point{Time: time.Now(), Shards: make([]archive.Place, len(addrs))}
	uncut := onAll(ctx, addrs, interval, func(ctx context.Context, shard int) error {
		return c.Dialer.Call(ctx, addrs[shard], primary.MethodCut, id, &cuts[shard])
	})
	if err := cmp.Or(unpaused, uncut); err != nil {
		return point, err
	}
	for _, cut := range cuts {
		if cut.Shards > len(cuts) {
			return point, errors.New("a split has just committed")
		}
		point.Tick = max(point.Tick, cut.Tick)
	}
	return point, onAll(ctx, addrs, secureTime, func(ctx context.Context, shard int) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go c.whileTerm(ctx, shard, cuts[shard].Term, cancel)
		return c.Dialer.Call(ctx, addrs[shard], MethodSecure, cuts[shard], &point.Shards[shard])
	})
}

// whileTerm calls over when a shard's term has ended, since a paused primary never answers.
func (c *Cutter) whileTerm(ctx context.Context, shard int, term uint64, over func()) {
	defer over()
	for {
		changed := c.Topology.Changed()
		if _, now, _ := c.Topology.Primary(shard); now > term {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// onAll calls f for all shards at once, and returns the lowest shard's error when all have returned.
func onAll(ctx context.Context, addrs []string, limit time.Duration, f func(context.Context, int) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	errs := make([]error, len(addrs))
	var calls sync.WaitGroup
	for shard := range addrs {
		calls.Go(func() {
			if err := f(ctx, shard); errors.Is(err, context.DeadlineExceeded) {
				errs[shard] = fmt.Errorf("shard %d has not answered within %v", shard, limit)
			} else if err != nil {
				errs[shard] = fmt.Errorf("shard %d: %w", shard, err)
			}
		})
	}
	calls.Wait()
	return cmp.Or(errs...)
}
