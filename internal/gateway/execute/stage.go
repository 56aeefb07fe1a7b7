package execute

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

// stage runs a physical.Stage.
type stage interface {
	// run appends a table to e.tables for each of the stage's steps.
	run(e *execution) error
	// explain shows each of its steps.
	explain(x *explainer) error
	// allowsCursor reports whether it may run to its end before a cursor that locks rows only as they are fetched.
	allowsCursor() bool
}

// ending runs a physical.Ending, or a split INSERT.
type ending interface {
	// start returns the client's result, whose parts it has queued and not sent.
	start(e *execution) (result, error)
	// explain shows each of its steps.
	explain(x *explainer) error
	// cursorStep returns the step for shards to declare a cursor on, or nil if its rows cannot be fetched that way.
	cursorStep(e *execution) *physical.Step
}

func stageOf(s physical.Stage) stage {
	switch s := s.(type) {
	case *physical.Gather:
		return gather{s}
	case *physical.Trace:
		return trace{s}
	case *physical.Claim:
		return claim{s}
	case *physical.JoinLock:
		return joinLock{s}
	case *physical.Write:
		return write{s}
	}
	panic(fmt.Sprintf("no stage runs %T", s))
}

func endingOf(end physical.Ending) ending {
	switch end := end.(type) {
	case *physical.Return:
		return returning{end}
	case *physical.FirstRows:
		return firstRows{end}
	case *physical.Fold:
		return fold{end}
	case *physical.Pour:
		return pour{end}
	case *physical.InsertRuns:
		return insertRuns{end}
	case *physical.Count:
		return count{end}
	}
	panic(fmt.Sprintf("no ending runs %T", end))
}

// execution runs a statement that cannot simply be relayed.
type execution struct {
	run *Run
	// job is valid only until start returns.
	job    *job
	query  *plan.Query
	stages []stage
	ending ending
	// steps, values and targets are the program's. A split INSERT has none.
	program *physical.Program
	steps   []*physical.Step
	values  *physical.Deal
	targets []string
	// prefix goes before the SQL of each part, for EXPLAIN or a cursor.
	prefix string
	// onlyPlans says that it is an EXPLAIN that runs nothing.
	onlyPlans bool

	// tables holds the rows of the steps that have run.
	tables []*table
	// notices are those of the steps that have run.
	notices []byte
	// joined says that the statement has parts already.
	joined bool
	// candidates is the value of physical.Candidates.
	candidates int64
	// uploads are for the step that is being added.
	uploads []upload
	// exchanges is set while a physical.Write runs, and places has the shards of its steps as far as they have been chosen.
	exchanges *exchanges
	places    map[*physical.Step][]target

	// planned, unless nil, is the plan to ask for another Program. Sizes and large are what the present one was asked for with.
	planned *plan.Plan
	sizes   plan.Estimator
	large   uint64
	// overflowed says that it ended for gathering too much.
	overflowed bool
}

func (r *Run) newExecution(j *job, q *plan.Query, p *physical.Program) *execution {
	e := &execution{run: r, job: j, query: q}
	e.follow(p)
	return e
}

func (e *execution) follow(p *physical.Program) {
	e.program, e.stages, e.ending, e.steps, e.values, e.targets = p, nil, endingOf(p.Ending), p.Steps, p.Values, p.Targets
	for _, s := range p.Stages {
		e.stages = append(e.stages, stageOf(s))
	}
}

// start runs the stages, and queues the ending's parts.
func (e *execution) start() (result, error) {
	if err := e.prepare(); err != nil {
		return nil, err
	}
	if err := e.runStages(); err != nil {
		return nil, err
	}
	return e.ending.start(e)
}

func (e *execution) runStages() error {
	if err := e.lockTargets(); err != nil {
		return err
	}
	// A stage may replace those after it.
	for i := 0; i < len(e.stages); i++ {
		if err := e.stages[i].run(e); err != nil {
			return err
		}
	}
	return nil
}

// after returns the steps that follow one.
func (e *execution) after(step *physical.Step) []*physical.Step {
	return e.steps[slices.Index(e.steps, step)+1:]
}
