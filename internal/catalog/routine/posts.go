package routine

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// InsertsOneRow reports whether a site is a statement that does only that, from nothing but expressions.
func (s *Site) InsertsOneRow() bool { return s.insertsOneRow() }

func (s *Site) findOneRowInsert() bool {
	if s.kind != statementSite || s.dynamic || s.into != "" {
		return false
	}
	insert := s.statement().GetInsertStmt()
	source := insert.GetSelectStmt().GetSelectStmt()
	if source == nil || insert.WithClause != nil || insert.OnConflictClause != nil || insert.ReturningList != nil || len(source.ValuesLists) > 1 {
		return false
	}
	bare := tree.Query(source.TargetList)
	bare.ValuesLists = source.ValuesLists
	fillsPart := func(n *pg.Node) bool { return n.GetResTarget().Indirection != nil }
	return tree.Equal(tree.Node(source), tree.Node(bare), nil) && !slices.ContainsFunc(insert.Cols, fillsPart) &&
		!tree.Any(insert.SelectStmt, func(n *pg.Node) bool { return n.GetSubLink() != nil || n.GetSetToDefault() != nil })
}

// posting returns the text of such a site, given that of its ordinary call.
func (l *Layout) posting(bound Bound, how *Calling, call string) string {
	var types []string
	for _, v := range bound.variables {
		types = append(types, "pg_catalog.pg_typeof("+v+")")
	}
	spelled, _ := bound.Spelled(how.Spell)
	counted := "NULL"
	if l.counts {
		counted = "PERFORM"
	}
	return fmt.Sprintf("IF sluice.post(%s, sluice.spell_row(ROW(%s)), ARRAY[%s]::pg_catalog.regtype[], ARRAY[%s]::pg_catalog.text[], %s) THEN %s; ELSE %s; END IF",
		bound.literal(), strings.Join(spelled, ", "), strings.Join(types, ", "), bound.declarations(WantNothing), SettingsSQL(how.Settings), counted, call)
}

func (b Bound) literal() string { return strings.ReplaceAll(sqltext.Literal(b.sql), "\n", `\n`) }

// NamesOwnTable reports whether a call's statement has a parameter that stands for TG_RELID.
func NamesOwnTable(sql string) bool { return strings.Contains(sql, ownTableMark) }
