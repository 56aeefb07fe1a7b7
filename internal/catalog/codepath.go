package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Setting returns p as a value of search_path.
func (p Path) Setting() string {
	quoted := make([]string, len(p))
	for i, schema := range p {
		quoted[i] = sqltext.Quote(schema)
	}
	return strings.Join(quoted, ", ")
}

// UnderCodePath returns a query in which the functions of r's indexes run under the path of its writers; see sql/2_paths.sql.
func (r *Relation) UnderCodePath(query string, session Path) string {
	return fmt.Sprintf("SELECT * FROM (%s OFFSET 0) planned WHERE sluice.use_code_path(%s, %s)", query, sqltext.Literal(r.QualifiedName()), sqltext.Literal(session.Setting()))
}

// ComputesAs reports whether two descriptions are of one function, and promise the same results.
func (f *Function) ComputesAs(other *Function) bool {
	return f.OID == other.OID && f.Source == other.Source && f.Strict == other.Strict && slices.Equal(f.Clauses, other.Clauses)
}
