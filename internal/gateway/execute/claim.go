package execute

import (
	"math"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// spareCandidates is how many rows a claim lists beyond those that it needs, since others may hold some.
const spareCandidates = 32

// claim runs the steps of a plan.Claim, and leaves the locked rows as the third one's table.
//
// At READ COMMITTED a row is locked in its latest version, as on one server. So each list of
// candidates has a snapshot of its own, and the rest of the statement takes one once the rows are locked.
func (e *execution) claim(c *plan.Claim) error {
	w, err := newWindow(nil, &e.run.params, c.Offset, c.Limit)
	if err != nil {
		return err
	}
	const most = math.MaxInt32
	wanted := int(min(w.limit, most) + min(w.skip, most))
	if w.limit == 0 {
		wanted = 0
	}
	latest := e.run.env.Txn.ReadsCommitted()
	lock := *e.steps[2]
	lock.Blind = latest
	locked, tried := new(table), map[string]bool{}
	for more := true; more; {
		e.tables, e.joined, e.candidates = nil, e.joined && !latest, int64(wanted+2*len(tried)+spareCandidates)
		for _, step := range e.steps[:2] {
			if err := e.gather(step, nil); err != nil {
				return err
			}
		}
		more = int64(e.tables[1].rows) == e.candidates
		for rest := untried(e.tables[1], tried); len(rest) > 0 && locked.rows < wanted; {
			n, before := min(len(rest), wanted-locked.rows), locked.rows
			if c.InOrder {
				n = e.sameShard(rest[:n], lock.Deal)
			}
			e.tables[1] = new(table)
			for _, row := range rest[:n] {
				e.tables[1].add(row)
				tried[versionOf(row)] = true
			}
			rest, e.job.changed = rest[n:], true
			parts, err := e.addDealt(&lock, nil)
			if err == nil {
				err = e.drain(parts, locked.add)
			}
			if err != nil {
				return err
			}
			if locked.rows < before+n && !c.Skips {
				more = true // a newer version of the row may qualify
				break
			}
		}
		more = more && locked.rows < wanted
	}
	e.tables, e.joined = append(e.tables, locked), !latest
	return nil
}

// sameShard returns how many of the first rows are sure to lie on one shard.
func (e *execution) sameShard(rows [][][]byte, deal *plan.Deal) int {
	shardOf := func(row [][]byte) (int, bool) {
		hash, ok := deal.Type.Hash(shardkey.Value{Data: row[deal.Column]})
		return e.run.env.Catalog.Ranges.Shard(hash), ok
	}
	first, known := shardOf(rows[0])
	n := 1
	for ; known && n < len(rows); n++ {
		if shard, ok := shardOf(rows[n]); !ok || shard != first {
			break
		}
	}
	return n
}

// versionOf tells a candidate from those of all shards.
func versionOf(row [][]byte) string { return string(row[0]) + " " + string(row[2]) }

func untried(candidates *table, tried map[string]bool) (rows [][][]byte) {
	columns := make([][]byte, len(candidates.columns))
	for i := range columns {
		columns[i] = candidates.columns[i].elements()
	}
	for range candidates.rows {
		row := make([][]byte, len(columns))
		for i := range row {
			row[i], columns[i], _ = pgwire.CutValue(columns[i])
		}
		if !tried[versionOf(row)] {
			rows = append(rows, row)
		}
	}
	return rows
}
