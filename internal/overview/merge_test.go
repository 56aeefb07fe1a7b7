package overview

import (
	"reflect"
	"testing"
	"time"
)

func onXid(xid uint32, granted bool) Lock {
	mode := "ShareLock"
	if granted {
		mode = "ExclusiveLock"
	}
	return Lock{Tag: Tag{Type: "transactionid", Xid: xid}, Mode: mode, Granted: granted}
}

// onTable is granted if it has waited since zero.
func onTable(oid uint32, mode string, since int64) Lock {
	l := Lock{Tag: Tag{Type: "relation", Relation: oid, Name: "public.t"}, Mode: mode, Granted: since == 0}
	if since != 0 {
		l.Since = time.Unix(since, 0)
	}
	return l
}

func branch(pid uint32, locks ...Lock) Holder { return Holder{PID: pid, Session: true, Locks: locks} }

var sessions = []Session{{PID: 1}, {PID: 2}, {PID: 3}, {PID: 4}}

func TestEqualIDsOfTwoShardsStayApartAndKeepTheirAliases(t *testing.T) {
	var xids Aliases
	look := func(next uint32) map[uint32]uint32 {
		c := Merge(sessions, []Shard{
			{NextXid: next, Holders: []Holder{branch(1, onXid(700, true))}},
			{NextXid: 701, Holders: []Holder{branch(2, onXid(700, true)), branch(3, onXid(700, false))}},
		}, &xids)
		if want := (map[uint32][]uint32{3: {2}}); !reflect.DeepEqual(c.Blockers, want) {
			t.Errorf("the blockers are %v", c.Blockers)
		}
		ids := map[uint32]uint32{}
		for _, l := range c.Locks {
			ids[l.PID] = l.Xid
		}
		return ids
	}
	first, second := look(702), look(900)
	if first[1] != 700 || first[2] == 700 || first[2] != first[3] || !reflect.DeepEqual(first, second) {
		t.Errorf("the ids are %v, and then %v", first, second)
	}
}

func TestALockThatOneShardHasYetToGrantIsAwaited(t *testing.T) {
	c := Merge(sessions, []Shard{
		{Holders: []Holder{branch(1, onTable(20000, "AccessExclusiveLock", 0)), branch(2, onTable(20000, "AccessShareLock", 5))}},
		{Holders: []Holder{
			branch(1, onTable(30000, "AccessExclusiveLock", 7)), branch(3, onTable(30000, "RowExclusiveLock", 0)),
			branch(4, onTable(30000, "AccessShareLock", 9)),
		}},
	}, new(Aliases))
	if want := (map[uint32][]uint32{1: {3}, 2: {1}, 4: {1}}); !reflect.DeepEqual(c.Blockers, want) {
		t.Errorf("the blockers are %v", c.Blockers)
	}
	for _, l := range c.Locks {
		if len(c.Locks) != 4 || l.Relation != 20000 || l.Granted != (l.PID == 3) {
			t.Errorf("%+v is one of %d locks", l, len(c.Locks))
		}
	}
}

func TestOtherWorkShowsOnlyWhileASessionWaitsForIt(t *testing.T) {
	ending := branch(2, onXid(6, true))
	ending.Ending = true
	c := Merge(sessions, []Shard{{Holders: []Holder{
		branch(1, onXid(5, false)), ending, {PID: 77, Locks: []Lock{onXid(5, true)}}, {PID: 78, Locks: []Lock{onXid(7, true)}},
	}}}, new(Aliases))
	if len(c.Locks) != 2 || c.Locks[1].PID != 77 || len(c.Processes) != len(sessions)+1 {
		t.Errorf("the locks are %+v, of %d processes", c.Locks, len(c.Processes))
	}
}
