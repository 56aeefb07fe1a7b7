package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/replicate"
)

var (
	termGauge     = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_term", Help: "The highest term that this member knows of."})
	primaryGauge  = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_primary", Help: "1 while this member serves its shard."})
	caughtUpGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_caught_up", Help: "1 while this member counts toward an election, and is not far behind."})
	lagBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_lag_bytes", Help: "How much of its primary's WAL this standby has not replayed."})
	lagTimeGauge  = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_lag_seconds", Help: "The age of the oldest WAL that this standby has not replayed."})
	diskFullGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_disk_full", Help: "1 while this member's disk is nearly full."})
	taskFailures  = promauto.NewCounterVec(prometheus.CounterOpts{Name: "sluice_member_failures_total", Help: "Failures of PostgreSQL, by what the member was doing."}, []string{"state"})
)

func observeStatus(status election.Status, lag replicate.Lag) {
	lagBytesGauge.Set(float64(lag.Bytes))
	lagTimeGauge.Set(lag.Time.Seconds())
	termGauge.Set(float64(status.Term))
	for gauge, on := range map[prometheus.Gauge]bool{primaryGauge: status.Serving && !status.Isolated, caughtUpGauge: status.CaughtUp && lagging(lag) == ""} {
		setFlag(gauge, on)
	}
}

func setFlag(gauge prometheus.Gauge, on bool) {
	if on {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
