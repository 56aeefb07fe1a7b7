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

func (p *Pool) queueOld(session uint64) *Ticket {
	ticket := &Ticket{Demand: Demand{Profile: plain, Session: session}, since: time.Now().Add(-2 * growthDelay)}
	p.waiting = append(p.waiting, ticket)
	return ticket
}

func TestABackendThatSuitsNobodyDoesNotLiftTheRestraintOnGrowth(t *testing.T) {
	p := crowdedPool(t)
	first, second := p.queueOld(1), p.queueOld(2)
	if p.mayConnect(second) {
		t.Error("a backend may be started beside others, though none is idle")
	}
	p.offerNew(history{private: true, owner: 3}, 0)
	if first.backend != nil || !p.mayConnect(second) {
		t.Error("a demand that no free backend has suited must get a new one")
	}
	if shared := p.offerNew(history{}, 0); first.backend != shared {
		t.Fatal("the first demand did not get the backend that came free")
	}
	if p.mayConnect(second) {
		t.Error("a backend may be started beside others, though suitable ones come free")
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
