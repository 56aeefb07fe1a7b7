package serial

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// No backend knows a key that the node has drawn, and each forgets the session's earlier values. So the gateway writes it into the text.

// Note comes before each of the session's statements that goes to the shards.
func (k *Keys) Note(cat *catalog.Catalog, p *plan.Plan) {
	q, isQuery := p.Statement.(*plan.Query)
	if !isQuery || !q.Access.Lockless() && !q.Access.NoCode() {
		k.Forget()
	} else if q.Access.Draws() {
		k.latest, k.isLast = slices.DeleteFunc(k.latest, func(drawn key) bool { return mayUse(cat, q, drawn.sequence) }), false
		k.Places.outdate(cat, q)
	}
	k.recalls = k.recalls || isQuery && q.Access.Sequences.Has(shardwire.Recalls)
}

// Forget drops the values for currval and lastval.
func (k *Keys) Forget() {
	k.latest, k.isLast = k.latest[:0], false
	k.Places.Forget()
}

// mayUse reports whether a statement that draws may do so from one sequence.
func mayUse(cat *catalog.Catalog, q *plan.Query, sequence *catalog.Relation) bool {
	if q.Draw != nil {
		return q.Draw.Sequence.OID == sequence.OID
	}
	text := strings.ToLower(q.Describe)
	if !q.Access.NoCode() || strings.Contains(text, "nextval") || strings.Contains(text, "setval") || strings.Contains(text, `u&"`) {
		return true
	}
	draws := func(c catalog.Column) bool {
		return c.Sequence == sequence.OID || strings.Contains(c.Default, "tval(") && (c.Sequence == 0 || !c.OnlyDraws())
	}
	return slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return r == nil || r.Kind == catalog.View || r.Rules || slices.ContainsFunc(r.Columns, draws)
	})
}

// Recall returns the plan to run in place of p, which has been noted.
func (k *Keys) Recall(s Session, p *plan.Plan) *plan.Plan {
	if q, ok := p.Statement.(*plan.Query); !ok || len(k.latest) == 0 || !q.Access.Sequences.Has(shardwire.Recalls) {
		return p
	}
	if recalled := rewritten(s, p, func(root *pg.Node) bool { return spell(root, k.valueOf) }); recalled != nil {
		return recalled
	}
	return p
}

// spell puts values in place of the calls for which there are any.
func spell(root *pg.Node, valueOf func(*pg.Node) *pg.Node) (changed bool) {
	tree.Walk(root, func(n *pg.Node) bool {
		if target := n.GetResTarget(); target.GetVal() != nil {
			if name := tree.ColumnName(target); spell(target.Val, valueOf) {
				changed, target.Name = true, name
			}
			return false
		}
		if from := n.GetRangeFunction(); from != nil && from.Alias == nil && len(from.Functions) == 1 {
			from.Alias = &pg.Alias{Aliasname: tree.ColumnName(&pg.ResTarget{Val: from.Functions[0].GetList().Items[0]})}
		}
		value := valueOf(n)
		if value != nil {
			changed, n.Node = true, value.Node
		}
		return value == nil
	})
	return changed
}

// valueOf returns what stands for a call of currval or lastval, or nil.
func (k *Keys) valueOf(n *pg.Node) *pg.Node {
	switch name, args := tree.Builtin(n), n.GetFuncCall().GetArgs(); {
	case name == "lastval" && len(args) == 0 && k.isLast:
		return constant(k.latest[len(k.latest)-1].value)
	case name == "currval" && len(args) == 1:
		var known strings.Builder
		for _, drawn := range k.latest {
			fmt.Fprintf(&known, " WHEN '%d' THEN '%d'::pg_catalog.int8", drawn.sequence.OID, drawn.value)
		}
		return tree.Expr("COALESCE(CASE $1::pg_catalog.regclass::pg_catalog.oid"+known.String()+" END, $2)", tree.Clone(args[0]), tree.Detach(n))
	}
	return nil
}
