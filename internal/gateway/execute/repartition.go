package execute

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// repartitioned gives each shard its share of some gathered rows.
type repartitioned struct{ *physical.Repartition }

func (d repartitioned) action() string {
	var steps []string
	for _, in := range d.Inputs {
		steps = append(steps, "step "+strconv.Itoa(in.Step+1))
	}
	return "Repartition the rows of " + strings.Join(steps, " and ")
}

func (repartitioned) allowsCursor() bool { return false }

func (d repartitioned) add(e *execution, step *physical.Step, results pgwire.Formats) (*partSet, error) {
	shares := map[int][]table{}
	for _, in := range d.Inputs {
		rows := e.tables[in.Step]
		var owners []int
		if rows.spilled == nil {
			hashes, err := e.hashRows(rows, in.By)
			if err != nil {
				return nil, err
			}
			owners, _ = deal(hashes, e.run.env.Catalog.Ranges)
		}
		shares[in.Step] = rows.divide(owners, e.run.env.Catalog.Shards)
	}
	parts := e.newParts(nil)
	return parts, e.addShares(parts, step, results, shares, e.run.resolve(&step.Route))
}

// addShares queues parts for which some steps' rows are only the shard's own. It takes those by step and then by shard.
func (e *execution) addShares(parts *partSet, step *physical.Step, results pgwire.Formats, shares map[int][]table, targets []target) error {
	tables := slices.Clone(e.tables)
	for _, t := range targets {
		for i := range shares {
			tables[i] = &shares[i][t.shard]
		}
		s, err := e.statement(step, tables, results)
		if err != nil {
			return err
		}
		e.supply(step, tables, t.shard)
		e.addPart(parts, s, t)
	}
	return nil
}

// hashRows returns the hash by which each row of a table in memory is placed.
func (e *execution) hashRows(rows *table, by []physical.KeyColumn) ([]uint64, error) {
	sums := make([]uint64, rows.rows)
	for _, key := range by {
		hashes, err := e.hashColumn(rows.column(key.Column), key.Type)
		if err != nil {
			return nil, err
		}
		for i, hash := range hashes {
			sums[i] += hash
		}
	}
	return sums, nil
}
