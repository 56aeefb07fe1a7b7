package execute

import (
	"cmp"
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// actFirst runs the preludes of a query, if it takes several steps and is none itself.
func (r *Run) actFirst(j *job, e *execution) (notices []byte, err error) {
	if e.query.Preludes == nil || len(e.steps) <= 1 || j.statement.firings != nil {
		return nil, nil
	}
	return r.runPreludes(j, e.query.Preludes)
}

// runPreludes has a statement's BEFORE statement triggers act ahead of its steps, and returns their notices. They then do not act again.
func (r *Run) runPreludes(j *job, p *plan.Preludes) (notices []byte, err error) {
	if p.Refusal != nil {
		return nil, p.Refusal
	}
	w := r.watchKeys()
	w.firings.OnlyBefore = true
	defer func() { w.firings.OnlyBefore = false }()
	for _, sql := range p.SQL {
		s := Statement{firings: w.firings}
		if s.Plan, err = r.x.called.Plan(r.env.Context, r.env.Catalog, p.Path, sql); err != nil {
			return nil, withoutPosition(err)
		}
		run := r.x.Start(r.session, []Statement{s}, false)
		if notices, err = appendNotices(notices, run); run.keyWrites != nil {
			w.byCode.Add(run.keyWrites.byCode)
		}
		if err = cmp.Or(err, run.Close()); j.acted && errors.Is(err, txn.ErrStaleSchema) {
			return nil, txn.RestartOutdated()
		} else if err != nil {
			return nil, cmp.Or(r.env.Host.Notify(notices), withoutPosition(err))
		}
		j.acted = true
	}
	return notices, nil
}

// appendNotices reads a statement without rows to its end.
func appendNotices(notices []byte, run *Run) ([]byte, error) {
	for {
		messages, last, err := run.Next()
		if last || err != nil {
			return notices, err
		}
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() == noticeResponse {
				notices = append(notices, m...)
			}
		}
		if err := run.reserve(len(messages)); err != nil {
			return notices, err
		}
	}
}
