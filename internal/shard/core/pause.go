package core

import "time"

// pause keeps every commit from becoming visible until a time, so that a cut of all shards can be taken for the archive.
func (c *Core) pause(until time.Duration) {
	c.pausedUntil = until
	c.wakeAll(gateResource)
}

// awaitPause makes b's commit wait for the pause to end, and reports whether it does.
func (c *Core) awaitPause(b *Branch) bool {
	if c.now >= c.pausedUntil {
		return false
	}
	c.join(b, gateResource)
	c.waits.SetAlarm(&b.wait, c.pausedUntil)
	return true
}
