package core

import (
	"time"

	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// A flush of the WAL, with its trip to a standby, costs more than a short transaction. So a busy shard flushes in epochs.
// The home commits without a flush, which frees its rows and its backend at once. PREPARE and COMMIT PREPARED always
// flush, so they wait for the next epoch and go together. The outbox holds the answers until all of that is durable.
const (
	// hurriedEpoch is the length of an epoch for which a pressed branch waits.
	hurriedEpoch = time.Millisecond
	// epochCompany is how many branches must be under way for a wait to be of any use.
	epochCompany = 4
)

var epochResource = waits.Resource{Kind: waits.Epoch}

type epochs struct {
	// length is the longest that a Patient Request waits for one, and brisk the longest that any other does.
	length, brisk time.Duration
	// opened is when the last one began, and due when the next will, or zero.
	opened, due time.Duration
	// serial numbers them, and flying counts the last one's Jobs that have not ended.
	serial uint64
	flying int
	// flushed is how far the WAL is known to be on the local disk, owed how far answers wait for it, and wanted how far Want has said so.
	flushed, owed, wanted wal.LSN
	// timer has the alarm for the next one.
	timer Branch
}

// Pace sets the length of an epoch, and of one for which only Patient Requests wait. With zeros, everything is flushed at once.
func (c *Core) Pace(length, patient time.Duration) { c.epochs.brisk, c.epochs.length = length, patient }

func (c *Core) paced() bool { return c.epochs.length > 0 && c.branches >= epochCompany }

// flushIsNear reports whether a home's commit should leave its flush to the next epoch. If that may
// begin now the commit opens it, since a flush by itself would cost another transaction on another backend.
func (c *Core) flushIsNear(b *Branch) bool {
	return c.paced() && c.now < c.epochs.opened+c.epochFor(b)
}

func (c *Core) epochFor(b *Branch) time.Duration {
	if b.Request != nil && b.Request.Flags.Has(shardwire.Patient) {
		return c.epochs.length
	}
	return c.epochs.brisk
}

func (j *Job) flushes() bool {
	return j.End == Prepare || j.End == CommitPrepared || j.End == Commit && !j.Unflushed
}

// board makes b's Job wait for the next epoch, and reports whether it does.
func (c *Core) board(b *Branch) bool {
	if !b.Job.flushes() || !c.paced() || b.entry != nil && c.Ledger.InFile(b.entry) {
		return false
	}
	c.join(b, epochResource)
	c.planEpoch(c.epochs.length)
	c.suitEpoch(b)
	return true
}

// suitEpoch brings the next epoch forward as far as b needs, which waits for it.
func (c *Core) suitEpoch(b *Branch) {
	if c.pressed(b) {
		c.hurry()
	} else if c.epochs.due != 0 {
		c.planEpoch(c.epochFor(b))
	}
}

// pressed reports whether b should not wait long for an epoch: others wait for its rows, or its client has waited long.
func (c *Core) pressed(b *Branch) bool {
	return c.isAwaited(b) || b.Request != nil && b.Request.Flags.Has(shardwire.Pressed) && b.Job.End != CommitPrepared
}

// hurry brings the next epoch forward, if anything waits for it.
func (c *Core) hurry() {
	if c.epochs.due != 0 {
		c.planEpoch(min(c.epochs.brisk, hurriedEpoch))
	}
}

func (c *Core) planEpoch(length time.Duration) {
	e := &c.epochs
	if due := max(e.opened+length, c.now, 1); e.due == 0 || due < e.due {
		e.due = due
		e.timer.wait.Owner = &e.timer
		c.waits.SetAlarm(&e.timer.wait, due)
	}
}

// openEpoch starts the Jobs that have waited for it, if its time has come.
func (c *Core) openEpoch() {
	e := &c.epochs
	if e.due == 0 || c.now < e.due {
		return
	}
	c.waits.ClearAlarm(&e.timer.wait)
	c.askForWAL(min(e.owed, e.flushed)) // a Job of the last epoch may be waiting for a lock
	overdue := e.flying > 0
	e.opened, e.due, e.flying = c.now, 0, 0
	e.serial++
	c.Counts.Epochs++
	for queue := c.waits.Queue(epochResource); len(queue) > 0; queue = c.waits.Queue(epochResource) {
		b := queue[0].Owner
		c.leaveWait(b)
		b.epoch = e.serial
		e.flying++
		c.start(b)
	}
	if e.flying == 0 || overdue {
		c.askForWAL(e.owed)
	} else if e.owed > e.wanted {
		c.planEpoch(e.length)
	}
}

// want notes that an answer waits for the WAL up to lsn.
func (c *Core) want(lsn wal.LSN) {
	e := &c.epochs
	e.owed = max(e.owed, lsn)
	switch {
	case lsn <= e.wanted:
	case e.length == 0 || e.flying == 0 && (lsn <= e.flushed || !c.paced()):
		c.askForWAL(lsn)
	default:
		c.planEpoch(e.length)
	}
}

// noteFlush follows each Job. Once an epoch's have all ended, one trip to the standby serves all that they have flushed.
func (c *Core) noteFlush(b *Branch) {
	e := &c.epochs
	if b.Result.Flushed {
		e.flushed = max(e.flushed, b.Result.LSN)
	}
	if b.epoch != 0 && b.epoch == e.serial {
		e.flying--
	}
	b.epoch = 0
	if e.flying == 0 {
		c.askForWAL(min(e.owed, e.flushed))
	}
}

func (c *Core) askForWAL(lsn wal.LSN) {
	if lsn > c.epochs.wanted {
		c.epochs.wanted = lsn
		*c.out = append(*c.out, Effect{Kind: Want, LSN: lsn})
	}
}
