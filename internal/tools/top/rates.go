package top

import (
	"fmt"
	"slices"
)

// rates is what one or more gateways did between two samples, a second.
type rates struct {
	statements, transactions, refused, unknown float64
	// causes names the entries of silent and sent.
	causes       []string
	silent, sent []float64
	// bounds are the upper ends of all entries of latency but the last.
	bounds, latency []float64
}

// add counts one gateway. One that was not there before, or has restarted since, counts from the next frame.
func (r *rates) add(before, now gateway) {
	seconds := now.at.Sub(before.at).Seconds()
	if before.stats == nil || now.stats == nil || now.stats["committed_statements"] < before.stats["committed_statements"] ||
		len(now.latency) != len(before.latency) || len(now.restarts) != len(before.restarts) {
		return
	}
	rate := func(before, now int64) float64 { return float64(max(now-before, 0)) / seconds }
	stat := func(name string) float64 { return rate(before.stats[name], now.stats[name]) }
	r.statements += stat("committed_statements")
	r.refused += stat("refused")
	r.unknown += stat("unknown_commits")
	for i, c := range now.restarts {
		j := slices.Index(r.causes, c.Cause)
		if j < 0 {
			j, r.causes, r.silent, r.sent = len(r.causes), append(r.causes, c.Cause), append(r.silent, 0), append(r.sent, 0)
		}
		r.silent[j] += rate(before.restarts[i].Silent, c.Silent)
		r.sent[j] += rate(before.restarts[i].Sent, c.Sent)
	}
	for i, b := range now.latency {
		if i == len(r.latency) {
			if r.latency = append(r.latency, 0); b.UpToMS != nil {
				r.bounds = append(r.bounds, *b.UpToMS)
			}
		}
		n := rate(before.latency[i].Count, b.Count)
		r.latency[i] += n
		r.transactions += n
	}
}

// quantile gives the upper end of the bucket that holds the quantile.
func (r *rates) quantile(q float64) string {
	if r.transactions == 0 {
		return "-"
	}
	below := 0.0
	for i, bound := range r.bounds {
		if below += r.latency[i]; below >= q*r.transactions {
			return fmt.Sprintf("<%g ms", bound)
		}
	}
	return fmt.Sprintf(">%g ms", slices.Max(r.bounds))
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
