package execute

import (
	"cmp"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// pour runs a physical.Pour.
type pour struct{ *physical.Pour }

func (p pour) start(e *execution) (_ result, err error) {
	var inserted int64
	if !e.ranAhead() {
		if inserted, err = p.insertPieces(e); err != nil {
			return nil, err
		}
	}
	return e.startLast(p.Insert, new(physical.Output), inserted)
}

func (p pour) explain(x *explainer) error {
	if err := x.showGathered(p.Source); err != nil {
		return err
	}
	return x.showLast(p.Insert, actionOf(p.Insert, ""))
}

func (pour) cursorStep(*execution) *physical.Step { return nil }

// evaluatesFewRows reports whether the first step only evaluates VALUES that are smaller than a piece. It then goes with the parts that are queued.
func (e *execution) evaluatesFewRows() bool {
	return e.values != nil && len(e.job.statement.Bind)+len(e.steps[0].SQL) < pieceSize
}

// insertPieces inserts all but the last piece, which it leaves as the source's table. It returns how many rows that took.
func (p pour) insertPieces(e *execution) (inserted int64, err error) {
	if err := e.checkDateStyle(p.Source); err != nil {
		return 0, err
	}
	if e.evaluatesFewRows() {
		return 0, e.gather(p.Source, nil)
	}
	r := e.run
	reader, parts, err := e.open(p.Source, nil)
	defer func() { err = cmp.Or(err, reader.endBatch()) }()
	if err != nil {
		return 0, err
	}
	e.tables = append(e.tables, nil)
	for rows := (&piece{rows: parts.rows(true)}); ; rows.size = 0 {
		gathered, before := new(table), r.gathered
		e.tables[len(e.tables)-1] = gathered
		if err := e.each(rows, gathered.add); err != nil {
			return 0, err
		}
		if e.job.changed = e.job.changed || p.Source.Effect != shardwire.Reads; rows.size < pieceSize {
			return inserted, nil
		}
		e.job.changed = true
		shares, err := e.addStep(p.Insert, nil)
		if err == nil {
			err = e.drain(shares, func([][]byte) {})
		}
		if err != nil {
			return 0, err
		}
		inserted += shares.count
		r.release(before)
	}
}

// piece ends once pieceSize bytes have passed, and goes on when size is reset.
type piece struct {
	rows stream
	size int
}

func (p *piece) Next() (messages []byte, err error) {
	if p.size < pieceSize {
		messages, err = p.rows.Next()
		p.size += len(messages)
	}
	return messages, err
}
