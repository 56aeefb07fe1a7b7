// Package feed gives the changes of published tables to consumers: whole transactions, once each, in the order of their commits.
//
// A change is a row of sluice.feed_rows on its shard, and commits with its transaction. A round reads all shards on one snapshot,
// sorts the new transactions by their commits' timestamps, and appends them to the log, a table on shard 0. The same transaction
// moves the log's head to that snapshot, so any gateway may make the next round, and a position never changes its meaning.
// Only then are the rows purged.
//
// A Consumer streams the log from its slot's position. Whatever would leave a hole in that makes the slot lost.
package feed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/schema"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// gather is for how long a stream of commits, or of a consumer's confirmations, is left to gather.
	gather = 100 * time.Millisecond
	// tendEvery is how often a gateway looks after the slots, and makes a round if no other has.
	tendEvery = 2 * time.Second
	// shedAfter is for how long rounds must have failed before shards may give up their changes.
	shedAfter = time.Minute
	// DefaultLimit is the default of Config.Limit.
	DefaultLimit = 4 << 30
)

var (
	slotLag  = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "sluice_slot_lag_bytes", Help: "How much of the change feed a slot has not confirmed."}, []string{"slot"})
	slotLost = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "sluice_slot_lost", Help: "1 for a slot that can no longer be read."}, []string{"slot"})
)

// Config is what a Feed is made of.
type Config struct {
	Txns   *txn.Manager
	Shards *shards.Cluster
	Oracle *oracle.Client
	Schema *schema.Cache
	// Limit is how many bytes a slot may fall behind.
	Limit int64
}

// Feed is one gateway's part in the change feed.
type Feed struct {
	store store
	// turn holds the sequencer while no round is under way.
	turn chan *sequencer
	// streams counts the consumers that stream. The first one sends on wake.
	streams atomic.Int64
	wake    chan struct{}
	// stopped is closed when Run returns.
	stopped chan struct{}

	mu sync.Mutex
	// grown is closed after the next round.
	grown chan struct{}
}

// New returns a Feed, which must be Run.
func New(c Config) *Feed {
	c.Limit = cmp.Or(c.Limit, DefaultLimit)
	f := &Feed{store: store{c}, turn: make(chan *sequencer, 1), wake: make(chan struct{}, 1), stopped: make(chan struct{}), grown: make(chan struct{})}
	f.turn <- &sequencer{store: f.store, shards: c.Shards.Count(), logged: map[int][]string{}}
	return f
}

// Run makes rounds, as far as there is anything published, until ctx ends.
func (f *Feed) Run(ctx context.Context) {
	defer close(f.stopped)
	var tending sync.WaitGroup
	defer tending.Wait()
	tending.Go(func() { f.tend(ctx) })
	pacer := survey.Pacer{Shards: f.store.Shards, Gather: gather}
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wake:
		}
		for ctx.Err() == nil && f.streams.Load() > 0 {
			last, _ := f.round(ctx, nil) // tend reports a failure that lasts
			pacer.Wait(ctx, last, f.store.Schema.Current().Published().With(shardwire.Catalogs))
		}
	}
}

func (f *Feed) tend(ctx context.Context) {
	var last state
	var reached looks
	for sound := time.Now(); alarm.Sleep(ctx, tendEvery); {
		now, err := f.store.state(ctx)
		if err == nil {
			last, err = now, f.doChores(ctx, now, reached.add(f.store.Oracle.Last().Tick))
		}
		switch {
		case err == nil || !last.Used:
			sound = time.Now()
		case time.Since(sound) > shedAfter:
			slog.Warn("the change feed is held up", "error", err)
			f.store.shed(ctx)
			sound = time.Now()
		}
	}
}

// looks has the ticks at which a gateway last reached shard 0, oldest first.
type looks [2]uint64

// add returns the tick by which leases are judged. That is the present one in calm times, but it follows an
// outage or a leap of the ticks only after two more looks, by when living holders have renewed theirs.
func (l *looks) add(tick uint64) uint64 {
	judged := min(tick, l[0]+uint64(len(l))*uint64(tendEvery.Microseconds()))
	*l = looks{l[1], tick}
	return judged
}

func (f *Feed) doChores(ctx context.Context, s state, now uint64) error {
	slotLag.Reset()
	slotLost.Reset()
	for _, slot := range s.Slots {
		slotLag.WithLabelValues(slot.Name).Set(slot.Lag)
		slotLost.WithLabelValues(slot.Name).Set(slot.Lost)
	}
	if !s.Used {
		return nil
	}
	_, err := f.store.call(ctx, 0, "SELECT pg_sluice.tend_feed($1)", now)
	if err == nil && s.Head.Less(f.store.Oracle.Last().Earlier(tendEvery)) {
		_, err = f.round(ctx, nil)
	}
	return err
}

// round makes one, and passes last to sequencer.round.
func (f *Feed) round(ctx context.Context, last lastStep) (survey.Round, error) {
	select {
	case <-ctx.Done():
		return survey.Round{}, context.Cause(ctx)
	case s := <-f.turn:
		defer func() { f.turn <- s }()
		for began := time.Now(); ; {
			made, err := s.round(ctx, last)
			switch {
			case err == nil:
				f.mu.Lock()
				defer f.mu.Unlock()
				close(f.grown)
				f.grown = make(chan struct{})
				return made, nil
			case errors.Is(err, survey.ErrSplit), errors.Is(err, errHole):
			case sqlerr.From(err).Code != sqlerr.CodeRestart || time.Since(began) > txn.DefaultRetryTimeout || !alarm.Sleep(ctx, gather):
				return survey.Round{}, err
			}
		}
	}
}

func (f *Feed) nextRound() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.grown
}
