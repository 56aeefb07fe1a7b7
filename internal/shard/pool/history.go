package pool

import "slices"

// Conduct is what is known of a statement before it runs. The zero value may do anything, but for reading currval.
type Conduct struct {
	// Traceless says that nothing of it outlasts the transaction, except compiled functions and sequences' last values.
	Traceless bool
	// NoCode says that it runs no stored function.
	NoCode bool
	// Draws says that it may call nextval, and Recalls that it may call currval or lastval.
	Draws, Recalls bool
	// Forgets says that those must not give what earlier statements drew.
	Forgets bool
	// Folds says that its plans, or those of its functions, may hold a result that has changed since.
	Folds bool
	// Unread says that, unless Traceless, it may run SQL which nobody has read.
	Unread bool
	// KeepsLocks says that, although Traceless, it may leave session-level advisory locks.
	KeepsLocks bool
}

// history is what a backend has been through and cannot forget. It decides whom the backend may still serve.
type history struct {
	// customs are the custom settings that it has ever had. It reads them
	// as empty, where a session that never set them must read NULL.
	customs []string
	// code is nil until stored code has run.
	code *compiled
	// private says that it serves only owner. If that is zero, it serves nobody again.
	private bool
	owner   uint64
}

// compiled says how stored code has run. PL/pgSQL compiles a function at its first call, and nothing makes it do so again.
type compiled struct {
	profile *Profile
	schema  uint64
	// session is the only one that has run any, or else zero.
	session uint64
	// moved says that some has run under another search path or role than profile's.
	moved bool
}

func (c *compiled) ranOnlyUnder(p *Profile) bool { return !c.moved && c.profile.naming == p.naming }

// holdsUnder reports whether functions would compile under p as they did. If that is not known, it returns presumed.
func (c *compiled) holdsUnder(p *Profile, declared *declarations, presumed bool) bool {
	if c.profile.compiling != p.compiling {
		return false
	}
	if c.ranOnlyUnder(p) {
		return true
	}
	reached, known := declared.reachedBy(p)
	return reached || !known && presumed
}

// isOwn reports whether the backend, with all its code, is one session's.
func (h *history) isOwn(session uint64) bool { return h.private && h.code.session == session }

// serves reports whether a session would find nothing that another has left.
func (h *history) serves(d Demand, declared *declarations) bool {
	if h.private && h.owner != d.Session {
		return false
	}
	for _, name := range h.customs {
		if _, has := d.Profile.values[name]; !has {
			return false
		}
	}
	if h.code == nil || h.isOwn(d.Session) {
		return true
	}
	return !d.Fresh && h.code.schema == d.Schema && h.code.holdsUnder(d.Profile, declared, true) // Adopt confirms it
}

// outdated reports whether no demand for this schema version, or a later one, can be served.
func (h *history) outdated(schema uint64) bool {
	return h.code != nil && h.code.schema < schema && (!h.private || h.code.session != h.owner)
}

// define notes that the backend is given p's settings.
func (h *history) define(p *Profile) {
	for _, name := range p.customs {
		if !slices.Contains(h.customs, name) {
			h.customs = append(h.customs, name)
		}
	}
}

// misleads reports whether other sessions have compiled code here that may not hold under p.
func (h *history) misleads(session uint64, p *Profile, declared *declarations) bool {
	return h.code != nil && h.code.session != session && !h.code.holdsUnder(p, declared, false)
}

// record notes that a statement of d's session runs, under p's settings.
func (h *history) record(d Demand, p *Profile, c Conduct, declared *declarations) {
	mixed := false
	switch {
	case c.NoCode:
	case h.code == nil:
		h.code = &compiled{profile: p, schema: d.Schema, session: d.Session}
	default:
		h.code.moved = !h.code.ranOnlyUnder(p)
		mixed = h.code.profile.compiling != p.compiling || h.code.moved && declared == nil
		if h.code.session != d.Session {
			h.code.session = 0
		}
	}
	if mixed || !c.Traceless {
		h.private, h.owner = true, d.Session
	}
}
