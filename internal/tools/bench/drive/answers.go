package drive

import (
	"sync/atomic"
	"time"
)

// answers times what the server does with a transaction, from its first byte to its end. The other
// latencies cannot show that under overload, since they count a refusal as infinitely late.
type answers struct {
	admitted, refused Histogram
	// lag is from when a transaction was due until it began, for want of a session or of the benchmark's own processors.
	lag        Histogram
	anyRefused atomic.Bool
}

// Outage leaves the transactions that overlap it out of the times of admitted and refused ones, until end is called.
func (e *Env) Outage() (end func()) {
	e.outages.Add(1)
	return func() { e.outages.Add(1) }
}

func (a *answers) time(env *Env, scheduled time.Time, transact func() ending) ending {
	began, outages := time.Now(), env.outages.Load()
	if !scheduled.Before(env.Start) {
		a.lag.Add(began.Sub(scheduled))
	}
	end := transact()
	switch {
	case began.Before(env.Start) || outages%2 == 1 || outages != env.outages.Load():
	case end == refused:
		a.anyRefused.Store(true)
		a.refused.Add(time.Since(began))
	default:
		a.admitted.Add(time.Since(began))
	}
	return end
}

func (a *answers) report(env *Env, open bool) {
	if open {
		env.Observe("start_lag_p99_ms", float64(a.lag.Quantile(0.99)))
	}
	if !a.anyRefused.Load() {
		return
	}
	env.Observe("admitted_p50_ms", float64(a.admitted.Quantile(0.5)))
	env.Observe("admitted_p99_ms", float64(a.admitted.Quantile(0.99)))
	env.Observe("admitted_slowest_ms", float64(a.admitted.Quantile(1)))
	env.Observe("refusal_p99_ms", float64(a.refused.Quantile(0.99)))
}
