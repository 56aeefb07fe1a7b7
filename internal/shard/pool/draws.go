package pool

import "sync"

// maxDrawers bounds drawers.latest, in which a session that has ended leaves its entry.
const maxDrawers = 64 << 10

// drawers numbers the stretches in which one session draws from sequences on one backend. Only
// during its latest stretch does currval give what it would on a connection of the session's own.
type drawers struct {
	mu     sync.Mutex
	last   uint64
	latest map[uint64]uint64 // by session
}

// resume returns stretch if that is the session's latest, and otherwise begins a new one.
func (d *drawers) resume(session, stretch uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if stretch != 0 && d.latest[session] == stretch {
		return stretch
	}
	if d.latest == nil || len(d.latest) >= maxDrawers {
		d.latest = map[uint64]uint64{}
	}
	d.last++
	d.latest[session] = d.last
	return d.last
}

// queueDraws precedes a statement that draws or recalls. It keeps currval from giving another session's value, or an outdated one.
func (b *Backend) queueDraws() (queued int) {
	l := &b.loan
	if l.stretch != 0 && l.stretch == b.nextStretch {
		return 0
	}
	if l.stretch = b.server.drawers.resume(l.Session, b.nextStretch); l.stretch == b.nextStretch {
		return 0
	}
	b.nextStretch = l.stretch
	b.QueueOwn(discardSequences)
	return 1
}

// ForgetDraws ends a session's stretch, on whichever of the server's backends it is.
func (p *Pool) ForgetDraws(session uint64) {
	d := &p.server.drawers
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.latest, session)
}
