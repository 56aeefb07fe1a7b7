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

// progress has how long each process had worked when the period began, and when it was last seen in it.
type progress struct {
	before, since map[process]time.Duration
	lookedAt      time.Time
}

// look notes the processes about once a second, since one that finishes its work exits.
func (p *progress) look(processes func() []processInfo) {
	if time.Since(p.lookedAt) < time.Second {
		return
	}
	if p.since == nil {
		p.since = map[process]time.Duration{}
	}
	for _, info := range processes() {
		p.since[info.process] = info.worked
	}
	p.lookedAt = time.Now()
}

// advanced ends a period, and reports whether any process has been busy in it.
func (p *progress) advanced(period time.Duration) (busy bool) {
	for process, worked := range p.since {
		busy = busy || worked-p.before[process] >= period/busyShare
	}
	p.before, p.since = p.since, nil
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
