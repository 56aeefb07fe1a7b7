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
	// askAgain says that the schema changed while PostgreSQL was being asked.
	askAgain bool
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

func (c *Core) lacksSequences(b *Branch) bool {
	return b.txn.base != nil && c.Ledger.SchemaChangedAfter(b.txn.base.At)
}

// ranDraws follows each Job.
func (c *Core) ranDraws(b *Branch) {
	d, f := &b.txn.draws, b.Result.Failure
	d.upTo = max(d.upTo, b.Result.Drawn)
	switch {
	case f == nil && b.Job.WantsDrawn:
		d.askAgain = c.lacksSequences(b) && !b.Job.LacksSequences
		d.unlocated = d.askAgain
	case f != nil && f.Kind == shardwire.Failed:
		d.unlocated, d.askAgain = false, false
	}
}
