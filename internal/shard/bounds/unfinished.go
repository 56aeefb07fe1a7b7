package bounds

import (
	"maps"

	"github.com/sluicedb/sluice/internal/wal"
)

// Unfinished has the transactions and subtransactions that have written to an unbroken stretch of the WAL, and not ended there.
// PostgreSQL's own lists leave out all subtransactions while any transaction has over 64.
type Unfinished struct {
	// AtCheckpoint is what Now was at the last checkpoint's record, which is at Checkpoint. Unlike Now, it outlasts a commit that is then lost.
	Now, AtCheckpoint wal.Xids
	Checkpoint        wal.LSN
}

// Add takes one that has written.
func (u *Unfinished) Add(xid uint32) {
	if u.Now == nil {
		u.Now = wal.Xids{}
	}
	u.Now.Add(xid)
}

func (u *Unfinished) note(r *wal.Record, version int) {
	if r.Xid != 0 {
		u.Add(r.Xid)
	}
	if r.Prepares() { // whose subtransactions may have written before the stretch
		wal.EachPrepared(r.Data, u.Add)
	} else if r.Commits() || r.Aborts() {
		r.Ending(version).EachXid(u.Now.Remove)
	} else if running, ok := r.Running(); ok { // a crash ends transactions without a record
		u.Now.RemoveBefore(running.Oldest)
	}
	// A node that starts reads the records since the redo point again.
	if r.IsCheckpoint() && r.Start != u.Checkpoint {
		u.AtCheckpoint, u.Checkpoint = maps.Clone(u.Now), r.Start
	}
}
