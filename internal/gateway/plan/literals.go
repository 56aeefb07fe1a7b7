package plan

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Literal is a quoted constant whose value depends on the settings under which it is read.
type Literal struct {
	// Start and End are its place in the statement's text.
	Start, End int
	Text       string
	Type       uint32
	// Query, if set, spells the value so that no setting of dates and times matters. It takes Text as a parameter of that Type.
	Query string
	// Money says that it has an amount, which depends on lc_monetary in any spelling.
	Money bool
}

const moneyOID, moneyArrayOID = 790, 791

// laterField matches an interval with a leading minus and a second field. IntervalStyle only decides whether the minus reaches that.
var laterField = regexp.MustCompile(`^[\s@]*-\s*[\d.][\d:.-]*[^\d:.-]+[\d.]`)

func (s source) dependsOnSettings(oid uint32, text string) bool {
	if s.catalog.BaseType(oid) == pgtype.IntervalOID {
		return laterField.MatchString(text)
	}
	return s.catalog.ReadsClock(oid) || s.catalog.Holds(oid, pgtype.IntervalOID, pgtype.IntervalArrayOID) && strings.Contains(text, "-")
}

// Literals returns the statement's dates, times, intervals and amounts of money, in order. Its arguments are as for Spread.
func (q *Query) Literals(ctx context.Context, d Describer, paramTypes []uint32) (found []Literal, err error) {
	defer contain(&err)
	whole := q.spread.source
	s := source{catalog: whole.catalog, path: whole.path, sql: whole.sql, params: sqltext.Params(whole.sql)}
	node, err := s.parseQuery()
	if err != nil {
		return nil, err
	}
	var constants []*pg.A_Const
	modified := map[*pg.A_Const]*pg.Node{}
	tree.Walk(node, func(n *pg.Node) bool {
		if cast := n.GetTypeCast(); cast.GetTypeName().GetTypmods() != nil {
			modified[cast.Arg.GetAConst()] = tree.Clone(n)
		}
		if text := n.GetAConst().GetSval().GetSval(); strings.ContainsAny(text, "0123456789") && !catalog.MentionsClock(text) {
			constants = append(constants, n.GetAConst())
		}
		return true
	})
	b := &builder{ctx: ctx, describer: d, caller: Caller{ParamTypes: paramTypes}}
	if b.analysis, err = s.analyze(node); err != nil {
		return nil, err
	}
	types := map[*pg.A_Const]uint32{}
	if err := b.askTypes(b.groupConstants(constants), types); err != nil {
		return nil, err
	}
	for _, constant := range constants {
		text, oid := constant.GetSval().Sval, types[constant]
		money := s.catalog.Holds(oid, moneyOID, moneyArrayOID)
		if !s.dependsOnSettings(oid, text) {
			if money {
				found = append(found, Literal{Money: true})
			}
			continue
		}
		token := sqltext.Scan(s.sql, int(constant.Location))
		l := Literal{Start: token.Start, End: token.End, Text: text, Type: oid, Query: "SELECT sluice.spell($1)", Money: money}
		// Fields such as DAY TO HOUR say how a constant is read, but not a parameter.
		if cast := modified[constant]; cast != nil && oid == pgtype.IntervalOID {
			l.Type = pgtype.TextOID
			if l.Query, err = tree.Print(tree.Node(tree.Select("SELECT sluice.spell($1)", cast))); err != nil {
				return nil, err
			}
		}
		found = append(found, l)
	}
	slices.SortFunc(found, func(a, b Literal) int { return a.Start - b.Start })
	return found, nil
}

// parseQuery returns a new tree of the statement, or of its query if it is COPY TO.
func (s source) parseQuery() (*pg.Node, error) {
	statements, err := sqltext.Parse(cmp.Or(s.abridged.sql, s.sql))
	if err != nil {
		return nil, err
	}
	if copyOut := statements[0].Stmt.GetCopyStmt(); copyOut != nil {
		return s.copiedQuery(copyOut), nil
	}
	return statements[0].Stmt, nil
}
