package scope

import "slices"

// Match says that a table's rows matter only if a column of theirs equals a column of some row of another table, or of a subquery in FROM.
type Match struct {
	Own, Other *Column
	// Indirect says that they are equal only through other columns.
	Indirect bool
}

// Matches returns what is known of that kind about a table, the direct ones first. Those with one
// other source hold for one and the same row of it, except that each Indirect one stands alone.
func (s *Statement) Matches(table *Source) (matches []Match) {
	var reached []Match
	for _, l := range s.links {
		if len(l.from) == 1 && l.to.Source == table {
			reached = append(reached, Match{Own: l.to, Other: l.from[0]})
		}
	}
	for i := 0; i < len(reached); i++ {
		m := reached[i]
		other := m.Other.Source
		if other == table || m.Indirect && other.changes() {
			continue
		}
		if m.Other.Definition != nil || other.Subquery != nil && !m.Indirect {
			matches = append(matches, m)
		}
		if other.CTE != nil || other.changes() || !comparesAlike(m.Own, m.Other) {
			continue
		}
		for _, l := range s.links {
			known := func(r Match) bool { return r.Own == m.Own && r.Other == l.from[0] }
			if l.to == m.Other && len(l.from) == 1 && comparesAlike(m.Own, l.from[0]) && !slices.ContainsFunc(reached, known) {
				reached = append(reached, Match{m.Own, l.from[0], true})
			}
		}
	}
	return matches
}

// changes reports whether a source may give newer versions of its rows than the snapshot has.
func (s *Source) changes() bool { return s.Locked || s == s.Query.Target }

// comparesAlike reports whether equality carries over from one column to the other. Between char and text, for one, it does not.
func comparesAlike(a, b *Column) bool {
	return a.Type.OID == b.Type.OID || isInteger(a.Type) && isInteger(b.Type)
}
