package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// While DDL waits, so do all users of its table. See journal/bugs/migration-sets-off-a-storm-of-probes.md.

// A branch that keeps DDL waiting leaves a queue after obstructTime: that for a backend, or
// that for a row if it moves and obstructPlace are still ahead.
const obstructTime, obstructPlace = 200 * time.Millisecond, 2

// clearWay is for a branch that a transaction with precedence waits for, perhaps through others.
func (c *Core) clearWay(b *Branch) {
	on := b.wait.On
	backlog := on.Kind == waits.Row && c.turns[shardwire.Row(on.ID)].since > b.wait.Since && slices.Index(c.waits.Queue(on), &b.wait) >= obstructPlace
	if (backlog || on.Kind == waits.Backend) && c.now-b.wait.Since >= obstructTime {
		b.obstructed = c.now
		c.wake(b)
	}
}

// obstructs reports whether b must leave the queue that it stands in.
func (b *Branch) obstructs() bool { return b.obstructed > b.wait.Since }

// pushAll asks the homes of all slow commits at once. DDL must follow each of them, and is itself what keeps them from deciding.
func (c *Core) pushAll() {
	for _, e := range c.Ledger.Pending() {
		if owner := c.committing[e]; e.Participant && e.State == commit.Proposed && c.now >= owner.entered+pushAfter {
			c.ask(owner, false)
		}
	}
}
