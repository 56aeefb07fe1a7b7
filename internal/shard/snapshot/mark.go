// Package snapshot builds PostgreSQL snapshots that show a shard as of a timestamp.
//
// A built snapshot must never show a running xid as finished: a reader would
// set "aborted" hint bits on that transaction's rows and destroy them. So a
// View can only be made from a real snapshot, a Mark, by adding xids to its
// in-progress list or ending it earlier. Marks are valid for one run of PostgreSQL, since crash
// recovery reuses xids; whoever owns them drops them when the term ends.
//
// The package does no I/O.
package snapshot

import (
	"encoding/binary"
	"errors"
	"slices"
)

// Mark is a snapshot that PostgreSQL itself took. Xids are 64 bits wide.
type Mark struct {
	xmin, xmax uint64
	running    []uint64 // ascending
}

// DecodeMark reads the binary form of a pg_snapshot.
func DecodeMark(b []byte) (*Mark, error) {
	const header = 4 + 8 + 8
	if len(b) < header || uint64(len(b)) != header+8*uint64(binary.BigEndian.Uint32(b)) {
		return nil, errors.New("malformed pg_snapshot")
	}
	m := &Mark{
		xmin: binary.BigEndian.Uint64(b[4:]), xmax: binary.BigEndian.Uint64(b[12:]),
		running: make([]uint64, (len(b)-header)/8),
	}
	for i := range m.running {
		m.running[i] = binary.BigEndian.Uint64(b[header+8*i:])
	}
	return m, nil
}

// Xmin returns the oldest xid that may still have been running.
func (m *Mark) Xmin() uint64 { return m.xmin }

// Widen returns the 64-bit form of an xid that is near m in time.
func (m *Mark) Widen(xid uint32) uint64 {
	return m.xmax + uint64(int32(xid-uint32(m.xmax)))
}

// Finished reports whether xid had committed or aborted.
func (m *Mark) Finished(xid uint64) bool {
	_, running := slices.BinarySearch(m.running, xid)
	return xid < m.xmax && !running
}

// later reports whether more had finished at m than at other. Real snapshots
// are totally ordered: xmax only rises, and below it transactions only finish.
func (m *Mark) later(other *Mark) bool {
	return m.xmax > other.xmax || m.xmax == other.xmax && len(m.running) < len(other.running)
}
