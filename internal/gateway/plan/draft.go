package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

// draft is the part of a Program that is made so far. Each step begins as a Gather, and may then become
// part of another stage or of the ending. A copy can be put back to undo all that was added since.
type draft struct {
	steps  []*physical.Step
	stages []physical.Stage
	// targets is Program.Targets.
	targets []string
	// overlocks says that some step would lock more rows than its query's LIMIT, if enough of them matched.
	overlocks bool
}

func (d *draft) addGather(step *physical.Step) {
	d.steps, d.stages = append(d.steps, step), append(d.stages, &physical.Gather{Step: step})
}

// guessFew marks the stages that were added since an earlier draft as good only for few rows.
func (d *draft) guessFew(since draft) {
	for _, stage := range d.stages[len(since.stages):] {
		switch s := stage.(type) {
		case *physical.Gather:
			s.Guess = true
		case *physical.Trace:
			s.Whole.Guess = true
		}
	}
}

// mayRegroup says by what the last step's rows could be repartitioned.
func (d *draft) mayRegroup(by []physical.KeyColumn) {
	d.stages[len(d.stages)-1].(*physical.Gather).Groups = by
}

// makeTrace gives t the last two steps.
func (d *draft) makeTrace(t *physical.Trace) {
	n := len(d.stages) - 2
	t.Level, t.Whole = d.stages[n].(*physical.Gather).Step, d.stages[n+1].(*physical.Gather)
	d.stages = append(d.stages[:n:n], t)
}

// makeClaim gives c all steps so far, of which the last three are its own.
func (d *draft) makeClaim(c *physical.Claim) {
	n := len(d.steps) - 3
	c.Inputs, c.List, c.Sort, c.Lock = d.steps[:n:n], d.steps[n], d.steps[n+1], d.steps[n+2]
	d.stages = []physical.Stage{c}
}

// makeJoinLock gives l the last steps: its List, and one for each table. Once has the earlier ones that must not be repeated.
func (d *draft) makeJoinLock(l *physical.JoinLock, once map[*physical.Step]bool) {
	own := len(l.Tables) + 1
	n := len(d.steps) - own
	l.List, l.Again, d.stages = d.steps[n], make([]*physical.Gather, n), slices.Clone(d.stages[:len(d.stages)-own])
	for i, stage := range d.stages {
		if g, ok := stage.(*physical.Gather); ok {
			fixed := *g
			fixed.Groups, d.stages[i] = nil, &fixed // no other Program can take over while it repeats them
			if !once[g.Step] {
				l.Again[slices.Index(d.steps, g.Step)] = &fixed
			}
		}
	}
	d.stages = append(d.stages, l)
}

// hasClaim reports whether some stage that was added since an earlier draft repeats steps until it has locked its rows.
func (d *draft) hasClaim(since draft) bool {
	return slices.ContainsFunc(d.stages, func(s physical.Stage) bool {
		_, once := s.(*physical.Gather)
		return !once && !slices.Contains(since.stages, s)
	})
}

// dealtInsert is what is known of an INSERT that deals out gathered rows.
type dealtInsert struct {
	deal *physical.Deal
	// inPieces says that running it on one share of the rows after another has the same effect.
	inPieces bool
	// inRuns says that it may have to be a physical.InsertRuns, and can.
	inRuns bool
	// ofValues says that the rows are those of VALUES, and so no more than the client sent.
	ofValues bool
}

// end returns the Program whose last step, which has been added, is that of f. Fold may be nil.
func (d *draft) end(f fragment, fold *physical.Fold) *physical.Program {
	last, insert := d.steps[len(d.steps)-1], f.insert
	p := &physical.Program{Stages: d.stages[:len(d.stages)-1], Steps: d.steps, Targets: d.targets}
	if insert.ofValues && len(d.steps) == 2 && d.steps[0].Blind && last.Blind {
		p.Values = insert.deal
	}
	switch {
	case f.first != nil:
		f.first.Step, p.Ending = last, f.first
	case fold != nil:
		fold.Step, p.Ending = last, fold
	case insert.inPieces && last.Blind && streams(p.Stages[len(p.Stages)-1], d.steps[insert.deal.Step]):
		p.Stages, p.Ending = p.Stages[:len(p.Stages)-1], &physical.Pour{Source: d.steps[insert.deal.Step], Insert: last}
	case insert.inRuns && f.output.Encode == nil:
		p.Ending, insert.deal.InRuns = &physical.InsertRuns{Insert: last, Deal: insert.deal}, true
	default:
		p.Ending = &physical.Return{Step: last, Output: f.output}
	}
	return p
}

// streams reports whether a stage does nothing but run a step whose rows can be read while others run.
func streams(stage physical.Stage, step *physical.Step) bool {
	g, ok := stage.(*physical.Gather)
	switch step.Dispatch.(type) {
	case nil, *physical.Narrow, *physical.Repartition:
		return ok && g.Step == step
	}
	return false
}
