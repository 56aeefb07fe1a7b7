package room

import "time"

const (
	// A writer is long once it has had longTime of a processor, while the disks lost or the WAL gained much.
	longTime = 20 * time.Millisecond
	much     = 4 << 20
	// segment is what a disk loses at once when the WAL needs a new file, however little is written.
	segment = 16 << 20
)

// Writer is a transaction that has written, or a vacuum.
type Writer struct {
	PID int
	Xid string
}

// Look is what a primary measures at one moment.
type Look struct {
	// Writers has the processor time of each one's backend.
	Writers map[Writer]time.Duration
	// Logged is the end of the WAL.
	Logged uint64
	// Own is the primary's disk, and Standby that of the standby with the most room.
	Own, Standby Disk
}

// Watch finds the writers that take a short shard's room. Nothing says who has stored what,
// so each answers for all that was stored while it worked. The zero Watch has seen none.
type Watch struct{ first map[Writer]effort }

// effort is where a writer began. Its disks are the roomiest since, so that what others free hides nothing.
type effort struct {
	time         time.Duration
	logged       uint64
	own, standby Disk
}

// Verdict names backends.
type Verdict struct {
	// Long writers go on storing. Only a deletion may, since it needs WAL before it frees anything.
	Long []int
	// Ruinous ones have taken a quarter of what a spent disk had left. None may go on.
	Ruinous []int
}

// Judge compares a look with the first that had each writer.
func (w *Watch) Judge(l Look) (v Verdict) {
	before := w.first
	w.first = make(map[Writer]effort, len(l.Writers))
	for writer, worked := range l.Writers {
		first, known := before[writer]
		if !known {
			first = effort{worked, l.Logged, l.Own, l.Standby}
		}
		first.own, first.standby = Roomier(first.own, l.Own), Roomier(first.standby, l.Standby)
		if w.first[writer] = first; worked < first.time+longTime {
			continue
		}
		// A statement that only logs into recycled segments takes no room.
		least := uint64(much)
		if l.Logged < first.logged+much {
			least += segment
		}
		if max(l.Own.lostSince(first.own), l.Standby.lostSince(first.standby)) >= least {
			v.Long = append(v.Long, writer.PID)
		}
		if l.Own.ruinedSince(first.own, least) || l.Standby.ruinedSince(first.standby, least) {
			v.Ruinous = append(v.Ruinous, writer.PID)
		}
	}
	return v
}

// Roomier returns the disk with more room. One that is not known has none.
func Roomier(a, b Disk) Disk {
	if a.Size == 0 || b.Free > a.Free {
		return b
	}
	return a
}

func (d Disk) lostSince(before Disk) uint64 {
	if d.Size == 0 {
		return 0
	}
	return before.Less(d.Free).Free
}

func (d Disk) ruinedSince(before Disk, least uint64) bool {
	return d.Level() >= Spent && d.lostSince(before) >= max(least, before.Free/4)
}
