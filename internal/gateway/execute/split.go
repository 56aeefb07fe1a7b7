package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// cachedShare is the most rows in a share that backends keep prepared. Larger ones are unlikely to recur.
const cachedShare = 16

// splitInsert sends each row of an INSERT, whose keys the gateway can read, to its shard.
type splitInsert struct {
	// hashes has each row's key, and arrays is set if the rows come as arrays.
	hashes []uint64
	arrays *division
	// byRuns says that RETURNING may skip rows, so that a shard's answer would not tell which are missing.
	byRuns bool
}

// split returns nil if PostgreSQL must evaluate a key, or if RETURNING would lose its order.
func (r *Run) split(j *job, split *plan.Split) *splitInsert {
	if split == nil {
		return nil
	}
	s := &splitInsert{byRuns: split.Skips && j.shape.Row != nil}
	if split.Arrays != nil {
		if s.arrays = r.params.divide(&split.Keys[0], split.Arrays, r.env.Catalog.Ranges); s.arrays == nil {
			return nil
		}
		s.hashes = s.arrays.hashes
	} else {
		s.hashes = make([]uint64, 0, len(split.Keys))
		for i := range split.Keys {
			var ok bool
			if s.hashes, ok = r.params.appendHashes(s.hashes, &split.Keys[i]); !ok || len(s.hashes) != i+1 {
				return nil
			}
		}
	}
	// A DO UPDATE must notice if it changes a row twice, so rows with one key cannot go in separate runs.
	if s.byRuns && split.Updates && len(slices.Compact(slices.Sorted(slices.Values(s.hashes)))) < len(s.hashes) {
		return nil
	}
	return s
}

func (n *splitInsert) start(e *execution) (result, error) {
	parts, err := n.add(e)
	if err != nil {
		return nil, err
	}
	parts.ordered = true
	return e.finish(new(physical.Output), parts)
}

func (n *splitInsert) explain(x *explainer) error {
	x.prefix = x.options.Prefix
	if _, err := n.add(x.execution); err != nil {
		return err
	}
	return x.askPlans(explained{Action: "Split rows"}, x.options.Analyze)
}

func (*splitInsert) cursorStep(*execution) *physical.Step { return nil }

func (n *splitInsert) add(e *execution) (*partSet, error) {
	if n.arrays != nil {
		return n.addArrays(e)
	}
	return n.addRows(e)
}

// addArrays queues an INSERT of unnested arrays for each shard that gets rows.
func (n *splitInsert) addArrays(e *execution) (*partSet, error) {
	parts := e.newParts(n.arrays.owners)
	for _, t := range n.arrays.targets {
		s, err := e.statementWith(e.query.Whole, e.run.params.resultFormats, n.arrays.values[t.shard])
		if err != nil {
			return nil, err
		}
		e.addPart(parts, s, t)
	}
	return parts, nil
}

// addRows queues an INSERT for each shard's rows or, if need be, for each run of consecutive rows on one shard.
func (n *splitInsert) addRows(e *execution) (*partSet, error) {
	r, split := e.run, e.query.Split
	owners, targets := deal(n.hashes, r.env.Catalog.Ranges)
	parts, byRuns := e.newParts(owners), n.byRuns
	var shares [][]int
	shareOf := map[int]int{}
	for i, shard := range owners {
		if _, ok := shareOf[shard]; !ok || byRuns && shard != owners[i-1] {
			shareOf[shard], shares = len(shares), append(shares, nil)
		}
		shares[shareOf[shard]] = append(shares[shareOf[shard]], i)
	}
	if byRuns {
		parts.owners = nil
	}
	step := physical.Step{Conduct: physical.Conduct{Effect: e.query.Effect, Blind: byRuns && split.BlindByLocks && r.env.txn.ReadsCommitted()}}
	for _, rows := range shares {
		step.SQL, step.Args = split.Statement(rows)
		s, err := e.statement(&step, nil, r.params.resultFormats)
		if err != nil {
			return nil, err
		}
		if len(rows) > cachedShare {
			s.Options |= shardwire.Once
		}
		at, _ := slices.BinarySearchFunc(targets, owners[rows[0]], func(t target, shard int) int { return t.shard - shard })
		e.addPart(parts, s, targets[at])
	}
	return parts, nil
}
