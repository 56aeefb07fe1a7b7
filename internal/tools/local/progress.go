package local

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// Replaying WAL, rebuilding indexes, deleting a split's strays and upgrading the catalog take as long as the data is large.
// Each keeps one of PostgreSQL's processes at work, which neither waiting nor failing over and over does.

// busyShare is the least part of the time that such a process spends on a processor, if it mostly waits for the disk.
const busyShare = 50

// progress has how long each process had worked at the last look.
type progress map[process]time.Duration

// advanced reports whether any process has been busy in the period since the last look.
func (p progress) advanced(processes []processInfo, period time.Duration) (busy bool) {
	for _, info := range processes {
		busy = busy || info.worked-p[info.process] >= period/busyShare
		p[info.process] = info.worked
	}
	return busy
}

// awaited returns PostgreSQL's processes on the shards that have no primary, or on all if no gateway has been able to start.
func (c *Cluster) awaited(r health.Report) []processInfo {
	serves := slices.ContainsFunc(r.Nodes, func(n health.Node) bool { return n.Role == health.Gateway && n.Healthy })
	var dirs []string
	for _, n := range r.Nodes {
		if n.Member == nil {
			continue
		}
		if _, led := r.Primary(n.Shard); !led || !serves {
			dirs = append(dirs, c.NodeDir(n.Name))
		}
	}
	return postgresUnder(dirs...)
}
