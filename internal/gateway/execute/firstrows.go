package execute

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
)

const (
	// spareRows is how many more rows than the client wants are tried at first, since some may have no partner.
	spareRows = 4
	// Each of maxTries takes growth times as many as the last.
	maxTries, growth = 3, 8
	// maxFirstRows is the most that are worth a try.
	maxFirstRows = 20_000
)

// firstRows runs a physical.FirstRows.
type firstRows struct{ *physical.FirstRows }

// prepare sets the number of rows for any first try, before the stages run.
func (e *execution) prepare() error {
	f, ok := e.ending.(firstRows)
	if !ok {
		return nil
	}
	w, err := newWindow(nil, &e.run.params, f.Offset, f.Limit)
	if err != nil || w.Max > maxFirstRows || w.Skip > maxFirstRows || !writesISO(e.run.env.Settings) {
		return errWrongGuess
	}
	e.candidates = w.Skip + w.Max + spareRows
	return nil
}

func (f firstRows) start(e *execution) (result, error) {
	rows, err := f.tryUntilEnough(e, e.runStages)
	e.job.continues = true // the next statement starts a batch of its own
	return rows, err
}

// tryUntilEnough calls again to run the stages once more.
func (f firstRows) tryUntilEnough(e *execution, again func() error) (result, error) {
	for try := 1; ; try++ {
		rows, err := f.try(e)
		if rows != nil || err != nil {
			return rows, err
		} else if try == maxTries {
			return nil, errWrongGuess
		}
		e.run.release(0)
		e.tables, e.notices, e.joined, e.candidates = nil, nil, false, e.candidates*growth
		if err := again(); err != nil {
			return nil, err
		}
	}
}

// try runs the last step. It returns nil if further rows of the leading table could add to the result.
func (f firstRows) try(e *execution) (result, error) {
	w, err := newWindow(nil, &e.run.params, f.Offset, f.Limit)
	if err != nil {
		return nil, err
	}
	parts, err := e.addStep(f.Step, e.run.params.resultFormats)
	if err != nil {
		return nil, err
	}
	e.fixOIDs(parts)
	var rows []byte
	err = e.drain(parts, func(row [][]byte) { rows = pgwire.AppendRow(rows, row...) })
	switch {
	case e.overflowed:
		return nil, errWrongGuess
	case err != nil || parts.count < w.Max && int64(e.tables[f.Leading].rows) == e.candidates:
		return nil, err
	}
	return &fixed{messages: append(e.notices, rows...), tag: "SELECT " + strconv.FormatInt(parts.count, 10)}, nil
}

// ANALYZE shows the last try.
func (f firstRows) explain(x *explainer) error {
	show := func() error {
		x.run.later = x.announce([]*physical.Step{f.Step})
		defer func() { x.run.later = nil }()
		return x.showLast(f.Step, "Try the first rows of step "+strconv.Itoa(f.Leading+1))
	}
	if err := show(); err != nil || !x.options.Analyze {
		return err
	}
	_, err := f.tryUntilEnough(x.execution, func() error {
		if err := x.showStages(); err != nil {
			return err
		}
		return show()
	})
	return err
}

func (firstRows) cursorStep(*execution) *physical.Step { return nil }
