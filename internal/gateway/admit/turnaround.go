package admit

import (
	"sync"
	"time"
)

const (
	// remembered is for how many intervals turnarounds are kept, and fewestWitnesses how many it takes to judge a client.
	remembered      = 160
	fewestWitnesses = 4
	// fewestRested is how many sessions it takes to judge a wave.
	fewestRested = 32
	// leastRest is by how much a pause must outlast the slowest turnaround, beyond a quarter of that.
	leastRest = 15 * time.Millisecond
)

// turnarounds times how soon clients answer in the middle of a transaction, where they have no reason to pause.
// A session may be late for its next transaction because it has nothing to do, or because its client or the gateway
// is short of processors. Only in the second case are those answers late too. See journal/overload.md.
type turnarounds struct {
	mu sync.Mutex
	// slots go by when the gateway began to wait.
	slots [remembered]turnaround
	wave  wave
}

// wave is the new sessions that have come back since some began to wait. Only the first of an open loop's
// can rest, before its client runs out of sessions, so they speak for the others.
type wave struct {
	since            time.Time
	returned, rested int
	open             bool
}

type turnaround struct {
	interval int64
	// slow counts those that took longer than straightBack.
	begun, ended, slow int
	slowest            time.Duration
}

// absence is what a session's time between two transactions says of its client.
type absence byte

const (
	// prompt came back as soon as it could.
	prompt absence = iota
	rested
	// unexplained came back late, and no other session tells why.
	unexplained
)

// at returns the slot for a time, or a spare one if that has been forgotten. It needs t.mu.
func (t *turnarounds) at(when time.Time) *turnaround {
	n := when.UnixNano() / int64(interval)
	slot := &t.slots[uint64(n)%remembered]
	if slot.interval > n {
		return new(turnaround)
	}
	if slot.interval < n {
		*slot = turnaround{interval: n}
	}
	return slot
}

func (t *turnarounds) begin(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.at(now).begun++
}

func (t *turnarounds) end(began, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slot := t.at(began)
	if slot.ended++; now.Sub(began) >= straightBack {
		slot.slow++
	}
	slot.slowest = max(slot.slowest, now.Sub(began))
}

// judge takes a new session's absence, during which others have been waiting since the given time.
func (t *turnarounds) judge(since, left, now time.Time) absence {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &t.wave
	if !w.since.Equal(since) {
		*w = wave{since: since}
	}
	own := t.explain(left, now)
	if w.returned++; own == rested {
		w.rested++
	}
	if w.open = w.open || w.rested >= fewestRested && w.rested > w.returned/3; w.open {
		return rested
	}
	return own
}

// explain compares an absence with the turnarounds that began at about the same time.
func (t *turnarounds) explain(left, now time.Time) absence {
	before, after, away := t.at(left.Add(-interval/2)), t.at(left.Add(interval/2)), now.Sub(left)
	begun, ended := before.begun+after.begun, before.ended+after.ended
	switch {
	case begun < fewestWitnesses && away >= straightBack:
		return unexplained
	case begun >= fewestWitnesses && ended >= begun-begun/10 && away >= max(before.slowest, after.slowest)*5/4+leastRest:
		return rested
	}
	return prompt
}

// lag reports whether most of the last second's were too slow for a closed loop to look like one.
func (t *turnarounds) lag(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all, slow int
	for ago := straightBack + interval; ago < time.Second; ago += interval {
		slot := t.at(now.Add(-ago))
		if all += slot.begun; slot.ended < slot.begun/2 || slot.slow > slot.begun/2 {
			slow += slot.begun
		}
	}
	return slow > all/2
}

// Idle says that a session has answered its client, and waits for it. That is timed only for a new session, or in a crowd.
func (g *Gate) Idle(p *Place) {
	r := &p.rhythm
	if !r.isNew() && g.mood.Load().calm {
		return
	}
	if r.idleAt, r.justLeft = time.Now(), r.justLeft && !p.Held(); !r.justLeft {
		g.turnarounds.begin(r.idleAt)
	}
}

// Resume says that the client has sent more.
func (g *Gate) Resume(p *Place) {
	r := &p.rhythm
	switch {
	case r.idleAt.IsZero():
	case !r.justLeft:
		g.turnarounds.end(r.idleAt, time.Now())
	case r.isNew():
		r.returnNew(time.Now(), g.mood.Load(), &g.turnarounds)
	}
	r.idleAt, r.justLeft = time.Time{}, false
}
