package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/shard/election"
)

var (
	termGauge     = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_term", Help: "The highest term that this member knows of."})
	primaryGauge  = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_primary", Help: "1 while this member serves its shard."})
	caughtUpGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_caught_up", Help: "1 while this member counts toward an election."})
	diskFullGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "sluice_member_disk_full", Help: "1 while this member's disk is nearly full."})
	taskFailures  = promauto.NewCounterVec(prometheus.CounterOpts{Name: "sluice_member_failures_total", Help: "Failures of PostgreSQL, by what the member was doing."}, []string{"state"})
)

func observeStatus(status election.Status) {
	termGauge.Set(float64(status.Term))
	for gauge, on := range map[prometheus.Gauge]bool{primaryGauge: status.Serving && !status.Isolated, caughtUpGauge: status.CaughtUp} {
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
