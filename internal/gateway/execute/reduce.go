package execute

import (
	"bytes"
	"cmp"

	"github.com/sluicedb/sluice/internal/gateway/execute/operator"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

// reduce runs a physical.Reduce. It keeps only the rows of the second step.
type reduce struct{ *physical.Reduce }

func (d reduce) run(e *execution) error {
	if err := e.checkDateStyle(d.Source); err != nil {
		return err
	}
	if err := d.runPieces(e); err != nil {
		return err
	}
	return e.checkDateStyle(d.Each)
}

// EXPLAIN takes all rows as one piece.
func (d reduce) explain(x *explainer) error {
	if err := x.showGathered(d.Source); err != nil {
		return err
	}
	return x.showGathered(d.Each)
}

func (reduce) allowsCursor() bool { return false }
func (reduce) overlaps() bool     { return true }

func (d reduce) runPieces(e *execution) (err error) {
	r := e.run
	reader, parts, err := e.open(d.Source, e.after(d.Each))
	defer func() { err = cmp.Or(err, reader.endBatch()) }()
	if err != nil {
		return err
	}
	sorted, err := operator.NewMerge(parts.read, parts.from, parts.to, &physical.Output{Order: d.Order}, nil, 0)
	if err != nil {
		return err
	}
	at, reduced, held := len(e.tables), new(table), r.gathered
	e.tables = append(e.tables, new(table))
	flush := func() error {
		r.release(held)
		parts, err := e.addStep(d.Each, nil)
		if err == nil {
			err = e.drain(parts, reduced.add)
		}
		e.tables[at], held = new(table), r.gathered
		return err
	}
	rows := &stoppable{rows: sorted}
	var lastHash []byte
	err = e.each(rows, func(row [][]byte) {
		hash := row[len(row)-1]
		if rows.err == nil && r.gathered-held >= pieceSize && !bytes.Equal(hash, lastHash) {
			rows.err = flush()
		}
		lastHash = append(lastHash[:0], hash...)
		e.tables[at].add(row)
	})
	if err == nil {
		err = flush()
	}
	e.tables = append(e.tables, reduced)
	return err
}

// stoppable is a stream that its reader can make fail.
type stoppable struct {
	rows stream
	err  error
}

func (s *stoppable) Next() ([]byte, error) {
	if s.err != nil {
		return nil, s.err
	}
	return s.rows.Next()
}
