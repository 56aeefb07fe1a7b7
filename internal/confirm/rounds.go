// Package confirm lets a leader prove, with no clock, that it still led when a request came.
//
// A lease shows that only while all clocks run. One that stops with its machine leaves a deposed leader
// sure of its lease. So after each request the leader begins a round, in which it asks its peers whether
// they have heard of a later leader. Once so many have said no that the rest could not have elected one,
// the request may be answered. One round is under way at a time, and all requests that come meanwhile share the next.
package confirm

import (
	"maps"
	"slices"
)

// Round numbers a leader's rounds, from 1.
type Round uint64

// Rounds is the protocol, without I/O. The zero value has had none.
type Rounds struct {
	wanted, begun, confirmed Round
	// upheld has the latest round in which each peer has upheld the leader.
	upheld map[string]Round
}

// Want returns the first round that begins after the call.
func (r *Rounds) Want() Round {
	r.wanted = r.begun + 1
	return r.wanted
}

// Begin starts the next round, if one is wanted and none is Open.
func (r *Rounds) Begin() bool {
	if _, open := r.Open(); open || r.wanted == r.begun {
		return false
	}
	r.begun++
	return true
}

// Open returns the latest round, and whether it still lacks answers.
func (r *Rounds) Open() (Round, bool) { return r.begun, r.begun > r.confirmed }

// Confirmed returns the latest round that has had enough answers. It stands for all earlier ones.
func (r *Rounds) Confirmed() Round { return r.confirmed }

// Upheld takes an answer, and reports whether that has confirmed a round. Peers are all of the group but the leader.
func (r *Rounds) Upheld(peer string, round Round, peers []string) bool {
	if r.upheld == nil {
		r.upheld = map[string]Round{}
	}
	r.upheld[peer] = max(r.upheld[peer], min(round, r.begun))
	maps.DeleteFunc(r.upheld, func(known string, _ Round) bool { return !slices.Contains(peers, known) })
	count := 0
	for _, latest := range r.upheld {
		if latest == r.begun {
			count++
		}
	}
	if count < needed(len(peers)) || r.confirmed == r.begun {
		return false
	}
	r.confirmed = r.begun
	return true
}

// needed is how many peers make a majority with the leader.
func needed(peers int) int { return (peers + 1) / 2 }
