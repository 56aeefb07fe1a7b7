package trace

import (
	"sync"
	"time"
)

// LateAfter is how long a transaction may take without counting as late.
const LateAfter = 50 * time.Millisecond

// Table sums the Paths of transactions. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	mu sync.Mutex
	// byShard begins with NoShard. Each has the single-shard transactions first.
	byShard [][2][Waits]Sums
}

// Sums is what a Table has of one Wait.
type Sums struct {
	// Time is spent by all transactions, and LateTime by the late ones.
	Time, LateTime time.Duration
	// Longest counts the transactions that spent more time on this Wait than on any other, each under the shard with most of it.
	// LateLongest counts the late ones among them.
	Longest, LateLongest int64
}

// Entry is a row of a Table.
type Entry struct {
	// MultiShard says whether the transactions went to several shards.
	MultiShard bool
	Shard      int
	Wait       Wait
	Sums
}

// Add counts a transaction that took so long, of which it waited so long for its client. It empties the Path.
func (t *Table) Add(p *Path, took, idle time.Duration) {
	defer p.Reset()
	p.end(took, idle)
	wait, shard := p.longest()
	late := took > LateAfter
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range p.parts {
		sums := t.sumsOf(p.parts[i].shard, p.several)
		for w, micros := range &p.parts[i].micros {
			if micros == 0 {
				continue // which spares a miss in the cache
			}
			if sums[w].Time += duration(micros); late {
				sums[w].LateTime += duration(micros)
			}
		}
	}
	blamed := &t.sumsOf(shard, p.several)[wait]
	if blamed.Longest++; late {
		blamed.LateLongest++
	}
}

func (p *Path) longest() (wait Wait, shard int) {
	var totals [Waits]uint64
	for i := range p.parts {
		for w, micros := range &p.parts[i].micros {
			if totals[w] += uint64(micros); totals[w] > totals[wait] {
				wait = Wait(w)
			}
		}
	}
	most := &p.parts[0]
	for i := range p.parts {
		if p.parts[i].micros[wait] > most.micros[wait] {
			most = &p.parts[i]
		}
	}
	return wait, most.shard
}

func (t *Table) sumsOf(shard int, several bool) *[Waits]Sums {
	for len(t.byShard) <= shard-NoShard {
		t.byShard = append(t.byShard, [2][Waits]Sums{})
	}
	if several {
		return &t.byShard[shard-NoShard][1]
	}
	return &t.byShard[shard-NoShard][0]
}

// Entries returns the rows that are not empty.
func (t *Table) Entries() (entries []Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.byShard {
		for several := range t.byShard[i] {
			for w, sums := range &t.byShard[i][several] {
				if sums != (Sums{}) {
					entries = append(entries, Entry{several == 1, i + NoShard, Wait(w), sums})
				}
			}
		}
	}
	return entries
}
