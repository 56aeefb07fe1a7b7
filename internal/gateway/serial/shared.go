package serial

import (
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
	"github.com/sluicedb/sluice/internal/txid"
)

// A value that several shards could have drawn is known only to the transaction's backend on the one that did.
// So the gateway notes which that was, asks it when the client does, and writes the answer into the text.

// Places has the shard on which the transaction last drew from each of some sequences. The zero value is ready.
type Places struct {
	attempt txid.Attempt
	// If isLast, the final one of draws is that of lastval too.
	draws  []place
	isLast bool
}

type place struct {
	sequence *catalog.Relation
	shard    int
}

// Forget follows whatever may have drawn unseen, or undone a backend's record.
func (p *Places) Forget() { p.draws, p.isLast = p.draws[:0], false }

// outdate comes before a statement that may draw.
func (p *Places) outdate(cat *catalog.Catalog, q *plan.Query) {
	p.draws, p.isLast = slices.DeleteFunc(p.draws, func(drawn place) bool { return mayUse(cat, q, drawn.sequence) }), false
}

// Drew follows a statement that has succeeded, if no other has been sent since. Last is the shard that got its last part.
func (p *Places) Drew(attempt txid.Attempt, ran *plan.Plan, last int) {
	q, ok := ran.Statement.(*plan.Query)
	if !ok || q.Draw == nil {
		return
	}
	if p.attempt != attempt {
		p.Forget()
	}
	if !q.Draw.BesideRow {
		last = 0
	}
	p.attempt, p.draws, p.isLast = attempt, append(p.draws, place{q.Draw.Sequence, last}), true
}

// Recall returns the plan to run in place of one that RecallsShared, and has been noted. Ask runs a statement in the transaction.
func (p *Places) Recall(s Session, asking *plan.Plan, ask func(shard int, s shardwire.Statement) ([]byte, error)) (_ *plan.Plan, err error) {
	if p.attempt != s.Txn.Attempt() || s.Catalog.Changed {
		return nil, plan.ErrRecalls
	}
	recalled := rewritten(s, asking, func(root *pg.Node) bool {
		return spell(root, func(n *pg.Node) *pg.Node {
			i := p.find(s, n)
			if i < 0 || err != nil {
				return nil
			}
			var value int64
			value, err = p.draws[i].fetch(ask)
			return constant(value)
		})
	})
	if err == nil && (recalled == nil || recalled.RecallsShared()) {
		err = plan.ErrRecalls
	}
	return recalled, err
}

// find returns the draw that a call of currval or lastval asks for, or -1.
func (p *Places) find(s Session, n *pg.Node) int {
	switch name, args := tree.Builtin(n), n.GetFuncCall().GetArgs(); {
	case name == "lastval" && len(args) == 0 && p.isLast:
		return len(p.draws) - 1
	case name == "currval":
		named := plan.SequenceOf(s.Catalog, s.Path, args)
		return slices.IndexFunc(p.draws, func(drawn place) bool { return named != nil && drawn.sequence.OID == named.OID })
	}
	return -1
}

func (p place) fetch(ask func(shard int, s shardwire.Statement) ([]byte, error)) (int64, error) {
	messages, err := ask(p.shard, shardwire.Statement{
		SQL: "SELECT sluice.last_drawn($1::pg_catalog.text::pg_catalog.regclass)", Bind: pgwire.TextBind(p.sequence.QualifiedName()),
		Access: shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode, Sequences: shardwire.Recalls},
	})
	if err != nil {
		return 0, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) != 1 || rows[0][0] == nil {
		return 0, plan.ErrRecalls
	}
	return strconv.ParseInt(string(rows[0][0]), 10, 64)
}

// constant returns a value in a form that can stand in FROM too, as a cast could not.
func constant(value int64) *pg.Node {
	return tree.Expr(fmt.Sprintf("COALESCE('%d'::pg_catalog.int8)", value))
}
