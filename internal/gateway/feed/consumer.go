package feed

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// lease is for how long a slot stays active after its gateway has died.
const lease = 10 * time.Second

// Consumer is a replication connection. It must be closed.
type Consumer struct {
	feed *Feed
	// holder marks the slots that it streams from, and its temporary ones.
	holder int64
	pid    uint32
	stop   func()
}

// NewConsumer returns the Consumer for a session.
func (f *Feed) NewConsumer(pid uint32) *Consumer {
	ctx, cancel := context.WithCancel(context.Background())
	var renewing sync.WaitGroup
	c := &Consumer{feed: f, holder: 1 + rand.Int64N(math.MaxInt64), pid: pid, stop: func() { cancel(); renewing.Wait() }}
	renewing.Go(func() {
		// A renewal that has waited for shard 0 is out of date, so the next follows at once. A stream finds out if its slot has lapsed.
		for began := alarm.Now(); alarm.Sleep(ctx, max(time.Millisecond, began+lease/5-alarm.Now())); {
			began = alarm.Now()
			_, _ = f.store.call(ctx, 0, "UPDATE sluice.feed_slots SET held_until = $2 WHERE holder = $1", c.holder, c.leaseEnd())
		}
	})
	return c
}

func (c *Consumer) leaseEnd() uint64 {
	return c.feed.store.Oracle.Last().Tick + uint64(lease.Microseconds())
}

// Close drops its temporary slots.
func (c *Consumer) Close() {
	c.stop()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = c.feed.store.call(ctx, 0, "DELETE FROM sluice.feed_slots WHERE holder = $1 AND temporary", c.holder) // or else they lapse
}

// Identify returns the cluster's system identifier, and the end of the log.
func (c *Consumer) Identify(ctx context.Context) (string, wal.LSN, error) {
	rows, err := c.feed.store.read(ctx, "SELECT system_identifier::text, lsn FROM pg_control_system(), sluice.feed_head")
	if err != nil {
		return "", 0, err
	}
	return string(rows[0][0]), number(rows[0][1]), nil
}

// Beginning is where a new slot starts.
type Beginning struct {
	Position string
	// Snapshot has exactly the transactions before it. Shards keep it until Release, which any goroutine may call again.
	Snapshot timestamp.Timestamp
	Release  func()
}

// CreateSlot makes one at the end of the log.
func (c *Consumer) CreateSlot(ctx context.Context, name string, temporary bool) (Beginning, error) {
	b, holder := Beginning{Release: func() {}}, int64(0)
	if temporary {
		holder = c.holder
	}
	_, err := c.feed.round(ctx, func(w *writer, view *survey.Survey) error {
		b.Release() // that of a round whose commit has failed
		position, err := w.call("SELECT pg_sluice.create_slot($1, $2, $3, $4)", name, holder, c.pid, c.leaseEnd())
		if err == nil {
			b = Beginning{string(position), view.Snapshot(), sync.OnceFunc(view.Close)}
		}
		return err
	})
	if err != nil {
		b.Release()
	}
	return b, err
}

// DropSlot drops one, if asked after waiting until it is not active.
func (c *Consumer) DropSlot(ctx context.Context, name string, wait bool) error {
	const codeInUse = "55006"
	for {
		_, err := c.feed.store.call(ctx, 0, "SELECT pg_sluice.drop_slot($1, $2)", name, c.holder)
		if err == nil || !wait || sqlerr.From(err).Code != codeInUse {
			return err
		}
		if !alarm.Sleep(ctx, gather) {
			return context.Cause(ctx)
		}
	}
}
