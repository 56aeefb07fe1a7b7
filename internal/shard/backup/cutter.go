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
	"github.com/sluicedb/sluice/internal/timestamp"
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
	// Own is shard 0's Shipper, which finds out whose the archive is.
	Own      *Shipper
	Topology *topology.Client
	Dialer   *link.Dialer
	// Clock gives a recent tick, since those of idle shards stand still.
	Clock func() timestamp.Timestamp

	// audits has one for each shard, and belongs to publish.
	audits []*audit

	mu       sync.Mutex
	progress Progress
}

type audit struct {
	archive.Auditor
	// failed is set until the shard is told.
	failed bool
}

// Progress says how fresh the archive is.
type Progress struct {
	// Latest is the time of the newest point, or zero.
	Latest time.Time `json:"latest,omitzero"`
	// Age is in seconds. Without a point, it counts from when the Cutter began.
	Age float64 `json:"age_seconds"`
	// Problem is why the last attempt at a point failed.
	Problem string `json:"problem,omitempty"`

	since time.Time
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
	p.Age = time.Since(p.since).Seconds()
	return p
}

// note takes the time under which a point is found, and the same by a clock that does not jump.
func (c *Cutter) note(latest, taken time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !latest.IsZero() {
		c.progress.Latest, c.progress.since = latest, taken
	}
	if c.progress.Problem = ""; err != nil {
		c.progress.Problem = err.Error()
	}
}

// steady returns a past time whose age no jump of the clock changes. One that lies ahead counts as that old.
func steady(t time.Time) time.Time { return time.Now().Add(-time.Since(t).Abs()) }

// Start begins to publish, until ctx ends.
func (c *Cutter) Start(ctx context.Context) {
	c.progress.since = time.Now()
	span := max(c.Own.Keep/filesPerKeep, interval)
	go c.publish(ctx, span)
	go func() {
		for alarm.Sleep(ctx, span) {
			if !c.Own.owns() {
				continue
			}
			if err := c.Own.Dir.Prune(time.Now(), c.Clock(), c.Own.Keep); err != nil {
				slog.Warn("cannot remove old backups", "error", err)
			}
		}
	}()
}

// identify returns the archive's identity, if it is still the one that shard 0 has opened.
func (c *Cutter) identify() (string, error) {
	now, _ := c.Own.current()
	err := now.failure
	if err == nil && now.since == 0 {
		err = errNoBase
	}
	if err == nil {
		var found string
		if found, err = c.Own.Dir.Identify(c.Own.Label); err == nil && found != now.identity {
			err = c.Own.replaced()
		}
	}
	if errors.Is(err, archive.ErrNotBegun) {
		err = c.Own.replaced()
	}
	if err != nil {
		return "", fmt.Errorf("shard 0: %w", err)
	}
	return now.identity, nil
}

func (c *Cutter) publish(ctx context.Context, span time.Duration) {
	if _, err := c.Own.Dir.Identify(c.Own.Label); err == nil {
		point, _ := c.Own.Dir.Latest() // the first attempt at a point reports any failure
		c.note(point.Time, steady(point.Time), nil)
	}
	publisher := archive.Publisher{Dir: c.Own.Dir, Span: span}
	for pause := retryPause; alarm.Sleep(ctx, pause); {
		addrs, err := c.ready(ctx)
		if err != nil {
			c.note(time.Time{}, time.Time{}, err)
			pause = retryPause
			continue
		}
		began := time.Now()
		point, err := c.take(ctx, addrs)
		var at time.Time
		if err == nil {
			at, err = publisher.Publish(point)
		}
		if errors.Is(err, archive.ErrOldBase) {
			for _, audit := range c.audits {
				audit.failed = true
			}
		}
		if err != nil {
			slog.Debug("no point was archived", "error", err)
		}
		c.note(at, point.Time, err)
		pause = max(interval-time.Since(began), retryPause)
	}
}

// ready returns the primaries once all have answered, so that a shard that is down holds up no other.
func (c *Cutter) ready(ctx context.Context) ([]string, error) {
	identity, err := c.identify()
	if err != nil {
		return nil, err
	}
	layout := c.Topology.Current()
	addrs := make([]string, layout.Settled())
	for shard := range addrs {
		var ok bool
		if addrs[shard], _, ok = layout.Primary(shard); !ok {
			return nil, fmt.Errorf("shard %d has no primary", shard)
		}
	}
	for len(c.audits) < len(addrs) {
		c.audits = append(c.audits, &audit{})
	}
	return addrs, onAll(ctx, addrs, interval/2, func(ctx context.Context, shard int) error {
		inquiry := Inquiry{Identity: identity, Doubt: c.audits[shard].failed}
		c.audits[shard].failed = false
		return c.Dialer.Call(ctx, addrs[shard], MethodReady, inquiry, &struct{}{})
	})
}

func (c *Cutter) take(ctx context.Context, addrs []string) (archive.Point, error) {
	id, cuts := rand.Uint64(), make([]primary.Cut, len(addrs))
	unpaused := onAll(ctx, addrs, primary.PauseLimit, func(ctx context.Context, shard int) error {
		return c.Dialer.Call(ctx, addrs[shard], primary.MethodPause, id, &struct{}{})
	})
	point := archive.Point{Time: time.Now(), Tick: c.Clock().Tick, Shards: make([]archive.Place, len(addrs))}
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
	return point, onAll(ctx, addrs, secureTime, func(ctx context.Context, shard int) (err error) {
		point.Shards[shard], err = c.secure(ctx, shard, addrs[shard], cuts[shard])
		return err
	})
}

// secure has a shard archive its part of a point, and then looks for that in the Cutter's own archive.
func (c *Cutter) secure(ctx context.Context, shard int, addr string, cut primary.Cut) (archive.Place, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.whileTerm(ctx, shard, cut.Term, cancel)
	var receipt archive.Receipt
	if err := c.Dialer.Call(ctx, addr, MethodSecure, cut, &receipt); err != nil {
		return archive.Place{}, err
	}
	if err := c.audits[shard].Check(c.Own.Dir.Shard(shard), receipt); err != nil {
		c.audits[shard].failed = true
		return archive.Place{}, fmt.Errorf("what its primary has archived is not in shard 0's archive: %w", err)
	}
	return receipt.Place, nil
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
