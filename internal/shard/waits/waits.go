// Package waits is a shard's one table of waits: who waits, for what, and when to look at it again.
//
// Each queue is in order of age, so a transaction that is run again keeps its place.
// The package does no I/O, and its caller serialises all calls.
package waits

import (
	"container/heap"
	"slices"
	"time"
)

// Kind is a kind of thing to wait for.
type Kind byte

// The kinds.
const (
	Nothing Kind = iota
	// Row is a row's turn.
	Row
	// Lock is the end of some lock in PostgreSQL.
	Lock
	// Commit is a change in a commit under way.
	Commit
	// Gate is a statement's leave for a commit to become visible.
	Gate
	// Backend is a place among the backends.
	Backend
	// Epoch is the next flush of the WAL.
	Epoch
	// Standby is the WAL becoming durable.
	Standby
	// Lease is the node's proof that it is still the primary.
	Lease
	// Split is the end of a split's seal, or of the deletion that follows it.
	Split
)

// Resource is one thing to wait for.
type Resource struct {
	Kind Kind
	ID   uint64
}

// Waiter is an owner's place in a Table. It waits for one thing at a time, and has one alarm.
type Waiter[O any] struct {
	Owner O
	// On is what it waits for, and Since when it began to.
	On    Resource
	Since time.Duration

	age   uint64
	alarm time.Duration
	// slot is one more than its index among the alarms, or zero.
	slot int
}

// Table holds all waits. The zero value is empty.
type Table[O any] struct {
	queues map[Resource][]*Waiter[O]
	alarms alarms[O]
}

// Join queues w, which waits for nothing, behind those that are no younger. Lower ages are older.
func (t *Table[O]) Join(w *Waiter[O], on Resource, age uint64, now time.Duration) {
	if t.queues == nil {
		t.queues = map[Resource][]*Waiter[O]{}
	}
	w.On, w.Since, w.age = on, now, age
	queue := t.queues[on]
	i := len(queue)
	for i > 0 && age < queue[i-1].age {
		i--
	}
	t.queues[on] = slices.Insert(queue, i, w)
}

// Leave ends w's wait, if it has one.
func (t *Table[O]) Leave(w *Waiter[O]) {
	if w.On.Kind == Nothing {
		return
	}
	queue := t.queues[w.On]
	switch i := slices.Index(queue, w); {
	case len(queue) == 1:
		delete(t.queues, w.On)
	case i == 0:
		queue[0] = nil
		t.queues[w.On] = queue[1:]
	default:
		t.queues[w.On] = slices.Delete(queue, i, i+1)
	}
	w.On = Resource{}
}

// Queue returns those who wait for a resource, oldest first. It is valid until the next Join or Leave.
func (t *Table[O]) Queue(on Resource) []*Waiter[O] { return t.queues[on] }

// SetAlarm has Due return w at a time, in place of any earlier alarm.
func (t *Table[O]) SetAlarm(w *Waiter[O], at time.Duration) {
	w.alarm = at
	if w.slot == 0 {
		heap.Push(&t.alarms, w)
	} else {
		heap.Fix(&t.alarms, w.slot-1)
	}
}

// ClearAlarm takes back w's alarm, if it has one.
func (t *Table[O]) ClearAlarm(w *Waiter[O]) {
	if w.slot != 0 {
		heap.Remove(&t.alarms, w.slot-1)
	}
}

// Next returns the time of the earliest alarm, if there is one.
func (t *Table[O]) Next() (time.Duration, bool) {
	if len(t.alarms) == 0 {
		return 0, false
	}
	return t.alarms[0].alarm, true
}

// Due clears one alarm whose time has come and returns its Waiter, or nil.
func (t *Table[O]) Due(now time.Duration) *Waiter[O] {
	if at, set := t.Next(); !set || now < at {
		return nil
	}
	return heap.Pop(&t.alarms).(*Waiter[O])
}

// Alarmed returns all that have an alarm, in no order. It is valid until an alarm changes.
func (t *Table[O]) Alarmed() []*Waiter[O] { return t.alarms }

type alarms[O any] []*Waiter[O]

func (a alarms[O]) Len() int           { return len(a) }
func (a alarms[O]) Less(i, j int) bool { return a[i].alarm < a[j].alarm }

func (a alarms[O]) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].slot = i + 1
	a[j].slot = j + 1
}

func (a *alarms[O]) Push(x any) {
	w := x.(*Waiter[O])
	*a = append(*a, w)
	w.slot = len(*a)
}

func (a *alarms[O]) Pop() any {
	last := len(*a) - 1
	w := (*a)[last]
	(*a)[last] = nil
	*a = (*a)[:last]
	w.slot = 0
	return w
}
