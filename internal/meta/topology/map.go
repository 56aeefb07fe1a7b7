// Package topology says which nodes make up the cluster and which member of
// each shard is its primary.
//
// The meta nodes own the records. Every other node keeps a watched copy, which
// may lag but never goes back, and is good for routing only. Whatever safety
// rests on goes through Read and Swap, which are linearizable. A watcher talks
// to one meta node and receives only the records that changed.
package topology

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/txid"
)

// Map is one version of the topology. Neither it nor its slices may be changed.
type Map struct {
	// Revision rises with each change. It is zero, and the map empty, until a meta node has answered.
	Revision int64
	// Replicas is the number of members that each shard should have.
	Replicas int
	// Founded is how many shards the cluster began with.
	Founded int
	// Shards has an entry for every shard, also for one that no member has joined or that a split is still making.
	Shards   []Shard
	Gateways []Gateway
	Level    Level
	Cluster  txid.Cluster
}

// Shard is the record of one shard.
type Shard struct {
	// Term is zero before the first election.
	Term uint64 `json:"term"`
	// Candidate names the member that took Term.
	Candidate string `json:"candidate,omitempty"`
	// Primary names the member that serves Term. It is empty during an election.
	Primary string `json:"primary,omitempty"`
	// Served is the last term that had a primary. The shard's data is on that timeline or a later one.
	Served uint64 `json:"served,omitempty"`
	// Members are sorted by name. There are fewer than Replicas until all have registered.
	Members   []Member  `json:"members"`
	Origin    Origin    `json:"origin,omitzero"`
	Archiving Archiving `json:"archiving,omitzero"`
	Restore   Restore   `json:"restore,omitzero"`
	Losses    Losses    `json:"losses,omitzero"`
	// Revision identifies this version of the record, for Swap.
	Revision int64 `json:"revision,omitempty"`
}

// Losses counts the times that an operator has let a shard go on without some commits, and those that a gateway has made up for.
type Losses struct {
	Accepted uint64 `json:"accepted"`
	Mended   uint64 `json:"mended"`
}

// Unmended reports whether the shard may be out of step with the others.
func (l Losses) Unmended() bool { return l.Mended < l.Accepted }

// Archiving is what a shard's primary last knew of its archive.
type Archiving struct {
	// Identity is that of the archive which it found at Location.
	Location string `json:"location,omitempty"`
	Identity string `json:"identity,omitempty"`
	// Terms has the random ids of the last few terms that have begun to archive.
	Terms []string `json:"terms,omitempty"`
}

// Member is one shard node and its PostgreSQL.
type Member struct {
	Name string `json:"name"`
	// Addr takes links.
	Addr string `json:"addr"`
	// PostgresAddr takes replication connections.
	PostgresAddr string `json:"postgres_addr"`
	// Zone names the machines that may fail together.
	Zone string `json:"zone,omitempty"`
	// Incarnation rises each time a node starts under this name. Earlier ones no longer count.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Version is the link.Version of that node's program.
	Version int `json:"version,omitempty"`
}

// LinkName tells a member from all other nodes that have the cluster's secret.
func LinkName(shard int, member string) string { return strconv.Itoa(shard) + "/" + member }

// Named returns a member of the given shard with addresses at which no other node answers. Only those
// may be dialled: a record outlives its node, and another shard's may take over its addresses.
func (m Member) Named(shard int) Member {
	if m.Addr != "" {
		name := LinkName(shard, m.Name)
		m.Addr, m.PostgresAddr = link.Named(name, m.Addr), link.Named(name, m.PostgresAddr)
	}
	return m
}

// Gateway is a gateway that has registered. It may have stopped since.
type Gateway struct {
	Name string `json:"name"`
	// Addr takes clients.
	Addr string `json:"addr"`
	// Version is the link.Version of its program.
	Version int `json:"version,omitempty"`
	// Run numbers its last start among those of all gateways, and decides its pids. Earlier releases have none.
	Run uint64 `json:"run,omitempty"`
}

// Member returns the member with the given name.
func (s Shard) Member(name string) (Member, bool) {
	for _, m := range s.Members {
		if m.Name == name {
			return m, true
		}
	}
	return Member{}, false
}

// Record returns a shard's record, or the zero one if there is no such shard.
func (m *Map) Record(shard int) Shard {
	if shard < 0 || shard >= len(m.Shards) {
		return Shard{}
	}
	return m.Shards[shard]
}

// Primary returns the named link address of a shard's primary, if it has one, and the shard's term.
func (m *Map) Primary(shard int) (addr string, term uint64, ok bool) {
	if shard < 0 || shard >= len(m.Shards) {
		return "", 0, false
	}
	s := &m.Shards[shard]
	primary, ok := s.Member(s.Primary)
	return primary.Named(shard).Addr, s.Term, ok
}

// changes is what a watcher lacks to be at Revision.
type changes struct {
	Revision int64         `json:"revision"`
	Layout   Layout        `json:"layout"`
	Cluster  txid.Cluster  `json:"cluster"`
	Level    Level         `json:"level"`
	Shards   map[int]Shard `json:"shards,omitempty"`
	// Gateways is null if none changed, and else all of them.
	Gateways []Gateway `json:"gateways"`
	// Metas lets a client follow the replacement of a meta node.
	Metas []string `json:"metas"`
}

// Layout is the size of a cluster when it first starts. Splits add shards beyond it.
type Layout struct {
	Shards   int `json:"shards"`
	Replicas int `json:"replicas"`
}

func (m *Map) with(c changes) *Map {
	count := max(c.Layout.Shards, len(m.Shards))
	for i := range c.Shards {
		count = max(count, i+1)
	}
	next := &Map{Revision: c.Revision, Replicas: c.Layout.Replicas, Founded: c.Layout.Shards, Shards: make([]Shard, count), Gateways: m.Gateways, Level: c.Level, Cluster: c.Cluster}
	copy(next.Shards, m.Shards)
	for i, s := range c.Shards {
		next.Shards[i] = s
	}
	if count > 0 && next.Shards[count-1].Origin.Stage == Abandoned {
		next.Shards = next.Shards[:count-1]
	}
	if c.Gateways != nil {
		next.Gateways = c.Gateways
	}
	return next
}
