package execute

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var (
	testCatalog = catalog.New(1, 4, catalog.Contents{})
	keyColumn   = shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}
	allShards   = physical.Route{All: true}
	firstShard  = physical.Route{First: true}
)

// keyOn returns the nth key, from 0, that a shard owns.
func keyOn(shard, n int) string {
	for key := 1; ; key++ {
		if text := strconv.Itoa(key); testCatalog.Ranges.Shard(shardkey.Sum([]byte(text))) == shard {
			if n--; n < 0 {
				return text
			}
		}
	}
}

// call is a part as a fake shard sees it. Each argument is a list, of one value unless it is an array.
type call struct {
	shard int
	sql   string
	args  [][]string
}

// fakeShards is a transaction whose shards answer by a function. A row is its values with spaces between them.
type fakeShards struct {
	transaction
	answer         func(call) []string
	readsCommitted bool
	// sent has a line for each batch, with its parts as SQL@shard.
	sent    []string
	batches []txn.Batch
}

func (f *fakeShards) Serializable() bool   { return false }
func (f *fakeShards) ReadsCommitted() bool { return f.readsCommitted }
func (f *fakeShards) Record()              {}
func (f *fakeShards) BeginWrite()          {}

func (f *fakeShards) send(b txn.Batch) (answers, error) {
	a := new(fakeAnswers)
	var names []string
	for _, s := range b.Statements {
		var p params
		if err := p.parse(s.Bind); err != nil {
			return nil, err
		}
		c := call{shard: s.Shard, sql: s.SQL}
		for i, value := range p.values {
			c.args = append(c.args, listOf(value, p.valueFormats.Binary(i)))
		}
		var part fakePart
		rows := f.answer(c)
		for _, row := range rows {
			part.rows = append(part.rows, pgwire.AppendRow(nil, bytes.Fields([]byte(row))...))
		}
		part.tag = appendTag(nil, "SELECT", int64(len(rows)))
		a.parts, names = append(a.parts, part), append(names, fmt.Sprintf("%s@%d", strings.Fields(s.SQL)[0], s.Shard))
	}
	b.Statements = slices.Clone(b.Statements)
	f.sent, f.batches = append(f.sent, strings.Join(names, " ")), append(f.batches, b)
	return a, nil
}

func listOf(value []byte, isArray bool) (list []string) {
	if !isArray {
		return []string{string(value)}
	}
	for rest := value[arrayHeaderSize:]; len(rest) > 0; {
		value, rest, _ = pgwire.CutValue(rest)
		list = append(list, string(value))
	}
	return list
}

type fakePart struct {
	rows [][]byte
	tag  []byte
	read bool
}

// fakeAnswers gives one row at a time. The last shard answers first.
type fakeAnswers struct {
	answers
	parts []fakePart
}

func (a *fakeAnswers) Tag(i int) []byte { return a.parts[i].tag }
func (a *fakeAnswers) Free() error      { return nil }

func (a *fakeAnswers) Next(i int) (row []byte, _ error) {
	p := &a.parts[i]
	if p.read = len(p.rows) == 0; !p.read {
		row, p.rows = p.rows[0], p.rows[1:]
	}
	return row, nil
}

func (a *fakeAnswers) Ready(from, to int) (int, error) {
	for i := to - 1; i >= from; i-- {
		if !a.parts[i].read {
			return i, nil
		}
	}
	return -1, nil
}

// step returns one that takes the first column of some earlier steps.
func step(sql string, route physical.Route, inputs ...int) *physical.Step {
	s := &physical.Step{SQL: sql, Route: route}
	for _, input := range inputs {
		s.Args = append(s.Args, physical.Arg{Source: physical.FromStep, Step: input})
	}
	return s
}

func writing(s *physical.Step, d physical.Dispatch) *physical.Step {
	s.Effect, s.Dispatch = shardwire.Writes, d
	return s
}

// planned returns a statement with one integer column, which has been described and has this Program.
func planned(q *plan.Query, p *physical.Program) Statement {
	if q.Whole == nil {
		q.Whole = step("whole", allShards)
	}
	s := Statement{Plan: &plan.Plan{Statement: q}}
	known := learnShape(s.Plan, testCatalog, nil, Description{Columns: []plan.Column{{Type: pgtype.Int8OID}}})
	known.program.Store(p)
	known.committedProgram.Store(p)
	return s
}

func (f *fakeShards) start(t *testing.T, statements ...Statement) *Run {
	x := New(nil, 0)
	r := x.Start(&Env{txn: f, Catalog: testCatalog, Context: t.Context()}, statements, true)
	t.Cleanup(func() {
		if err := r.Close(); err != nil || x.gathered.Load() != 0 {
			t.Errorf("Close gave %v, and left %d bytes counted", err, x.gathered.Load())
		}
	})
	return r
}

// run returns the rows that the client gets, and then the tag or the error's code.
func (f *fakeShards) run(t *testing.T, command string, p *physical.Program) []string {
	return readResult(f.start(t, planned(&plan.Query{Command: command}, p)))
}

func readResult(r *Run) (lines []string) {
	for {
		messages, last, err := r.Next()
		if err != nil {
			return append(lines, sqlerr.From(err).Code)
		} else if last {
			return append(lines, string(messages[pgwire.HeaderSize:len(messages)-1]))
		}
		rows, _ := pgwire.Rows(messages)
		for _, row := range rows {
			lines = append(lines, string(bytes.Join(row, []byte(" "))))
		}
	}
}

func expect(t *testing.T, what string, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s:\n got %q\nwant %q", what, got, want)
	}
}
