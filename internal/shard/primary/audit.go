package primary

import (
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// beginAudit comes before a statement. It returns its claim for endAudit, or nil if it is not audited.
func (p *pipeline) beginAudit(s *shardwire.Statement) (claim []byte) {
	if p.t.auditor == nil || p.Job.ChangesSchema || p.Job.Begin == core.BeginBare {
		return nil
	}
	if claim = p.t.auditor.Claim(p.Request, s); claim != nil {
		p.own(ignored, overreach.BeginSQL, claim, p.t.token)
		p.audited = true
	}
	return claim
}

func (p *pipeline) endAudit(claim []byte) {
	if claim != nil {
		p.own(endsAudit, overreach.EndSQL, claim, p.t.token)
	}
}

// failAudited takes back the answer of the statement that has just ended, if e says that its claim was too narrow.
func (x *relay) failAudited(e *sqlerr.Error) {
	if last := x.Result.Completed - 1; last >= 0 && overreach.Report(e, &x.Job.Statements[last]) {
		x.Result.Completed = last
		x.failWith(classify(e))
	}
}
