// Package floor says whether a member's disk holds all that the member has acknowledged.
//
// A disk that is old, or has lost the end of its WAL, shows no trace of that. So the member keeps its floor elsewhere:
// the position that its disk must reach. A Record of it outlives the node's process, though not the machine.
//
//   - The floor rises before an acknowledgement leaves a standby, and before a primary counts one.
//   - Nothing passes a Gate once that is closed, so a Fence is judged by all that was ever acknowledged.
//   - Trust ends before the data is given up, and whenever the disk is found below the floor.
//   - Only the very next incarnation inherits a Record, since any other may have acknowledged more.
//     It counts once its own first Fence has reached the floor.
//
// Floor and Gate decide, and do no I/O. A File keeps the Record.
package floor

import (
	"sync"

	"github.com/sluicedb/sluice/internal/wal"
)

// Record is what one incarnation of a member leaves to the next. The zero Record leaves no trust.
type Record struct {
	Incarnation uint64
	// Trusted means that any disk which reaches At holds all that the member has ever acknowledged.
	Trusted bool
	// Outdated means that the disk was found below the floor, and the member has not caught up since.
	Outdated bool
	At       wal.Position
	// Shared is the end of a record that another member's disk has held too. It stays true whatever becomes of this disk.
	Shared wal.Position
}

// Floor belongs to one run of one member. The zero Floor is untrusted and saves nothing. It is safe for concurrent use.
type Floor struct {
	mu     sync.Mutex
	record Record
	save   func(Record)
	// inherited means that no Fence has compared this run's disk with the record yet.
	inherited bool
	ended     bool
}

// Begin starts an incarnation from the Record that was found. From now on save gets each change
// before that has any effect. It must neither block nor fail.
func (f *Floor) Begin(incarnation uint64, found Record, save func(Record)) {
	f.change(func(r *Record) {
		isNext := found.Incarnation+1 == incarnation
		*r = Record{Incarnation: incarnation, Outdated: found.Outdated && isNext}
		if f.inherited = found.Trusted && isNext; f.inherited {
			r.Trusted, r.At = true, found.At
		}
		if isNext {
			r.Shared = found.Shared
		}
		f.save = save
	})
}

func (f *Floor) change(apply func(*Record)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.record
	if apply(&f.record); f.record != before && f.save != nil {
		f.save(f.record)
	}
}

// Trusted reports whether the member counts toward an election.
func (f *Floor) Trusted() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.record.Trusted && !f.inherited
}

// Record returns the floor as it stands.
func (f *Floor) Record() Record {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.record
}

// Fenced takes the end of all the log that the disk holds. No Gate may be open.
func (f *Floor) Fenced(at wal.Position) {
	f.change(func(r *Record) {
		if r.Trusted && (at.Empty() || at.System != r.At.System || at.Compare(r.At) < 0) {
			r.Trusted, r.Outdated = false, true
		}
		r.At, f.inherited = at, false
	})
}

// Torn lowers the floor to the end of the last whole record, when it lay within the next. Nobody can have counted on half a record.
func (f *Floor) Torn(end wal.LSN) {
	f.change(func(r *Record) { r.At.LSN = min(r.At.LSN, end) })
}

// Trust takes a position that the disk has reached, and that lies beyond all that earlier incarnations acknowledged.
func (f *Floor) Trust(at wal.Position) {
	f.change(func(r *Record) {
		r.Trusted, r.Outdated, f.inherited = true, false, false
		r.raise(at)
	})
}

// End stops the saving, and with it all acknowledgements. The last Record stays for the next incarnation.
func (f *Floor) End() {
	f.change(func(*Record) { f.save, f.ended = nil, true })
}

// Distrust comes before the member gives up its data.
func (f *Floor) Distrust() {
	f.change(func(r *Record) { r.Trusted = false })
}

// Share raises the Record's Shared.
func (f *Floor) Share(at wal.Position) {
	f.change(func(r *Record) { r.share(at) })
}

func (r *Record) share(at wal.Position) {
	if at.Compare(r.Shared) > 0 {
		r.Shared = at
	}
}

func (r *Record) raise(to wal.Position) {
	if to.Compare(r.At) > 0 {
		r.At = to
	}
}

// Gate is the way by which acknowledgements take effect, for as long as a member follows one primary or leads one term.
type Gate struct {
	floor   *Floor
	history wal.History
	closed  bool // under the floor's lock
}

// Open returns a Gate for positions in a history.
func (f *Floor) Open(history wal.History) *Gate { return &Gate{floor: f, history: history} }

// Pass raises the floor to a position. Only if it returns true may that, and no more, be acknowledged.
func (g *Gate) Pass(flushed wal.LSN) (open bool) {
	g.floor.change(func(r *Record) {
		if open = !g.closed && !g.floor.ended; open && flushed > 0 {
			at := wal.Position{System: g.history.System, Timeline: g.history.TimelineAt(flushed - 1), LSN: flushed}
			r.raise(at)
			// A flush ends at a record's end or at a page's, which no replay need reach.
			if wal.EndBefore(flushed)%wal.PageSize != 0 {
				r.share(at)
			}
		}
	})
	return open
}

// Close must come before the next Fence.
func (g *Gate) Close() {
	g.floor.change(func(*Record) { g.closed = true })
}
