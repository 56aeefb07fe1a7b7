package execute

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/execute/spool"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// collector keeps a step's rows: in a table while they are few, and then in a spool.
type collector struct {
	*execution
	step *physical.Step
	// guessed says that the execution ends in place of a spill.
	guessed bool

	table *table
	// size counts the bytes in memory.
	size int64
	// by, unless nil, divides the spool among the shards.
	by []physical.KeyColumn
	// unplaced, unless nil, has all rows from the first whose key only PostgreSQL can read. Batches are the sizes of its parts.
	unplaced *boundary.Queue
	batches  []int
	row      [][]byte
}

// maxUnplaced is about how many bytes of those rows have their keys read at once.
const maxUnplaced = 1 << 20

// collect is gather for rows of any number.
func (c *collector) collect() error {
	r := c.run
	r.later = c.announce(c.after(c.step))
	defer func() { r.later = nil }()
	parts, err := c.addStep(c.step, nil)
	if err == nil {
		err = c.read(parts)
	}
	if err == nil && c.table.spilled != nil {
		err = c.finishSpool()
	}
	return c.keep(c.step, c.table, err)
}

// collectAside runs a step that will run again, and reports whether its rows fit in memory. They are kept only in c.table.
func (c *collector) collectAside() (fits bool, err error) {
	r := c.run
	r.later = c.announce(c.steps[slices.Index(c.steps, c.step):])
	defer func() { r.later = nil }()
	parts, err := c.addStep(c.step, nil)
	if err == nil {
		err = c.read(parts)
	}
	if errors.Is(err, errWrongGuess) {
		return false, discard(parts, r)
	}
	return true, err
}

// discard reads to their end the parts of a step whose rows are not wanted. The statement goes on, on the same snapshot.
func discard(parts *partSet, r *Run) error {
	for rows := (asArriving{parts}); ; {
		if messages, err := rows.Next(); err != nil {
			return err
		} else if messages == nil {
			return r.endBatch()
		}
	}
}

// read takes few rows in the order of the shards, so that a result is the same from run to run. For many, no shard must wait.
func (c *collector) read(parts *partSet) error {
	if err := c.sendEarlier(parts); err != nil {
		return err
	}
	for rows := parts.rows(true); ; {
		if _, ordered := rows.(*inOrder); ordered && c.table.spilled != nil {
			rows = asArriving{parts}
		}
		messages, err := rows.Next()
		if err == nil {
			err = c.take(messages)
		}
		if err != nil {
			return err
		} else if messages == nil {
			return c.run.endBatch()
		}
	}
}

func (c *collector) take(messages []byte) (err error) {
	if c.table.spilled == nil && messages != nil {
		err = c.makeRoom(len(messages))
	}
	for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != dataRow {
			c.notices, err = append(c.notices, m...), c.run.reserve(len(m))
			continue
		}
		if c.row, _, _ = pgwire.CutValues(c.row[:0], m.Body()); c.table.spilled == nil {
			c.table.add(c.row)
		} else {
			err = c.add(c.row)
		}
	}
	return err
}

// makeRoom spills the table, unless so many more bytes fit in memory.
func (c *collector) makeRoom(size int) error {
	r, more := c.run, int64(size)
	switch fits := c.size+more <= r.env.GatherMemory && r.gathered+more <= MaxGather/2 && r.x.gathered.Load()+more <= MaxGatherTotal/2; {
	case !fits && c.guessed:
		return errWrongGuess
	case !fits && c.maySpill():
		return c.spill()
	}
	c.size += more
	return r.reserve(size)
}

// maySpill reports whether the later steps can take the rows from a spool. Those of VALUES are no more than the client has sent.
func (c *collector) maySpill() bool {
	deal := dealOf(c.after(c.step), len(c.tables))
	return c.step.Elements != nil && c.values == nil && (deal == nil || deal.Upsert == nil && !deal.Draws && !deal.InRuns)
}

// dealOf returns the Deal of a step's rows among later steps, or nil.
func dealOf(later []*physical.Step, step int) *physical.Deal {
	for _, s := range later {
		if d, ok := s.Dispatch.(*physical.Deal); ok && d.Step == step {
			return d
		}
	}
	return nil
}

// sharedBy returns the columns by which one of the later steps divides a step's rows among the shards, or nil.
func sharedBy(later []*physical.Step, step int) []physical.KeyColumn {
	if d := dealOf(later, step); d != nil {
		return []physical.KeyColumn{{Column: d.Column, Type: d.Type}}
	}
	for _, s := range later {
		if d, ok := s.Dispatch.(*physical.Repartition); ok {
			if i := slices.IndexFunc(d.Inputs, func(in physical.Shares) bool { return in.Step == step }); i >= 0 {
				return d.Inputs[i].By
			}
		}
	}
	return nil
}

func (c *collector) spill() error {
	r, few, s, shares := c.run, c.table, new(spilled), 1
	if by := sharedBy(c.after(c.step), len(c.tables)); by != nil {
		c.by = by
	}
	if s.by = c.by; dealOf(c.after(c.step), len(c.tables)) != nil {
		s.owners = &owners{queue: r.newQueue()}
	}
	if c.by != nil {
		shares = r.env.Catalog.Shards
	}
	s.Spool = spool.New(thrifty{r.newQueue()}, c.step.Elements, shares)
	c.table = &table{spilled: s}
	r.release(r.gathered - c.size)
	for _, row := range rowsOf(few) {
		if err := c.add(row); err != nil {
			return err
		}
	}
	return nil
}

// add appends a row to the spool.
func (c *collector) add(row [][]byte) error {
	if c.table.rows++; c.by == nil {
		return c.table.spilled.Add(0, row)
	}
	var sum uint64
	for _, key := range c.by {
		hash, ok := key.Type.Hash(shardkey.Value{Data: row[key.Column]})
		if sum += hash; !ok || c.unplaced != nil {
			return c.putAside(row)
		}
	}
	return c.place(row, sum)
}

func (c *collector) place(row [][]byte, hash uint64) error {
	s, shard := c.table.spilled, c.run.env.Catalog.Ranges.Shard(hash)
	if s.owners != nil {
		if err := s.owners.add(shard); err != nil {
			return err
		}
	}
	return s.Add(shard, row)
}

func (c *collector) putAside(row [][]byte) error {
	if c.unplaced == nil {
		c.unplaced = c.run.newQueue()
	}
	if len(c.batches) == 0 || c.batches[len(c.batches)-1] > maxUnplaced {
		c.batches = append(c.batches, 0)
	}
	message := pgwire.AppendRow(nil, row...)
	c.batches[len(c.batches)-1] += len(message)
	return thrifty{c.unplaced}.Append(message)
}

func (c *collector) finishSpool() error {
	for _, size := range c.batches {
		if err := c.placeBatch(size); err != nil {
			return err
		}
	}
	s := c.table.spilled
	err := s.Finish()
	s.file = s.All()
	return err
}

func (c *collector) placeBatch(size int) error {
	defer c.run.release(c.run.gathered)
	messages, batch := make([]byte, size), new(table)
	if _, err := c.unplaced.ReadAt(messages, 0); err != nil {
		return err
	}
	c.unplaced.Discard(int64(size))
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return err
	}
	for _, row := range rows {
		batch.add(row)
	}
	hashes, err := c.hashRows(batch, c.by)
	for i := 0; i < len(hashes) && err == nil; i++ {
		err = c.place(rows[i], hashes[i])
	}
	return err
}
