package drive

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// shardsPerSecond spaces the readings of a large cluster, whose view is long.
const shardsPerSecond = 16

// Trace says where the transactions' time went, as the gateways saw it.
type Trace struct {
	// Waits is the growth of sluice.waits during the measured time.
	Waits []Wait `json:"waits,omitempty"`
	// Late has its rows for the late transactions alone, for each reading that had any.
	Late []Reading `json:"late,omitempty"`
	// Events are the kills and their consequences.
	Events []Event `json:"events,omitempty"`
}

// Wait is a row of one gateway's sluice.waits.
type Wait struct {
	waitKey
	Millis           float64 `json:"total_ms,omitempty"`
	LateMillis       float64 `json:"late_ms"`
	Transactions     int64   `json:"transactions,omitempty"`
	LateTransactions int64   `json:"late_transactions"`
}

type waitKey struct {
	Gateway    string `json:"gateway"`
	MultiShard bool   `json:"multi_shard"`
	Shard      string `json:"shard,omitempty"`
	Name       string `json:"wait"`
}

// Reading is the growth of one gateway's rows up to a Second of the run, counted from 1.
type Reading struct {
	Second int    `json:"second"`
	Waits  []Wait `json:"waits"`
}

// Event is something that the benchmark did or saw, so many seconds into the measured time.
type Event struct {
	At   float64 `json:"at"`
	What string  `json:"what"`
}

// Note records an Event, and logs it.
func (e *Env) Note(format string, args ...any) {
	event := Event{time.Since(e.Start).Seconds(), fmt.Sprintf(format, args...)}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.trace.Events = append(e.trace.Events, event)
	fmt.Fprintf(e.Log, "%8.3f s  %s\n", event.At, event.What)
}

// plus adds the figures of another row, times a sign.
func (w Wait) plus(o Wait, sign int64) Wait {
	return Wait{w.waitKey, w.Millis + float64(sign)*o.Millis, w.LateMillis + float64(sign)*o.LateMillis,
		w.Transactions + sign*o.Transactions, w.LateTransactions + sign*o.LateTransactions}
}

// watchWaits reads each gateway's view again and again, so that a killed one keeps its figures. The view covers all processes.
func (r *run) watchWaits(ctx context.Context) {
	if r.env.Layout.System != Sluice || r.env.Process != 0 {
		return
	}
	var group sync.WaitGroup
	for i := range r.env.Servers {
		group.Go(func() { r.watchGateway(ctx, r.env.Servers[i:i+1]) })
	}
	group.Wait()
}

func (r *run) watchGateway(ctx context.Context, server client.Servers) {
	session := client.Session{Servers: server, Timeout: time.Second}
	defer session.Close()
	var before map[waitKey]Wait
	totals := map[waitKey]Wait{}
	step, last := 1+r.env.Layout.Shards/shardsPerSecond, len(r.seconds)
	for i := 0; i < last+step && alarm.Sleep(ctx, time.Until(r.env.Start.Add(time.Duration(min(i, last))*time.Second))); i += step {
		now := readWaits(ctx, &session)
		reading := Reading{Second: min(i, last)}
		for key, w := range now {
			if w = w.plus(before[key], -1); before == nil || w.Millis <= 0 { // it is less if the gateway has restarted
				continue
			}
			if totals[key] = w.plus(totals[key], 1); w.LateTransactions > 0 {
				reading.Waits = append(reading.Waits, Wait{waitKey: key, LateMillis: w.LateMillis, LateTransactions: w.LateTransactions})
			}
		}
		if now != nil {
			before = now
		}
		if reading.Waits != nil {
			r.env.mu.Lock()
			r.env.trace.Late = append(r.env.trace.Late, reading)
			r.env.mu.Unlock()
		}
	}
	r.env.mu.Lock()
	defer r.env.mu.Unlock()
	for _, w := range totals {
		r.env.trace.Waits = append(r.env.trace.Waits, w)
	}
}

// readWaits returns nil if the gateway is down, or from a release without the view.
func readWaits(ctx context.Context, session *client.Session) map[waitKey]Wait {
	ctx, cancel := context.WithTimeout(ctx, session.Timeout/2)
	defer cancel()
	conn, err := session.Conn(ctx)
	if err != nil {
		return nil
	}
	result, err := conn.Query("SELECT * FROM sluice.waits")
	if err != nil {
		return nil
	}
	rows := map[waitKey]Wait{}
	gateway := fmt.Sprintf("%s:%d", session.Servers[0].Host, session.Servers[0].Port)
	for _, row := range result.Rows {
		key := waitKey{gateway, string(row.Text(0)) == "t", string(row.Text(1)), string(row.Text(2))}
		all, err := strconv.ParseFloat(string(row.Text(3)), 64)
		late, lateErr := strconv.ParseFloat(string(row.Text(5)), 64)
		if cmp.Or(err, lateErr) != nil {
			return nil
		}
		rows[key] = Wait{key, all, late, row.Int(4), row.Int(6)}
	}
	return rows
}
