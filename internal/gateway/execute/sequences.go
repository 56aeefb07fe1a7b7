package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/loan"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// lend ends the last statement's loan of sequences. It makes one for the next, if
// the transaction has changed the schema and that statement runs stored code.
func (r *Run) lend() (err error) {
	if err := r.reclaim(); err != nil || !r.mayNeedLoan(&r.statements[r.unsent]) {
		return err
	}
	r.commit = false
	r.loan, err = loan.ForCode(r.env.Txn, r.env.Catalog.Shards)
	return err
}

func (r *Run) mayNeedLoan(s *Statement) bool {
	if c := r.env.Catalog; !c.Changed || !c.SharesSequences || c.Shards == 1 || s.Pauses {
		return false
	}
	return !accessOf(s.Plan).NoCode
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
	return shardwire.Access{NoCode: true}
}

// overtakes reports whether the batch's last statement could draw from a sequence before an earlier one has, on another shard.
func (r *Run) overtakes() bool {
	last := len(r.jobs) - 1
	if !r.env.Catalog.SharesSequences || !r.jobs[last].draws() {
		return false
	}
	for i := last - 1; i >= 0; i-- {
		if r.jobs[i].draws() {
			both := slices.Concat(r.parts[r.jobs[i].from:r.jobs[i+1].from], r.parts[r.jobs[last].from:])
			return slices.ContainsFunc(both, func(part txn.Statement) bool { return part.Shard != both[0].Shard })
		}
	}
	return false
}

func (j *job) draws() bool { return !j.numbered && accessOf(j.statement.Plan).Draws }

// reclaim ends the loan. After an error the rollback does that.
func (r *Run) reclaim() error {
	lent := r.loan
	if r.loan = nil; lent == nil || r.err != nil {
		return nil
	}
	return lent.Return()
}
