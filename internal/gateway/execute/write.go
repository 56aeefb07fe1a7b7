package execute

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

// write runs a physical.Write. Its steps are dispatched and gathered as any others, while exchanges stands in for the transaction.
type write struct{ *physical.Write }

func (write) allowsCursor() bool { return false }

func (w write) run(e *execution) error {
	r := e.run
	checker := &r.watchKeys().checker
	checker.Targets, checker.Stepped = nil, true
	for _, step := range w.Steps {
		checker.Targets = append(checker.Targets, step.Target)
	}
	x := newExchanges(e, w.Steps)
	e.exchanges, r.env.txn = x, x
	defer func() { e.exchanges, r.env.txn = nil, x.outer }()
	var err error
	for ; x.at < len(w.Steps) && err == nil; x.at++ {
		err = w.runStep(e, x.step())
	}
	if err == nil {
		err = r.explainUpsert(x.finish())
	}
	return r.blameStrays(x.fail(err))
}

func (w write) runStep(e *execution, step *physical.Step) error {
	if err := e.checkDateStyle(step); err != nil {
		return err
	}
	if err := w.claimEarlierValues(e, step); err != nil {
		return err
	}
	gathered := new(table)
	parts, err := e.addStep(step, nil)
	if err == nil {
		err = e.drain(parts, gathered.add)
		gathered.counted = parts.count
	}
	return e.keep(step, gathered, err)
}

// claimEarlierValues makes the entries for earlier steps' rows, if this one may free values of theirs. All at once, the freeing would come first.
func (w write) claimEarlierValues(e *execution, step *physical.Step) error {
	r := e.run
	takes := func(s *physical.Step) bool { return r.env.Catalog.MayFreeValuesOf(step.Target, s.Target) }
	if r.keyWrites.relocating || !slices.ContainsFunc(w.Steps[:e.exchanges.at], takes) { // rows that move have their notes taken at the end
		return nil
	}
	r.keyWrites.midway = true
	defer func() { r.keyWrites.midway = false }()
	return e.exchanges.takeNotes(true)
}

// Each step is planned by itself. ANALYZE then runs them together.
func (w write) explain(x *explainer) error {
	first := len(x.tables)
	for _, step := range w.Steps {
		if x.options.Analyze {
			x.run.later = x.announce(w.Steps)
		}
		err := x.show(step, actionOf(step, "Run")+" within one write", false)
		if x.run.later = nil; err != nil {
			return err
		}
		x.tables = append(x.tables, new(table))
	}
	if !x.options.Analyze {
		return nil
	}
	start := time.Now()
	x.tables = x.tables[:first]
	if err := w.run(x.execution); err != nil {
		return err
	}
	for i := first; i < len(x.tables); i++ {
		x.shown[i].Actual = fmt.Sprintf("rows=%d", x.tables[i].counted)
	}
	x.shown[len(x.tables)-1].Actual += fmt.Sprintf(" time=%.3f ms", time.Since(start).Seconds()*1000)
	return nil
}

// inWrite reports whether a step is part of a physical.Write.
func (e *execution) inWrite(step *physical.Step) bool {
	return slices.ContainsFunc(e.stages, func(s stage) bool {
		w, ok := s.(write)
		return ok && slices.Contains(w.Steps, step)
	})
}

// shardsOf returns those of a step's Route, which are valid until the next call of resolve.
// A shard learns all its steps of a physical.Write at once, so the choice for one that can run anywhere is kept.
func (e *execution) shardsOf(step *physical.Step) []target {
	if !e.inWrite(step) {
		return e.run.resolve(&step.Route)
	}
	if e.places == nil {
		e.places = map[*physical.Step][]target{}
	}
	if near := e.run.env.near; e.places[step] == nil {
		e.places[step] = slices.Clone(e.run.resolve(&step.Route))
		e.run.env.near = cmp.Or(near, e.run.env.near)
	}
	return e.places[step]
}

// count runs a physical.Count.
type count struct{ *physical.Count }

func (c count) start(e *execution) (result, error) {
	e.job.continues = true
	return &fixed{messages: e.notices, tag: tagText(e.query.Command, e.tables[c.Step].counted)}, nil
}

func (count) explain(*explainer) error             { return nil }
func (count) cursorStep(*execution) *physical.Step { return nil }
