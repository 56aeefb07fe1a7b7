package bounds

import (
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/wal"
)

// inFlight has what a primary has logged and may not have done yet. It may have to read the page first.
type inFlight struct {
	// ending transactions have their commit records, and no list of the running ones has left them out since.
	ending, endingChildren wal.Xids
	// creating has the multixact of each transaction's last record, where that made one.
	creating map[uint32]multiXact
	// building has, by transaction, how far the pages reach that it logs before it writes them.
	building map[uint32]map[File]int
	// links has the SP-GiST indexes whose builds are being logged.
	links map[File]*links
	// writing has the transactions and subtransactions that have changed rows and not ended. Their
	// records do not say which of the two they are, so NoteParents sorts them into parents and children.
	writing, parents, children wal.Xids
	// foreseen transactions have commits that are still to be noted.
	foreseen wal.Xids
}

func newInFlight() inFlight {
	return inFlight{
		ending: wal.Xids{}, endingChildren: wal.Xids{}, writing: wal.Xids{}, parents: wal.Xids{}, children: wal.Xids{},
		foreseen: wal.Xids{}, creating: map[uint32]multiXact{}, building: map[uint32]map[File]int{}, links: map[File]*links{},
	}
}

// land forgets the transactions that have ended.
func (f *inFlight) land(running wal.Running) {
	hasEnded := func(xid uint32) bool { return int32(xid-running.Oldest) < 0 } // it ran at the list before
	maps.DeleteFunc(f.creating, func(xid uint32, _ multiXact) bool { return hasEnded(xid) })
	maps.DeleteFunc(f.building, func(xid uint32, _ map[File]int) bool { return hasEnded(xid) })
	for _, xids := range []wal.Xids{f.writing, f.parents, f.children} {
		xids.RemoveBefore(running.Oldest)
	}
	f.noteRunning(running.Next, running.Listed)
}

// NoteParents is noteRunning for a list that has no subtransactions, and after which the WAL was flushed.
// Whatever else is still writing once that WAL has been noted must be a subtransaction.
func (f *inFlight) NoteParents(next uint32, running []uint32) {
	f.noteRunning(next, running)
	for _, xid := range running {
		f.parents.Add(xid)
	}
	for _, xid := range f.writing.Without(f.parents) {
		if int32(xid-next) < 0 {
			f.children.Add(xid)
		}
	}
}

// noteRunning takes the news that all transactions before next have ended, but for some and their subtransactions.
func (f *inFlight) noteRunning(next uint32, running []uint32) {
	still := slices.DeleteFunc(slices.Clone(running), func(xid uint32) bool { return !f.ending.Has(xid) })
	f.ending.RemoveBefore(next)
	for _, xid := range still {
		if f.ending.Add(xid); int32(xid-next) < 0 {
			next = xid
		}
	}
	f.endingChildren.RemoveBefore(next) // each follows its parent
}
