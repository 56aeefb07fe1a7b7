// Package beat is the oracle's protocol, without I/O. Times are readings of one node's monotonic clock.
//
// A tick is greater than every tick that was returned, to anyone, before it was asked for. One meta
// node at a time, the holder, makes ticks from its own clock. Three rules keep them in order when the holder changes:
//
//   - A holder stays below a ceiling that it has stored in etcd. Its successor
//     takes the next epoch by compare-and-swap and starts from that ceiling.
//   - A holder answers only under a lease from a majority of the meta nodes.
//     A node grants none to a new epoch until those of older epochs have run out.
//   - A clock can stop, so the Asker believes a holder only once a majority has said,
//     after the question left, that it has promised no later epoch.
//
// One such exchange is a beat. It takes one round trip and no disk. Every term of a shard starts at a tick that
// its primary asks for after its election, and each beat tells the last of those. See journal/beat.md.
package beat

import "time"

// Post is what one meta node knows of the oracle.
type Post struct {
	// Name is the node's address as the meta nodes list it.
	Name    string
	Grantor Grantor
	// Tenure is nil unless the node has taken an epoch.
	Tenure *Tenure
}

// Answer has a Beat if the node is the holder. Members are the names of all meta nodes, with commas.
func (p *Post) Answer(q Question, now time.Duration, members string) Answer {
	g := &p.Grantor
	a := Answer{Serial: q.Serial, Node: p.Name, Members: members, Informed: g.informed, Promised: g.promised}
	if t := p.Tenure; t != nil && a.upholds(t.epoch) {
		if beat, ok := t.beat(now, q.Starts); ok {
			a.Epoch, a.Beat = t.epoch, beat
		}
	}
	return a
}
