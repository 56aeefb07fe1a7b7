// Package timestamp orders snapshots and commits across the cluster.
//
// Only the oracle makes ticks. Shard nodes count upwards within a tick, so a
// fresh tick is later than every timestamp that existed when it was asked for.
package timestamp

import (
	"fmt"
	"time"
)

// Timestamp is a point in the cluster's order. The zero value precedes all others.
type Timestamp struct {
	// Tick follows the cluster's running time in microseconds, never a wall clock.
	Tick    uint64
	Counter uint64
}

// Less reports whether t precedes u.
func (t Timestamp) Less(u Timestamp) bool {
	return t.Tick < u.Tick || t.Tick == u.Tick && t.Counter < u.Counter
}

// IsZero reports whether t is unset.
func (t Timestamp) IsZero() bool { return t == Timestamp{} }

// Next returns the timestamp just after t.
func (t Timestamp) Next() Timestamp { return Timestamp{t.Tick, t.Counter + 1} }

// Elapsed returns roughly how long the cluster had run at t. It serves
// retention and housekeeping; no guarantee rests on its accuracy.
func (t Timestamp) Elapsed() time.Duration { return time.Duration(t.Tick) * time.Microsecond }

// Earlier returns a timestamp from roughly d before t, or zero.
func (t Timestamp) Earlier(d time.Duration) Timestamp {
	return Timestamp{Tick: t.Tick - min(t.Tick, uint64(d.Microseconds()))}
}

func (t Timestamp) String() string { return fmt.Sprintf("%d.%d", t.Tick, t.Counter) }

// Max returns the later of t and u.
func Max(t, u Timestamp) Timestamp {
	if t.Less(u) {
		return u
	}
	return t
}
