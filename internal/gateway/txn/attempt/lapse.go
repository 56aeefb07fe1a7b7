package attempt

import (
	"cmp"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// noteLapse follows the end of a call. One that ran off its branch has let go of its tables, so the commit
// must find out whether anyone has locked them who would have waited on one PostgreSQL. So must one that has missed a locker's commit.
func (a *Attempt) noteLapse(c *Call, done *shardwire.Done) {
	if c.Run == nil || c.stream == nil || c.stream.branch && done.Arrival.IsZero() || c.failure == shardwire.StaleSchema || c.failure == shardwire.Behind {
		return
	}
	var tables shardwire.Tables
	for i := range c.request.Statements {
		switch s := &c.request.Statements[i]; {
		case s.Blind():
		case s.Access.Proved:
			tables |= s.Access.Reads
		default:
			tables = shardwire.AllTables
		}
	}
	since := cmp.Or(done.Arrival, c.request.Clock) // a cursor that is closed early has no answer
	for i := range a.lapsed {
		l := &a.lapsed[i]
		if l.Tables&tables != 0 && since.Less(l.Since) {
			l.Since = since
		}
		tables &^= l.Tables
	}
	// A transaction of one batch that only reads is the commonest, and has no commit.
	if tables != 0 && (a.wrote || !c.Run.wave.last) {
		a.lapsed = append(a.lapsed, shardwire.Lapse{Tables: tables, Since: since})
	}
}
