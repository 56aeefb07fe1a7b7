// Package trace says where a transaction's time went. It is always on, so recording allocates nothing and reads no clock.
//
// A shard's answer carries the Stay of its Request. A gateway puts those and its own waits on the transaction's Path,
// and sums the Paths of committed transactions in a Table.
package trace

import (
	"math"
	"time"
)

// Wait is something that takes a transaction's time.
type Wait byte

// These make up a Stay.
const (
	// Row is the queue for a row's turn, or for a lock.
	Row Wait = iota
	// OtherCommits is the wait for commits that a statement must see, or for statements that hold a commit back.
	OtherCommits
	// BackendQueue is the wait for a backend.
	BackendQueue
	// Backend is PostgreSQL running statements, with its own lock waits.
	Backend
	// Epoch is the wait for a shared flush to begin.
	Epoch
	// Prepare is PREPARE TRANSACTION, with any statements that came with it, and Commit is the home's COMMIT.
	Prepare
	Commit
	// Durability is the wait for the WAL to be on two disks.
	Durability
	// Confirmation is the wait for proof that the primary's term has lasted.
	Confirmation

	// Link is the part of a round trip that the shard did not see: the network, and the time until either node reads.
	Link
	// Admission is the wait for leave to start.
	Admission
	// Tick is the wait for the oracle.
	Tick
	// Failover is the wait for a shard's primary, and Backoff the pause before a retry after a conflict.
	Failover
	Backoff
	// Client is the time between a transaction's batches.
	Client
	// Gateway is the rest, in which the gateway worked or waited for a processor.
	Gateway

	// Waits is how many there are.
	Waits
)

var names = [Waits]string{
	Row: "row queue", OtherCommits: "other commits", BackendQueue: "backend queue", Backend: "backend", Epoch: "epoch", Prepare: "prepare",
	Commit: "commit", Durability: "durability", Confirmation: "confirmation", Link: "link", Admission: "admission", Tick: "tick",
	Failover: "failover", Backoff: "backoff", Client: "client", Gateway: "gateway",
}

func (w Wait) String() string { return names[w] }

// Stay is how long a Request stayed with its shard, in microseconds for each Wait before Link. Each stops at about 71 minutes.
type Stay [Link]uint32

// Add counts time toward a Wait.
func (s *Stay) Add(w Wait, d time.Duration) { s[w] = add(s[w], d) }

func add(micros uint32, d time.Duration) uint32 {
	return uint32(min(int64(micros)+max(d.Microseconds(), 0), math.MaxUint32))
}

// Move counts up to d of one Wait toward another instead.
func (s *Stay) Move(from, to Wait, d time.Duration) {
	moved := min(add(0, d), s[from])
	s[from] -= moved
	s.Add(to, duration(moved))
}

// Of returns the time of one wait.
func (s *Stay) Of(w Wait) time.Duration { return duration(s[w]) }

// Total returns the whole stay. The rest of the Request's round trip was spent on the way.
func (s *Stay) Total() (total time.Duration) {
	for _, micros := range s {
		total += duration(micros)
	}
	return total
}

func duration(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }
