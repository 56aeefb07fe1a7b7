// Package etcd runs a meta node's member of the embedded etcd cluster, and is
// the store.Store on top of it. etcd has no client port here.
//
// Raft trusts every disk, but a node that restarts may have an old or empty
// one, and with that in a quorum acknowledged writes are lost. So a member
// never restarts in place. It starts in one of two ways:
//
//   - Join. A cluster with a quorum removes the node's old member and adds a
//     learner, which starts from an empty directory and is then promoted.
//   - Found. When no quorum is left and all nodes have stopped etcd, the one
//     with the newest log makes a cluster of itself, and the others join it.
//     Every acknowledged write was on two disks, so with one bad disk the
//     newest log has them all.
//
// The store serves only once a majority of the nodes vote, and a node
// keeps its old log until its new member has caught up.
//
// Both ways copy one node's database to others, and that has no checksums. So a running
// member holds it to the writes that it has heard of, and a stopped one to its seal and its log.
// Each copy is held to its sender's memory before it is used.
package etcd

import (
	"cmp"
	"slices"
	"strings"
)

// This file decides, without I/O, when a node joins, founds or gives up.

type phase string

const (
	waiting  phase = "waiting"
	starting phase = "starting"
	running  phase = "running"
)

// position is the end of a Raft log. The zero value is an empty disk.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// state is what a node tells the others. Phase is empty for one that did not answer.
type state struct {
	Addr  string `json:"addr"`
	Phase phase  `json:"phase"`
	// Nodes is the node's list of all meta nodes, sorted and joined by commas.
	Nodes string `json:"nodes"`
	// Wait differs for each time that a node waits, and Log is its log then.
	Wait string   `json:"wait,omitempty"`
	Log  position `json:"log"`
	// Damaged says that its files cannot be read, so that Log is empty.
	Damaged bool `json:"damaged,omitempty"`
	// Quorum says that the node follows a leader or is one.
	Quorum bool `json:"quorum,omitempty"`
	Leader bool `json:"leader,omitempty"`
}

// survey is the state of every node, in the order of their addresses.
type survey []state

func (s survey) leader() (string, bool) {
	for _, node := range s {
		if node.Leader {
			return node.Addr, true
		}
	}
	return "", false
}

// nodesOfQuorum returns the meta nodes as a quorum knows them, if self is among those. Its own list may date from before a move.
func (s survey) nodesOfQuorum(self string) ([]string, bool) {
	for _, node := range s {
		if addrs := strings.Split(node.Nodes, ","); node.Quorum && len(addrs) == len(s) && slices.Contains(addrs, self) {
			return addrs, true
		}
	}
	return nil, false
}

// founder returns the node that should found the cluster, if any should. Two
// equal surveys show that there was a moment at which all nodes were waiting.
func (s survey) founder(previous survey) (string, bool) {
	if !slices.Equal(s, previous) || s.lostTooMuch() {
		return "", false
	}
	newest := s[0]
	for _, node := range s {
		if node.Phase != waiting || node.Nodes != s[0].Nodes {
			return "", false
		}
		if node.Log.compare(newest.Log) > 0 {
			newest = node
		}
	}
	return newest.Addr, true
}

// lostTooMuch reports whether a damaged disk may hold a write that no other does. Only a node that waits tells its log.
func (s survey) lostTooMuch() bool {
	logs := 0
	for _, node := range s {
		if node.Log != (position{}) || node.Phase != waiting {
			logs++
		}
	}
	return logs < 2 && slices.ContainsFunc(s, func(node state) bool { return node.Damaged })
}

// stuck reports whether all nodes are there, and some wait for a quorum that the others cannot form.
func (s survey) stuck() bool {
	someWait := false
	for _, node := range s {
		if node.Quorum || node.Phase != waiting && node.Phase != running {
			return false
		}
		someWait = someWait || node.Phase == waiting
	}
	return someWait
}

// absent lists the nodes that did not answer.
func (s survey) absent() (addrs []string) {
	for _, node := range s {
		if node.Phase == "" {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}
