package history

import "slices"

func firstHeard(listeners []Listener) map[int64]Time {
	first := map[int64]Time{}
	for _, l := range listeners {
		for _, h := range l.Heard {
			if at, ok := first[h.Txn]; !ok || h.At < at {
				first[h.Txn] = h.At
			}
		}
	}
	return first
}

func (c *checker) checkListeners() {
	senders := slices.DeleteFunc(slices.Clone(c.Txns), func(t *Txn) bool { return !t.Notifies || !c.tookEffect(t) })
	for _, l := range c.Listeners {
		heard, latest := c.checkHeard(l)
		for _, t := range senders {
			due := l.Finished || latest != nil && c.knownCommitted(t) < latest.LastSent
			if due && t.Start > l.From && !heard[t.N] {
				c.broke(Notifications, t, "a listener on gateway %d, since %s, never heard of %v", l.Gateway, seconds(l.From), t)
			}
		}
	}
}

// checkHeard holds a listener to the order of commits, as far as time and the cells' lists tell it.
// It returns those that the listener heard of, and the one among them whose commit was sent last.
func (c *checker) checkHeard(l Listener) (heard map[int64]bool, latest *Txn) {
	heard = map[int64]bool{}
	versions := map[int64]int{} // by cell, that of the last heard
	for _, h := range l.Heard {
		c.Examined[Notifications]++
		t := c.byNumber[h.Txn]
		switch {
		case t == nil || !t.Notifies || !c.tookEffect(t) || h.At < t.LastSent:
			c.broke(Notifications, t, "a listener on gateway %d heard of T%d at %s, which had not committed a notification: %v", l.Gateway, h.Txn, seconds(h.At), t)
			continue
		case heard[t.N]:
			c.broke(Notifications, t, "a listener on gateway %d heard twice of %v", l.Gateway, t)
			continue
		case latest != nil && c.knownCommitted(t) < latest.LastSent:
			c.broke(Notifications, t, "a listener on gateway %d heard of %v before %v", l.Gateway, latest, t)
		}
		heard[t.N] = true
		if latest == nil || t.LastSent > latest.LastSent {
			latest = t
		}
		for _, key := range t.Keys {
			version := slices.Index(c.Final[key], t.N) + 1
			if version > 0 && version < versions[key] {
				c.broke(Notifications, t, "a listener on gateway %d heard of %v after version %d of cell %d, though it made version %d", l.Gateway, t, versions[key], key, version)
			}
			versions[key] = version
		}
	}
	return heard, latest
}
