package execute

import (
	"regexp"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// estimator is a plan.Estimator for one run of a statement.
type estimator struct {
	*execution
	known   map[string]plan.Estimate
	granted map[physical.Right]bool
}

func (e *execution) newEstimator() *estimator {
	return &estimator{e, map[string]plan.Estimate{}, map[physical.Right]bool{}}
}

const explainJSON = "EXPLAIN (FORMAT JSON) "

// planSize first matches in the top node of a plan.
var planSize = regexp.MustCompile(`(?m)^\s*"Plan Rows": (\d+),\s*"Plan Width": (\d+)`)

func (s *estimator) Estimate(query *physical.Step, needs physical.Right) (found plan.Estimate, err error) {
	r, key := s.run, query.SQL
	args := make([]argument, len(query.Args))
	for i, arg := range query.Args {
		if args[i], err = s.argument(arg, nil); err != nil {
			return found, err
		}
		key += " " + strconv.Itoa(arg.Index)
	}
	if _, asked := s.granted[needs]; !asked {
		if s.granted[needs], err = r.askRights([]physical.Right{needs}); err != nil {
			return found, err
		}
	}
	if found, asked := s.known[key]; asked || !s.granted[needs] {
		return found, nil
	}
	shard := r.asideShard()
	if query.Route.First {
		shard = 0
	}
	messages, err := r.askAside(shard, explainJSON+query.SQL, args, s.query.Access.Traces())
	if err != nil {
		return found, withoutPosition(err)
	}
	s.known[key], err = readEstimate(messages)
	return s.known[key], err
}

func readEstimate(explained []byte) (e plan.Estimate, _ error) {
	match := planSize.FindSubmatch(explained)
	if match == nil {
		return e, sqlerr.New(sqlerr.CodeInternal, "a shard's plan has no estimate")
	}
	e.Rows, _ = strconv.ParseFloat(string(match[1]), 64) // these are digits
	e.Width, _ = strconv.ParseFloat(string(match[2]), 64)
	return e, nil
}

// expectedSize returns about how many bytes of messages a step would give.
func (x *explainer) expectedSize(step *physical.Step) (float64, error) {
	aside := &explainer{execution: x.execution, options: &plan.Explain{Prefix: explainJSON}}
	if err := aside.show(step, "", false); err != nil {
		return 0, err
	}
	const rowHeader, valueHeader = 7, 4
	shown := aside.shown[0]
	e, err := readEstimate([]byte(shown.lines[0]))
	return float64(len(shown.Shards)) * e.Rows * (e.Width + float64(rowHeader+valueHeader*len(step.Elements))), err
}
