package election

import "time"

// Damage that a member runs on for a while: a bad record in its log, and a page of zeros.

// segmentLength is how many entries a file of the log holds.
const segmentLength = 16

// spoilRecord flips a bit in the log, or loses its last segment. PostgreSQL runs on, since it has read that part.
func (w *world) spoilRecord(n *node) {
	length := len(n.disk.log)
	if !w.maySpoil(n) || length < 2 || !n.running {
		return
	}
	if n.disk.bad = length - 1 - w.rand.IntN(min(length-1, 20)); w.chance(0.3) {
		n.disk.bad = max(n.disk.bad-n.disk.bad%segmentLength, 1)
	}
	w.log("%v has a bad record at %d", n.id, n.disk.bad)
	w.spoilt = n
}

func (d *disk) hidesDamage() bool { return d.bad > 0 || d.zeroed }

// endAtBadRecord is what replay makes of the log once PostgreSQL has stopped.
func (d *disk) endAtBadRecord() {
	if d.bad > 0 {
		d.log, d.bad, d.cut = d.log[:d.bad], 0, true
	}
}

// sends reports whether a primary's log is sound from an entry on. If not, its term ends.
func (n *node) sends(from int) bool {
	if n.disk.bad == 0 || n.disk.bad < from || n.bug == sendUnverified {
		return true
	}
	n.disk.damaged = true
	n.crashPostgres()
	return false
}

// zeroPage strikes a running member, or one that then starts again.
func (w *world) zeroPage(n *node) {
	if !w.maySpoil(n) || len(n.disk.log) == 0 {
		return
	}
	w.log("%v has a zeroed page", n.id)
	n.disk.zeroed, n.disk.seen, n.unscrubbed, w.spoilt = true, true, true, n
	if w.chance(0.5) {
		w.restart(n, n.disk)
		return
	}
	n.later(w.delay(time.Second), n.scrub)
}

// scrub finds zeros in a page that this disk once had, and ends the task that uses the data.
func (n *node) scrub() {
	if n.unscrubbed = false; !n.disk.zeroed || !n.disk.seen {
		return
	}
	n.disk.damaged = true
	if j := n.task; j != nil && (j.Kind == Lead || j.Kind == Follow) {
		n.stopPostgres()
		n.finish(Finished{Failed: true, Stale: true})
	} else if n.running {
		n.stopPostgres()
	}
}

// vouches has a primary read all its files, as it does before a copy of them counts.
func (n *node) vouches() bool {
	if !n.disk.zeroed || !n.disk.seen || n.bug == copyUnvouched {
		return true
	}
	n.later(0, n.scrub)
	return false
}
