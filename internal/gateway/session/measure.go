package session

import (
	"context"
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/trace"
)

// surveyLimit is how long a view waits for other nodes.
const surveyLimit = 5 * time.Second

// measure counts a statement that has run since the given meter.Now, and returns the present one.
func (s *session) measure(st *step, since time.Duration, err error) time.Duration {
	now, p := meter.Now(), st.portal.statement.plan
	s.server.shapes.Record(&p.Timed, p.SQL, now-since, err != nil)
	if err == nil {
		s.tx.statements++
		st.portal.statement.unsure = false // a shard has accepted its catalog
	}
	return now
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

func (s *session) restartsView() (records []record) {
	for _, r := range s.server.config.Txns.Restarts() {
		records = append(records, record{"cause": r.Cause, "silent_retries": r.Silent, "restarts_sent": r.Sent})
	}
	return records
}

// needMonitor guards the views that show all roles' statements.
func (s *session) needMonitor(view string) error {
	if !s.monitors() {
		return sqlerr.New("42501", "permission denied for view %s", view)
	}
	return nil
}

func (s *session) lockWaitsView() (records []record, err error) {
	if err := s.needMonitor("lock_waits"); err != nil {
		return nil, err
	}
	var all []shardwire.Activity
	if err := s.survey(func(ctx context.Context) (err error) {
		all, err = s.server.config.Shards.Survey(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	for shard, activity := range all {
		for _, w := range activity.Waits {
			records = append(records, record{
				"shard": int32(shard), "transaction_id": w.Waiter.String(), "blocked_by": w.Holder.String(),
				"kind": w.Kind, "waited_ms": milliseconds(w.Waited), "query": shorten(w.SQL),
			})
		}
	}
	return records, nil
}
