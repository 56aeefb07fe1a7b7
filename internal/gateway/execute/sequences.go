package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// lend ends the last statement's loan of sequences. It makes one for the next, if
// the transaction has changed the schema and that statement runs stored code.
func (r *Run) lend() (err error) {
	if err := r.reclaim(nil); err != nil || !r.mayNeedLoan(&r.statements[r.unsent]) {
		return err
	}
	r.commit = false
	in, _ := r.statements[r.unsent].Plan.Statement.(*plan.CopyIn)
	r.loan, err = r.env.txn.lend(r.env.Catalog.Shards, in == nil || !in.Freezes)
	return err
}

func (r *Run) mayNeedLoan(s *Statement) bool {
	if c := r.env.Catalog; !c.Changed || !c.SharesSequences || c.Shards == 1 || s.Pauses {
		return false
	}
	return accessOf(s.Plan).Code != shardwire.NoCode
}

func accessOf(p *plan.Plan) shardwire.Access {
	switch s := p.Statement.(type) {
	case *plan.Query:
		return s.Access
	case *plan.CopyIn:
		return s.Access
	case *plan.Explain:
		return accessOf(s.Plan)
	}
	return shardwire.Access{Code: shardwire.NoCode}
}

// overtakes reports whether the batch's last statement could use a sequence out of turn, since one before it runs on another shard.
// No rollback undoes a draw, so that must wait until all before it have their locks and have succeeded. A look must wait for their draws.
func (r *Run) overtakes() bool {
	last := &r.jobs[len(r.jobs)-1]
	own := r.parts[last.from:]
	for i := range r.jobs[:len(r.jobs)-1] {
		if !last.draws() && (!r.jobs[i].draws() || !r.maySeeSequence(last)) {
			continue
		}
		elsewhere := func(part txn.Statement) bool { return len(own) > 0 && part.Shard != own[0].Shard }
		if slices.ContainsFunc(own, elsewhere) || slices.ContainsFunc(r.parts[r.jobs[i].from:r.jobs[i+1].from], elsewhere) {
			return true
		}
	}
	return false
}

func (j *job) draws() bool {
	return !j.numbered && accessOf(j.statement.Plan).Sequences.Has(shardwire.Draws)
}

// maySeeSequence reports whether a statement may read a sequence, also through PostgreSQL's own views and functions.
func (r *Run) maySeeSequence(j *job) bool {
	q, ok := j.statement.Plan.Statement.(*plan.Query)
	if !ok || !q.Access.Proved() || q.Access.Sequences.Has(shardwire.Recalls) || q.Access.Reads.Meets(shardwire.UnknownTables) || len(r.env.Catalog.Temporary) > 0 {
		return true
	}
	return q.Command != "INSERT" && len(q.Relations) == 0 || slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		relation := r.env.Catalog.RelationByOID(oid)
		return relation != nil && relation.Kind == catalog.Sequence
	})
}

// reclaim ends the loan, after a statement that ended with this error or none.
func (r *Run) reclaim(failure error) error {
	lent := r.loan
	switch r.loan = nil; {
	case lent == nil:
	case failure == nil:
		return lent.Return()
	case !txn.IsRestart(failure):
		_ = lent.Recover() // the client gets the statement's own error, and the rollback ends the loan
	}
	return nil
}
