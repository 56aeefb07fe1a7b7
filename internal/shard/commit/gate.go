package commit

import (
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Gate keeps later commits on what some statements read from becoming visible,
// so that PostgreSQL's own snapshot equals the one at a timestamp.
type Gate struct {
	// Owner is for the caller.
	Owner   any
	touches []Touch
	upTo    timestamp.Timestamp
	// roves says that the statements may read again after they have waited for a lock.
	roves, ajar bool
}

// Stops reports whether e must not become visible while g is closed. That goes for the
// holder of a lock too, if what follows the lock must then see all the commits before the holder's.
func (g *Gate) Stops(e *Entry) bool {
	return g.upTo.Less(e.At) && (e.changesAny(g.touches) || g.roves && slices.ContainsFunc(g.touches, func(t Touch) bool { return e.MayBlock(&t) }))
}

// Admit lets the commits up to s through g, and no later ones from now on.
func (g *Gate) Admit(s timestamp.Timestamp) { g.upTo = s }

// Narrow makes g stop only the commits on what some later statements read.
func (g *Gate) Narrow(later []shardwire.Access) {
	g.touches = nil
	for i := range later {
		g.touches = append(g.touches, touchOf(&later[i]))
	}
}

// SetAjar lets commits through g one at a time, in the order of their timestamps. Whenever
// PostgreSQL then takes a snapshot, it equals the one at some timestamp on what the statements read.
func (g *Gate) SetAjar() { g.ajar = true }

// Ajar reports whether SetAjar was called.
func (g *Gate) Ajar() bool { return g.ajar }

// Hold closes a gate, at the present clock, on what the statements read.
func (l *Ledger) Hold(owner any, statements []shardwire.Statement) *Gate {
	g := &Gate{Owner: owner, upTo: l.clock}
	for i := range statements {
		g.touches = append(g.touches, TouchOf(&statements[i]))
	}
	l.gates = append(l.gates, g)
	return g
}

// Open removes g.
func (l *Ledger) Open(g *Gate) { l.gates = without(l.gates, g) }

// Ahead yields the pending entries that may have to pass a gate which is ajar before e does.
func (l *Ledger) Ahead(g *Gate, e *Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, other := range l.pending {
			if other.precedes(e) && other.changesAny(g.touches) && !yield(other) {
				return
			}
		}
	}
}

// precedes breaks a tie between two homes' timestamps in the same way on every shard.
func (e *Entry) precedes(other *Entry) bool {
	if e.At != other.At {
		return e.At.Less(other.At)
	}
	return shardwire.Older(0, e.Attempt.Key, 0, other.Attempt.Key)
}

// stops reports whether g keeps e from becoming visible now.
func (l *Ledger) stops(g *Gate, e *Entry) bool {
	if stopped := g.Stops(e); !stopped || !g.ajar {
		return stopped
	}
	for range l.Ahead(g, e) {
		return true
	}
	return false
}

// InFile reports whether others may have to wait for e at a gate that is ajar.
func (l *Ledger) InFile(e *Entry) bool {
	return slices.ContainsFunc(l.gates, func(g *Gate) bool { return g.ajar && g.Stops(e) })
}
