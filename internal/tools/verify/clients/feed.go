package clients

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

var publishing = []string{
	"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'verify'",
	"DROP PUBLICATION IF EXISTS verify",
	"CREATE PUBLICATION verify FOR TABLE verify_cells, verify_shared, verify_altered",
	"SELECT pg_create_logical_replication_slot('verify', 'pgoutput')",
}

// consumer reads the change feed, from another gateway after each failure. It outlasts the load.
type consumer struct {
	// end, unless zero, is where it stops.
	end  atomic.Uint64
	stop context.CancelFunc
	done chan struct{}

	at   follow.LSN
	got  [][]history.Cell
	last error
}

func (l *Load) startConsumer(ctx context.Context) {
	c := &consumer{done: make(chan struct{}), got: [][]history.Cell{}}
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	l.consumer = c
	go func() {
		defer close(c.done)
		for i := 0; !c.finished() && alarm.Sleep(ctx, 200*time.Millisecond); i++ {
			stream := follow.Open(ctx, l.Servers[i%len(l.Servers)], "verify", c.at)
			c.read(stream)
			if err := stream.Close(); ctx.Err() == nil {
				c.last = err
			}
		}
	}()
}

func (c *consumer) finished() bool { return c.end.Load() != 0 && uint64(c.at) >= c.end.Load() }

func (c *consumer) read(stream *follow.Stream) {
	var cells []history.Cell
	hasCells := map[uint32]bool{}
	for e := range stream.Events {
		switch m := e.Message.(type) {
		case *pglogrepl.RelationMessage:
			hasCells[m.RelationID] = m.RelationName != "verify_altered"
		case *pglogrepl.UpdateMessage:
			number := func(column int) int64 {
				n, _ := strconv.ParseInt(string(m.NewTuple.Columns[column].Data), 10, 64) // anything else is no version, and is reported
				return n
			}
			if hasCells[m.RelationID] {
				cells = append(cells, history.Cell{Key: number(0), Version: int32(number(1)), Writer: int32(number(2))})
			}
		case *pglogrepl.CommitMessage:
			if cells != nil {
				c.got, cells = append(c.got, cells), nil
			}
		}
		c.at = max(c.at, e.Through)
		if stream.Confirm(c.at); c.finished() {
			return
		}
	}
}

// dismissConsumer lets it read to the end of the feed, and drops its slot.
func (l *Load) dismissConsumer(ctx context.Context, h *history.History) {
	c := l.consumer
	waiting, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	defer context.AfterFunc(waiting, c.stop)()
	err := l.env.Retry(waiting, 0, func(conn *client.Conn) error {
		result, err := conn.Query("SELECT (pg_current_wal_lsn() - '0/0')::bigint")
		if err == nil {
			c.end.Store(uint64(result.Int()))
		}
		return err
	})
	<-c.done
	if h.Feed = c.got; !c.finished() {
		h.Stuck = append(h.Stuck, fmt.Sprintf("the change feed stopped at %v once the faults had ended: %v, %v", c.at, err, c.last))
	}
	if conn, err := follow.Connect(waiting, l.Servers[0]); err == nil { // or the next run drops it
		_ = pglogrepl.DropReplicationSlot(waiting, conn, "verify", pglogrepl.DropReplicationSlotOptions{Wait: true})
		_ = conn.Close(waiting)
	}
}
