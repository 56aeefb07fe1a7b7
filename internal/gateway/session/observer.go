package session

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/trace"
)

// observer shows a role the gateway and the cluster, for one statement, and lets it signal other sessions.
type observer struct {
	ctx     context.Context
	server  *Server
	catalog *catalog.Catalog
	role    string
}

func (s *session) observer() observer {
	return observer{s.env.Context, s.server, s.env.Catalog, s.path.role}
}

// record is a row of one of the gateway's views, by column name.
type record = map[string]any

func (o observer) view(name string) (records []record, err error) {
	switch name {
	case "stats":
		for _, stat := range o.server.stats() {
			records = append(records, record{"name": stat.Name, "value": stat.Value})
		}
		return records, nil
	case "latency":
		return latencyView(), nil
	case "waits":
		return waitsView(), nil
	case "restarts":
		return o.restartsView(), nil
	case "statements", "gateway_statements":
		return o.statementsView(name)
	case "lock_waits":
		return o.lockWaitsView()
	}
	return o.sessionsView(name), nil
}

// sessionsView serves "sessions" and "transactions".
func (o observer) sessionsView(name string) (records []record) {
	for _, other := range o.server.all() {
		other.monitor.mu.Lock()
		a := other.monitor.activity
		other.monitor.mu.Unlock()
		a.id.Seq = cmp.Or(other.monitor.running.Load(), a.id.Seq)
		if name == "transactions" && a.began.IsZero() {
			continue
		}
		record := map[string]any{"pid": int32(other.key.PID), "role": nameOf(o.catalog, other.userOID, ""), "application_name": a.application, "state": a.state()}
		// An id is enough to abort a transaction, and a statement may hold secrets.
		if o.oversees(other) || o.monitors() {
			record["client_addr"], record["connected"], record["state_change"] = other.client.String(), micro(a.connected), micro(a.since)
			record["transaction_id"], record["query"] = o.server.ids().Format(a.id), shorten(a.query)
			record["isolation"], record["started"], record["silent_retries"] = a.isolation, micro(a.began), int32(a.retries)
		}
		records = append(records, record)
	}
	return records
}

// micro drops what PostgreSQL would round, so that a time is the same whoever prints it.
func micro(t time.Time) time.Time { return t.Truncate(time.Microsecond) }

func (a activity) state() string {
	switch {
	case a.active:
		return "active"
	case a.failed:
		return "idle in transaction (aborted)"
	case !a.began.IsZero():
		return "idle in transaction"
	}
	return "idle"
}

func (o observer) oversees(other *session) bool {
	role := o.catalog.Role(o.role)
	return o.role == operator || role != nil && role.OID == other.userOID
}

// monitors reports whether the session may see all roles' statements.
func (o observer) monitors() bool {
	role := o.catalog.Role(o.role)
	return o.role == operator || role != nil && role.Monitors
}

// needMonitor guards the views that show all roles' statements.
func (o observer) needMonitor(view string) error {
	if !o.monitors() {
		return sqlerr.New("42501", "permission denied for view %s", view)
	}
	return nil
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func latencyView() (records []record) {
	for _, b := range meter.Latency() {
		r := record{"transactions": b.Count}
		if !math.IsInf(b.UpTo, 1) {
			r["up_to_ms"] = 1000 * b.UpTo
		}
		records = append(records, r)
	}
	return records
}

func waitsView() (records []record) {
	for _, e := range meter.Waits.Entries() {
		r := record{
			"multi_shard": e.MultiShard, "wait": e.Wait.String(), "total_ms": milliseconds(e.Time), "transactions": e.Longest,
			"late_ms": milliseconds(e.LateTime), "late_transactions": e.LateLongest,
		}
		if e.Shard != trace.NoShard {
			r["shard"] = int32(e.Shard)
		}
		records = append(records, r)
	}
	return records
}

func (o observer) restartsView() (records []record) {
	for _, r := range o.server.config.Txns.Restarts() {
		records = append(records, record{"cause": r.Cause, "silent_retries": r.Silent, "restarts_sent": r.Sent})
	}
	return records
}

func (o observer) lockWaitsView() (records []record, err error) {
	if err := o.needMonitor("lock_waits"); err != nil {
		return nil, err
	}
	var all []shardwire.Activity
	if err := o.survey(func(ctx context.Context) (err error) {
		all, err = o.server.config.Shards.Survey(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	for shard, activity := range all {
		for _, w := range activity.Waits {
			records = append(records, record{
				"shard": int32(shard), "transaction_id": o.server.ids().Format(w.Waiter), "blocked_by": o.server.ids().Format(w.Holder),
				"kind": w.Kind, "waited_ms": milliseconds(w.Waited), "query": shorten(w.SQL),
			})
		}
	}
	return records, nil
}
