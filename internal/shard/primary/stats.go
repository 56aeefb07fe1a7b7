package primary

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Stats is what a primary is doing now. It is zero between terms.
type Stats struct {
	// Prepared counts prepared transactions, and InDoubt those prepared for over a second.
	Prepared int `json:"prepared"`
	InDoubt  int `json:"in_doubt"`
	// Branches counts the open streams.
	Branches        int `json:"branches"`
	Backends        int `json:"backends"`
	BusyBackends    int `json:"busy_backends"`
	AwaitingBackend int `json:"awaiting_backend"`
	AwaitingTurn    int `json:"awaiting_turn"`
	// HottestTurn is the row with the longest queue, and HottestStatement what its holder last ran.
	HottestTurn      uint64 `json:"hottest_turn,omitempty"`
	HottestStatement string `json:"hottest_statement,omitempty"`
	// History counts the commits kept for building snapshots.
	History int `json:"history"`
}

// Stats returns the serving term's figures.
func (s *Service) Stats() Stats {
	var stats Stats
	t := s.serving.Load()
	if t == nil {
		return stats
	}
	stats.Backends, stats.BusyBackends, stats.AwaitingBackend = t.clients.Usage()
	t.mu.Lock()
	defer t.mu.Unlock()
	stats.Branches, stats.History = len(t.branches), t.ledger.HistoryLen()
	for e, b := range t.committing {
		if e.Participant {
			stats.Prepared++
			if time.Since(b.entered) > time.Second {
				stats.InDoubt++
			}
		}
	}
	longest := 0
	for turn, waiting := range t.turns.Queues {
		if stats.AwaitingTurn += waiting; waiting > longest {
			longest, stats.HottestTurn = waiting, turn
			stats.HottestStatement = statementFor(t.turns.Holder(turn).request, turn)
		}
	}
	return stats
}

var (
	events = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_shard_events_total", Help: "What the primary has done, by kind.",
	}, []string{"event"})

	laneReads    = events.WithLabelValues("lane_read")
	laneBatches  = events.WithLabelValues("lane_batch")
	laneReruns   = events.WithLabelValues("lane_rerun")
	imports      = events.WithLabelValues("snapshot_import")
	commitWaits  = events.WithLabelValues("wait_for_commit")
	turnWaits    = events.WithLabelValues("wait_for_turn")
	commits      = events.WithLabelValues("commit")
	prepares     = events.WithLabelValues("prepare")
	resolutions  = events.WithLabelValues("resolve_sent")
	failedAnswer = events.WithLabelValues("failure")
)
