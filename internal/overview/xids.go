package overview

// firstXid is the lowest id that a transaction can have.
const firstXid = 3

type shardXid struct {
	shard int
	xid   uint32
}

// Aliases gives the running transactions of other shards ids among shard 0's, of about the same age.
// Shards number their transactions alike, so a join on the real ids would pair strangers.
// An alias lasts while its transaction is reported, since a query may look twice. The zero value is ready.
type Aliases struct {
	given map[shardXid]uint32
	next  []uint32
}

// update needs shard 0's report.
func (a *Aliases) update(shards []Shard) {
	earlier, taken := a.given, map[uint32]bool{}
	a.given, a.next = map[shardXid]uint32{}, a.next[:0]
	var unnamed []shardXid
	for shard, report := range shards {
		a.next = append(a.next, report.NextXid)
		note := func(xid uint32) {
			id := shardXid{shard, xid}
			switch alias, known := earlier[id]; {
			case xid == 0:
			case shard == 0:
				a.given[id], taken[xid] = xid, true
			case known:
				a.given[id], taken[alias] = alias, true
			default:
				unnamed = append(unnamed, id)
			}
		}
		for _, h := range report.Holders {
			note(h.Xid)
			for _, l := range h.Locks {
				note(l.Xid)
			}
		}
	}
	for _, id := range unnamed {
		if a.given[id] != 0 {
			continue
		}
		alias := a.ofSameAge(id.shard, id.xid) - 1 // shard 0 gives out no id below its next
		for taken[alias] || alias < firstXid {
			alias--
		}
		a.given[id], taken[alias] = alias, true
	}
}

// of returns the alias of a transaction that was reported, and zero for zero.
func (a *Aliases) of(shard int, xid uint32) uint32 { return a.given[shardXid{shard, xid}] }

// ofSameAge returns the id that is as old on shard 0 as xid is on its shard.
func (a *Aliases) ofSameAge(shard int, xid uint32) uint32 {
	return a.next[0] - uint32(max(0, int32(a.next[shard]-xid)))
}
