package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// labels has, for each node that gives a column its name, the edit that keeps the name once the node is replaced.
type labels map[*pg.Node][]edit

func labelsOf(statement *pg.Node, words []Word) labels {
	all := labels{}
	walk(statement.ProtoReflect(), func(m proto.Message) {
		if t, ok := m.(*pg.ResTarget); ok && t.Name == "" && t.Location >= 0 && !tree.IsStar(t.Val) {
			first, _ := slices.BinarySearchFunc(words, int(t.Location), func(w Word, at int) int { return w.Start - at })
			end := At(words, itemEnd(words, first)-1).End
			all[namer(t.Val)] = []edit{{end, end, " AS " + sqltext.Quote(tree.ColumnName(t)) + " "}}
		}
	})
	return all
}

// namer returns the part of an expression whose name it takes.
func namer(n *pg.Node) *pg.Node {
	isField := func(step *pg.Node) bool { return step.GetAIndices() == nil }
	switch {
	case n.GetTypeCast() != nil:
		return namer(n.GetTypeCast().Arg)
	case n.GetCollateClause() != nil:
		return namer(n.GetCollateClause().Arg)
	case n.GetCaseExpr() != nil:
		return namer(n.GetCaseExpr().Defresult)
	case n.GetAIndirection() != nil && !slices.ContainsFunc(n.GetAIndirection().Indirection, isField):
		return namer(n.GetAIndirection().Arg)
	}
	return n
}

// afterItem are the words that can follow an item of a select list.
var afterItem = []string{
	",", ")", ";", "from", "where", "group", "having", "window", "order", "limit", "offset", "fetch", "for", "union", "intersect", "except", "on", "returning",
}

// itemEnd returns the word after the item that begins at i, if that consists of what namer looks through.
func itemEnd(words []Word, i int) int {
	for depth := 0; i < len(words); i++ {
		switch w := words[i]; {
		case w.Name && (At(words, i-1).Is(".") || At(words, i-1).Is("as")):
		case depth == 0 && slices.ContainsFunc(afterItem, w.Is):
			return i
		case w.Is("("), w.Is("["), w.Is("case"):
			depth++
		case w.Is(")"), w.Is("]"), w.Is("end"):
			depth--
		}
	}
	return i
}
