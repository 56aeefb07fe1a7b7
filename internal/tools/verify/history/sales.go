package history

import (
	"maps"
	"slices"
)

// checkSales holds a stall's sellers to counting 0, 1, 2 and so on, since each held its lock until it committed, or was serializable.
func (c *checker) checkSales() {
	stalls := map[int64][]*Txn{}
	for _, t := range c.Txns {
		if t.Sale != nil && c.tookEffect(t) {
			stalls[t.Sale.Stall] = append(stalls[t.Sale.Stall], t)
		}
	}
	for _, stall := range slices.Sorted(maps.Keys(stalls)) {
		sellers := stalls[stall]
		byCount := map[int64]*Txn{}
		for _, t := range sellers {
			counted := t.Sale.Counted
			if counted < 0 {
				continue
			}
			check := LockRule
			if t.Sale.Serializable {
				check = Serial
			}
			c.Examined[check]++
			if other := byCount[counted]; other != nil {
				c.broke(check, t, "%v and %v both counted %d tickets of stall %d", other, t, counted, stall)
			} else if counted >= int64(len(sellers)) {
				c.broke(check, t, "%v counted %d tickets of stall %d, which sold %d in all", t, counted, stall, len(sellers))
			}
			byCount[counted] = t
		}
	}
}
