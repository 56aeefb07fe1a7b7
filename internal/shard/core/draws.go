package core

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// draws is where in the WAL a transaction's sequence values are. Another transaction may commit such a value on
// another shard, so no message leaves before they are durable. One record covers 32 values, so few have to wait.
type draws struct {
	upTo wal.LSN
	// unlocated says that it may have drawn more since.
	unlocated bool
}

// noteDraws comes before a Job with statements. One that leads straight to the commit leaves it to that to save its values.
func (c *Core) noteDraws(b *Branch, job *Job) {
	r, d := b.Request, &b.txn.draws
	for i := range job.Statements {
		if s := &job.Statements[i]; c.config.HasSequences && s.Changes() && s.MayDraw() {
			d.unlocated = true
		}
	}
	commitFollows := b.end == len(r.Statements) && r.Then >= shardwire.Prepare
	job.WantsDrawn = d.unlocated && !commitFollows
}

// ran follows each Job.
func (d *draws) ran(job *Job, result *Result) {
	d.upTo = max(d.upTo, result.Drawn)
	if f := result.Failure; f == nil && job.WantsDrawn || f != nil && f.Kind == shardwire.Failed {
		d.unlocated = false
	}
}
