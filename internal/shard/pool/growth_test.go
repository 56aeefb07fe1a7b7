package pool

import (
	"testing"
	"time"
)

// crowdedPool has many backends in use, and is starting as many more as it may. It never seems stuck.
func crowdedPool(t *testing.T) *Pool {
	const busy = 4 * eagerBackends
	return &Pool{ctx: t.Context(), server: new(Server), size: 128, busy: busy, open: busy + maxConnecting,
		connecting: maxConnecting, lastPut: time.Now().Add(time.Hour)}
}

func (p *Pool) offerNew(h history, loans int) *Backend {
	b := &Backend{server: p.server, lasting: plain, history: h, loans: loans}
	p.offer(b)
	return b
}

// queue adds so many demands, and returns the last.
func (p *Pool) queue(count int, since time.Time) (last *Ticket) {
	for range count {
		last = &Ticket{Demand: Demand{Profile: plain, Session: 1}, since: since}
		p.waiting = append(p.waiting, last)
	}
	return last
}

func TestABackendThatSuitsNobodyDoesNotLiftTheRestraintOnGrowth(t *testing.T) {
	p, now := crowdedPool(t), time.Now()
	first, second := p.queue(1, now.Add(-2*growthDelay)), p.queue(1, now.Add(-2*growthDelay))
	if p.mayConnect(second, now, 1) {
		t.Error("a backend may be started beside others, though none is idle")
	}
	p.offerNew(history{private: true, owner: 3}, 0)
	if first.backend != nil || !p.mayConnect(second, now, 1) {
		t.Error("a demand that no free backend has suited must get a new one")
	}
	if shared := p.offerNew(history{}, 0); first.backend != shared {
		t.Fatal("the first demand did not get the backend that came free")
	}
	if p.mayConnect(second, now, 1) {
		t.Error("a backend may be started beside others, though suitable ones come free")
	}
}

func TestAFullMachineStartsBackendsOnlyForAQueueThatStands(t *testing.T) {
	const took = 50 * time.Millisecond
	now := time.Now()
	for name, c := range map[string]struct {
		waiting                int
		waited, outbid, rested time.Duration
		want                   bool
	}{
		"a burst":                      {waiting: 50, waited: took / 2, rested: time.Hour},
		"one waits, and it has rested": {waiting: 1, waited: 2 * took, rested: time.Hour, want: true},
		"one waits, after a start":     {waiting: 1, waited: 2 * took, rested: took},
		"a backlog, after a start":     {waiting: 50, waited: 2 * took, rested: took / 2, want: true},
		"no suitable one comes free":   {waiting: 1, waited: 3 * took, outbid: 2 * took, rested: took, want: true},
	} {
		p := crowdedPool(t)
		p.offerNew(history{private: true, owner: 3}, 0)
		p.startTook, p.lastStart = took, now.Add(-c.rested)
		ticket := p.queue(c.waiting, now.Add(-c.waited))
		if ticket.outbid = now.Add(-c.outbid); p.mayConnect(ticket, now, 0) != c.want {
			t.Errorf("%s: a start is allowed: %v", name, !c.want)
		}
	}
}

func TestSeasonedBackendsAreLentFirst(t *testing.T) {
	p := crowdedPool(t)
	older, newer := p.offerNew(history{}, seasoned), p.offerNew(history{}, seasoned)
	used, cold := p.offerNew(history{}, 10), p.offerNew(history{}, 0)
	for i, want := range []*Backend{newer, older, used, cold, nil} {
		if p.Take(Demand{Profile: plain, Session: 1}) != want {
			t.Fatalf("loan %d is of the wrong backend", i)
		}
	}
}

func TestTheBackendThatHasIdledLongestIsFoundWhateverItsLoans(t *testing.T) {
	p := crowdedPool(t)
	p.offerNew(history{}, seasoned)
	forgotten := p.offerNew(history{}, 10)
	p.offerNew(history{}, 0)
	if forgotten.idleSince = time.Now().Add(-time.Hour); p.idle[p.idlest()] != forgotten {
		t.Errorf("it is taken to be number %d", p.idlest())
	}
}
