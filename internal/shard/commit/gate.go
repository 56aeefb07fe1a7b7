package commit

import (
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
}

// Stops reports whether e must not become visible while g is closed.
func (g *Gate) Stops(e *Entry) bool { return g.upTo.Less(e.At) && e.changesAny(g.touches) }

// Admit lets the commits up to s through g, and no later ones from now on.
func (g *Gate) Admit(s timestamp.Timestamp) { g.upTo = s }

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
