package history

import (
	"cmp"
	"slices"
)

type draw struct {
	txn   *Txn
	value int64
	// sent is when it was asked for, and known when its transaction was known to have committed.
	sent, known Time
}

// checkSequence lets a value come again only if its transaction did not commit, as after a crash of PostgreSQL.
func (c *checker) checkSequence() {
	var draws []draw
	committed := map[int64]*Txn{}
	for _, t := range c.Txns {
		for _, s := range t.Statements {
			if s.Drawn == 0 {
				continue
			}
			draws = append(draws, draw{t, s.Drawn, s.Sent, c.knownCommitted(t)})
			if t.Outcome != Committed && !c.tookEffect(t) {
				continue
			}
			if other := committed[s.Drawn]; other != nil {
				c.broke(Sequence, t, "%v and %v both drew %d", other, t, s.Drawn)
			}
			committed[s.Drawn] = t
		}
	}
	c.Examined[Sequence] = len(draws)
	known := slices.SortedFunc(slices.Values(draws), func(a, b draw) int { return cmp.Compare(a.known, b.known) })
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.sent, b.sent) })
	var largest draw
	for _, d := range draws {
		for ; len(known) > 0 && known[0].known < d.sent; known = known[1:] {
			if known[0].value > largest.value {
				largest = known[0]
			}
		}
		if d.value <= largest.value {
			c.broke(Sequence, d.txn, "%v drew %d after %v had drawn %d", d.txn, d.value, largest.txn, largest.value)
		}
	}
}
