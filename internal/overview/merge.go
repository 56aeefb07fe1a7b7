package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const firstUserOID = 16384

// Process is a row of pg_stat_activity.
type Process struct {
	Session
	Type      string `json:"backend_type,omitzero"`
	WaitType  string `json:"wait_event_type,omitzero"`
	WaitEvent string `json:"wait_event,omitzero"`
	Xid       uint32 `json:"backend_xid,omitzero"`
	Xmin      uint32 `json:"backend_xmin,omitzero"`
}

// transaction returns its virtual id, which differs from that of its last transaction.
func (p *Process) transaction() string {
	return fmt.Sprintf("%d/%d", p.PID, uint32(p.Began.UnixMicro()))
}

// Cluster is what the views show at one time.
type Cluster struct {
	Processes []*Process
	Locks     []Lock
	// Blockers is what pg_blocking_pids gives.
	Blockers map[uint32][]uint32
}

type merger struct {
	Cluster
	xids      *Aliases
	processes map[uint32]*Process
	// oids has shard 0's for the relations that are locked there, by name.
	oids map[string]uint32
	// listed has the place in Locks of each process's row for a tag and a mode.
	listed map[string]int
}

// Merge joins the reports, which it changes. A shard other than 0 may have an empty one.
func Merge(sessions []Session, shards []Shard, xids *Aliases) Cluster {
	m := merger{Cluster{Blockers: map[uint32][]uint32{}}, xids, map[uint32]*Process{}, map[string]uint32{}, map[string]int{}}
	for _, s := range sessions {
		if s.Awaits != nil {
			shards[0].Holders = append(shards[0].Holders, Holder{PID: s.PID, Session: true, Keeper: true, Locks: []Lock{*s.Awaits}})
		}
		m.addSession(s)
	}
	xids.update(shards)
	for shard, report := range shards {
		m.addShard(shard, report.Holders)
	}
	for pid, pids := range m.Blockers {
		slices.Sort(pids)
		m.Blockers[pid] = slices.Compact(pids)
	}
	m.Processes = slices.SortedFunc(maps.Values(m.processes), func(a, b *Process) int { return cmp.Or(a.Connected.Compare(b.Connected), cmp.Compare(a.PID, b.PID)) })
	return m.Cluster
}

func (m *merger) addSession(s Session) {
	s.Awaits = nil
	p := &Process{Session: s, Type: "client backend"}
	if s.State != "active" {
		p.WaitType, p.WaitEvent = "Client", "ClientRead"
	}
	if m.processes[s.PID] = p; !s.Began.IsZero() {
		m.addVirtualLock(p)
	}
}

func (m *merger) addVirtualLock(p *Process) {
	m.list(p, Lock{Tag: Tag{Type: "virtualxid", VirtualXid: p.transaction()}, Mode: "ExclusiveLock", Granted: true, FastPath: true})
}

// addShard leaves out what one server would not have, such as the node's own backends, unless a session waits for it.
func (m *merger) addShard(shard int, holders []Holder) {
	behind := blockers(holders)
	shown := make([]bool, len(holders))
	for i, h := range holders {
		if h.Session && !h.Ending && m.processes[h.PID] != nil || h.Type == "autovacuum worker" {
			shown[i] = true
			for _, other := range behind[i] {
				shown[other] = true
			}
		}
	}
	owners := map[string]*Process{} // by the shard's virtual ids
	for i, h := range holders {
		if shown[i] {
			p := m.addBackend(shard, h)
			for _, l := range h.Locks {
				owners[l.Transaction] = p
			}
		}
	}
	for i, h := range holders {
		if !shown[i] {
			continue
		}
		p := m.processes[h.PID]
		for _, l := range h.Locks {
			if owner := owners[l.VirtualXid]; l.Type == "virtualxid" && owner != nil {
				l.VirtualXid = owner.transaction()
			}
			if !h.Keeper || l.Type == "advisory" {
				m.addLock(shard, p, l)
			}
		}
		if h.Behind != nil && !slices.ContainsFunc(h.Locks, func(l Lock) bool { return !l.Granted }) {
			m.addQueueing(shard, h, holders[h.Behind[0]])
		}
		for _, other := range behind[i] {
			if pid := holders[other].PID; pid != h.PID {
				m.Blockers[h.PID] = append(m.Blockers[h.PID], pid)
			}
		}
	}
}

// addBackend returns the holder's process, which is new for one that no gateway has.
func (m *merger) addBackend(shard int, h Holder) *Process {
	p := m.processes[h.PID]
	if p == nil {
		p = &Process{Session: Session{PID: h.PID, Began: h.Began, Query: h.Query, State: "active"}, Type: h.Type}
		m.processes[h.PID] = p
	}
	if h.Keeper {
		return p
	}
	// Shards come in order, so the id that pg_current_xact_id gives has precedence.
	p.Xid = cmp.Or(p.Xid, m.xids.of(shard, h.Xid))
	if xmin := m.xids.ofSameAge(shard, h.Xmin); h.Xmin != 0 && (p.Xmin == 0 || int32(xmin-p.Xmin) < 0) {
		p.Xmin = xmin
	}
	// The last two are waits for the node.
	if p.WaitType == "" && h.WaitType != "Lock" && h.WaitType != "Client" && h.WaitType != "Extension" {
		p.WaitType, p.WaitEvent = h.WaitType, h.WaitEvent
	}
	return p
}

// addQueueing shows a wait in the node as PostgreSQL shows one for a row.
func (m *merger) addQueueing(shard int, waiter, holder Holder) {
	l := Lock{Tag: Tag{Type: "transactionid", Xid: m.xids.of(shard, holder.Xid)}, Mode: "ShareLock", Since: waiter.Since}
	other := m.processes[holder.PID]
	if other == nil {
		return
	}
	if l.Xid == 0 {
		l.Tag = Tag{Type: "virtualxid", VirtualXid: other.transaction()}
	}
	m.list(other, Lock{Tag: l.Tag, Mode: "ExclusiveLock", Granted: true})
	m.list(m.processes[waiter.PID], l)
}

// addLock puts shard 0's ids in a shard's lock.
func (m *merger) addLock(shard int, p *Process, l Lock) {
	own := strings.HasPrefix(l.Name, "sluice.") || strings.HasPrefix(l.Name, "pg_sluice.") || strings.HasPrefix(l.Name, "pg_toast.")
	// What DDL locks besides relations, and what it has yet to commit, shard 0 has locked too.
	unnamed := shard != 0 && (l.Type == "object" || l.Relation >= firstUserOID && l.Name == "")
	if l.Granted && (own || unnamed) {
		return
	}
	switch {
	case unnamed:
		l.Relation, l.Object = 0, nil
	case l.Name != "" && shard == 0:
		m.oids[l.Name], l.Name = l.Relation, ""
	case l.Name != "":
		if l.Relation = m.oids[l.Name]; l.Relation != 0 {
			l.Name = ""
		}
	}
	l.Xid = m.xids.of(shard, l.Xid)
	m.list(p, l)
}

// list adds a row. A lock that some shard has yet to grant counts as not granted.
func (m *merger) list(p *Process, l Lock) {
	l.PID, l.Transaction = p.PID, p.transaction()
	if !l.Granted {
		p.WaitType, p.WaitEvent = "Lock", l.Type
	}
	key := fmt.Sprint(p.PID, l.Mode, l.key())
	if i, has := m.listed[key]; !has {
		m.listed[key], m.Locks = len(m.Locks), append(m.Locks, l)
	} else if m.Locks[i].Granted && !l.Granted {
		m.Locks[i] = l
	}
}
