package execute

import (
	"cmp"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxGather is how many bytes of rows one statement may gather for its later steps.
	MaxGather = 64 << 20
	// MaxGatherTotal is the same for all of a gateway's statements together.
	MaxGatherTotal = 256 << 20
	// pieceSize is how much of a large INSERT ... SELECT goes out at a time.
	pieceSize = 8 << 20
	// plannedRows is how many gathered rows justify planning a step for them.
	plannedRows = 500
)

// table holds gathered rows in text format, as an array for each column.
type table struct {
	columns []array
	rows    int
}

func (t *table) column(i int) *array {
	for len(t.columns) <= i {
		t.columns = append(t.columns, array{})
	}
	return &t.columns[i]
}

func (t *table) add(row [][]byte) {
	for i, value := range row {
		t.column(i).add(value)
	}
	t.rows++
}

// divide returns each shard's rows, given each row's shard.
func (t *table) divide(owners []int, shards int) []table {
	shares := make([]table, shards)
	for i := range t.columns {
		rest := t.columns[i].elements()
		for _, shard := range owners {
			var value []byte
			value, rest, _ = pgwire.CutValue(rest)
			shares[shard].column(i).add(value)
		}
	}
	for _, shard := range owners {
		shares[shard].rows++
	}
	return shares
}

// gather runs a step in a batch of its own, and keeps its rows.
func (e *execution) gather(step *physical.Step, later []*physical.Step) error {
	e.run.later = e.announce(later)
	defer func() { e.run.later = nil }()
	gathered := new(table)
	if e.checksGuesses && step.Guess {
		e.guessLimit = e.run.gathered + maxGuess
		defer func() { e.guessLimit = 0 }()
	}
	parts, err := e.addStep(step, nil)
	if err == nil {
		err = e.drain(parts, gathered.add)
	}
	if err != nil {
		return err
	}
	e.job.changed = e.job.changed || step.Effect != shardwire.Reads
	e.tables = append(e.tables, gathered)
	return nil
}

// announce lists the parts of later steps that must share a READ COMMITTED statement's snapshot.
func (e *execution) announce(steps []*physical.Step) (parts []txn.Statement) {
	for _, step := range steps {
		if step.Afresh {
			break
		}
		if step.Blind || !e.run.env.Txn.ReadsCommitted() {
			continue
		}
		route, effect := step.Route, step.Effect
		if step.Polls {
			effect = e.effect(step)
		}
		route.All = route.All || step.Deal != nil && !step.Deal.AndRoute
		for _, t := range e.run.resolve(&route) {
			parts = append(parts, txn.Statement{Shard: t.shard, Statement: shardwire.Statement{Effect: effect, Access: t.accessFor(e.run.access(e.query, step))}})
		}
	}
	return parts
}

// pour is gather for the source of an INSERT, whose rows need not fit in memory. It inserts
// all but the last piece, which it leaves as the source's table, and returns how many rows that took.
func (e *execution) pour(source, insert *physical.Step) (inserted int64, err error) {
	if err := e.checkDateStyle(source); err != nil {
		return 0, err
	}
	r := e.run
	reader, parts, err := e.open(source, nil)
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
		if e.job.changed = e.job.changed || source.Effect != shardwire.Reads; rows.size < pieceSize {
			return inserted, nil
		}
		e.job.changed = true
		dealt, err := e.addDealt(insert, nil)
		if err == nil {
			err = e.drain(dealt, func([][]byte) {})
		}
		if err != nil {
			return 0, err
		}
		inserted += dealt.count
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

// drain sends parts as a batch of their own, and reads their rows. Taking the
// shards in order makes a final step's result the same from run to run.
func (e *execution) drain(parts *partSet, use func(row [][]byte)) error {
	parts.more = true
	if err := e.run.send(txn.Batch{More: true}); err != nil {
		return err
	}
	if err := e.each(parts.rows(true), use); err != nil {
		return err
	}
	return e.run.endBatch()
}

// each reads rows to their end, counts them against the limits, and keeps their notices for the client.
func (e *execution) each(rows stream, use func(row [][]byte)) error {
	var row [][]byte
	for {
		messages, err := rows.Next()
		if messages == nil || err != nil {
			return err
		}
		if err := e.run.reserve(len(messages)); err != nil {
			e.overflowed = true
			return err
		}
		if e.guessLimit > 0 && e.run.gathered > e.guessLimit {
			e.overflowed = true
			return errWrongGuess
		}
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() != dataRow {
				e.notices = append(e.notices, m...)
				continue
			}
			row, _, _ = pgwire.CutValues(row[:0], m.Body())
			use(row)
		}
	}
}

// reserve counts gathered bytes until the statement ends.
func (r *Run) reserve(size int) error {
	r.gathered += int64(size)
	total := r.x.gathered.Add(int64(size))
	switch {
	case r.gathered > MaxGather:
		e := sqlerr.New(sqlerr.CodeLimit, "the statement would gather more than %d MiB of rows from the shards", MaxGather>>20)
		e.Hint = "Filter earlier, or join and group by the shard key."
		return e
	case total > MaxGatherTotal:
		e := sqlerr.New("53200", "this gateway's statements have gathered %d MiB of rows", MaxGatherTotal>>20)
		e.Hint = "Try again when fewer statements that span shards are running."
		return e
	}
	return nil
}

// release stops counting what was gathered beyond size.
func (r *Run) release(size int64) {
	r.x.gathered.Add(size - r.gathered)
	r.gathered = size
}

// ask runs a helping query on shard 0, as part of the statement.
func (e *execution) ask(s shardwire.Statement, args []argument, results pgwire.Formats, use func(row [][]byte)) error {
	parts := e.newParts(nil)
	s.Bind, s.ParamTypes = encodeBind(args, results)
	e.addPart(parts, txn.Statement{Statement: s}, target{})
	return withoutPosition(e.drain(parts, use))
}

// asker runs a query that uses no table.
type asker func(sql string, args []argument, use func(row [][]byte)) error

func (e *execution) askHarmless(sql string, args []argument, use func(row [][]byte)) error {
	access := shardwire.Harmless
	access.Blind = true
	return e.ask(shardwire.Statement{SQL: sql, Access: access}, args, nil, use)
}

// evaluateKeys has PostgreSQL read keys. For each it calls use with the hash and a fixed spelling, or nil if it is not valid.
func evaluateKeys(ask asker, t shardkey.Type, keys [][]byte, binary bool, encoding string, use func(uint64, []byte)) error {
	var list array
	for _, key := range keys {
		list.add(key)
	}
	sql, element := t.HashQuery(binary)
	args := []argument{list.argument(element)}
	if !binary {
		args = append(args, argument{value: []byte(encoding)})
	}
	return ask(sql, args, func(row [][]byte) { use(parseHash(row[0]), row[1]) })
}

// parseHash reads what sluice.key_hash returns.
func parseHash(text []byte) uint64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return uint64(n)
}

// hashColumn returns the hash of each gathered key.
func (e *execution) hashColumn(column *array, t shardkey.Type) ([]uint64, error) {
	hashes := make([]uint64, column.count)
	var unread []int
	var keys [][]byte
	rest := column.elements()
	for i := range hashes {
		var key []byte
		var ok bool
		key, rest, _ = pgwire.CutValue(rest)
		if hashes[i], ok = t.Hash(shardkey.Value{Data: key}); !ok {
			unread, keys = append(unread, i), append(keys, key)
		}
	}
	if len(keys) == 0 {
		return hashes, nil
	}
	return hashes, evaluateKeys(e.askHarmless, t, keys, false, "UTF8", func(hash uint64, _ []byte) {
		hashes[unread[0]], unread = hash, unread[1:]
	})
}
