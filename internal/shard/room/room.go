// Package room decides which work a shard gives up so that its disks do not fill. It does no I/O.
//
// All members hold the same data, so they fill together. A full standby cannot replay as far as
// the abort or deletion that would free it. So the primary stops writers while a reserve is left.
package room

import "time"

// The reserve is a share of the disk, within bounds. A tiny disk has a quarter of itself.
const (
	reserveShare = 50
	leastReserve = 96 << 20
	mostReserve  = 1 << 30
)

// Disk is one member's, in bytes. The zero Disk is that of a member which has not told.
type Disk struct{ Size, Free uint64 }

// Reserve returns the room that large statements must leave.
func (d Disk) Reserve() uint64 {
	return min(max(d.Size/reserveShare, leastReserve), mostReserve, d.Size/4)
}

// Less returns the disk as it will be with so many bytes more.
func (d Disk) Less(bytes uint64) Disk { return Disk{d.Size, d.Free - min(d.Free, bytes)} }

// Lasts returns a time in which the quickest writers would not reach the reserve.
func (d Disk) Lasts() time.Duration {
	const bytesPerMillisecond = 4 << 20
	return time.Duration(d.Less(d.Reserve()).Free/bytesPerMillisecond) * time.Millisecond
}

// Level says how much of a reserve is left.
type Level int

// At Short, large writers are stopped, but for deletions. At Spent those are too, and no client may begin to add data.
// At Gone no stored code may either, since many small deletions would otherwise fill the disk by their triggers.
const (
	Ample Level = iota
	Short
	Spent
	Gone
)

// Level returns that of this disk alone.
func (d Disk) Level() Level {
	switch {
	case d.Free >= d.Reserve():
		return Ample
	case d.Free >= d.Reserve()/2:
		return Short
	case d.Free >= d.Reserve()/4:
		return Spent
	}
	return Gone
}

// Judge returns a shard's level. Commits need only one standby. A primary
// that alone is spent refuses nothing, since it hands over once it is nearly full.
func Judge(primary Disk, standbys []Disk) Level {
	best, told := Gone, false
	for _, d := range standbys {
		if d.Size > 0 {
			best, told = min(best, d.Level()), true
		}
	}
	if !told {
		return primary.Level()
	}
	return max(best, min(primary.Level(), Short))
}

// SortsToStop takes the bytes that each backend has in temporary files, on a disk at some level.
func SortsToStop(sizes map[int]int64, level Level) (pids []int) {
	least := int64(4 << 20)
	for _, size := range sizes {
		if level == Short {
			least = max(least, size/2)
		}
	}
	for pid, size := range sizes {
		if level != Ample && size >= least {
			pids = append(pids, pid)
		}
	}
	return pids
}
