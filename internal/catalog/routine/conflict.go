package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Conflict is the target of ON CONFLICT. The zero value takes a conflict in any key.
type Conflict struct {
	// Inferred says that it lists the parts of an index, of which Columns are the plain ones.
	Inferred   bool
	Columns    []string
	Constraint string
}

// ConflictOf returns nil if there is no ON CONFLICT.
func ConflictOf(insert *pg.InsertStmt) *Conflict {
	if insert.GetOnConflictClause() == nil {
		return nil
	}
	target := insert.OnConflictClause.Infer
	c := &Conflict{Inferred: target.GetIndexElems() != nil, Constraint: target.GetConname()}
	for _, n := range target.GetIndexElems() {
		if name := n.GetIndexElem().GetName(); name != "" {
			c.Columns = append(c.Columns, name)
		}
	}
	return c
}

// catches reports whether a condition of an exception handler covers one of these violations of a constraint.
func catches(condition any, violations ...string) bool {
	name, _ := condition.(string)
	return slices.Contains(violations, name) || slices.Contains([]string{"others", "integrity_constraint_violation", "23000"}, name)
}
