package execute

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var rowSeed = maphash.MakeSeed()

// everyCopy runs a step on each shard's copy of a reference table.
type everyCopy struct{ *physical.Copies }

func (everyCopy) action() string     { return "Write every copy" }
func (everyCopy) allowsCursor() bool { return false }

func (d everyCopy) add(e *execution, step *physical.Step, results pgwire.Formats) (*partSet, error) {
	if d.Compared != nil && d.Compared.Hashes {
		results = withTextColumn(results)
	}
	s, err := e.statement(step, e.tables, results)
	if err == nil {
		err = e.checkClockParams(step)
	}
	if err != nil {
		return nil, err
	}
	parts := e.newParts(nil)
	c := &copies{parts: parts, compared: d.Compared, notices: e.copiesNotices()}
	for i, t := range e.run.resolve(&step.Route) {
		e.supply(step, e.tables, t.shard)
		// Writers of a reference table queue on shard 0, so that they do not deadlock across shards.
		// At READ COMMITTED the copies share a snapshot only if they start together. A trigger's calls must find them all written.
		if i > 0 && !e.run.env.txn.ReadsCommitted() && !e.query.Calls {
			c.rest = append(c.rest, e.part(s, t))
		} else {
			e.addPart(parts, s, t)
		}
	}
	parts.copies, c.scans = c, e.scans(d.Compared, s.Access)
	return parts, nil
}

// mayDiffer reports whether the copies' rows or counts could differ. ON CONFLICT sees past any snapshot.
func (d everyCopy) mayDiffer(e *execution, step *physical.Step) bool {
	upserts := e.query.Command == "INSERT" && !step.Blind
	return e.run.env.Catalog.Shards > 1 && (d.Compared != nil || upserts || e.run.env.txn.ReadsCommitted())
}

// copies gives shard 0's rows, and then sees the write through on the other shards.
type copies struct {
	parts *partSet
	// rest are the parts that wait until shard 0 has finished, and scans are those of the Comparison.
	rest, scans []txn.Statement
	compared    *physical.Comparison
	// others, once shard 0 has finished, are the remaining parts, with the sum of each.
	others  *partSet
	sums    []uint64
	notices *copiesNotices
	ended   bool
	// sum covers the rows that shard 0 wrote, in whatever order.
	sum    uint64
	out    []byte
	values [][]byte
}

// continues reports whether it sends further batches.
func (c *copies) continues() bool { return c.rest != nil || c.scans != nil }

func (c *copies) Next() ([]byte, error) {
	p := c.parts
	if c.ended {
		return nil, nil
	}
	var err error
	for c.others == nil && err == nil {
		var messages []byte
		if messages, err = p.read(p.from); err != nil {
			return nil, err
		}
		if messages == nil {
			err = c.startOthers()
		} else if messages = c.take(messages, &c.sum); len(messages) > 0 {
			c.notices.remember(messages)
			return messages, nil
		}
	}
	r, others, sums := p.run, c.others, c.sums
	for part := 0; err == nil && part >= 0; {
		var messages []byte
		if messages, part, err = others.any(); messages != nil {
			if notices := c.notices.ofOwnRows(c.take(messages, &sums[part])); notices != nil && err == nil {
				return notices, nil
			}
		}
	}
	c.ended = true
	if errors.Is(err, txn.ErrStaleSchema) {
		return nil, txn.RestartOutdated()
	}
	for i := others.from; err == nil && i < others.to; i++ {
		if !bytes.Equal(r.batch.Tag(i), p.tag) {
			err = difference(true)
		} else if sums[i] != c.sum {
			err = difference(c.compared.Races)
		}
	}
	if err != nil {
		return nil, err
	}
	return nil, r.compareScans(c.compared, c.scans, p.more)
}

func (c *copies) startOthers() (err error) {
	p, r := c.parts, c.parts.run
	c.others = &partSet{run: r, from: p.from + 1, to: p.to}
	if c.rest != nil {
		if err = r.endBatch(); err == nil {
			r.queue(c.rest...)
			c.others.from, c.others.to = 0, len(c.rest)
			err = r.send(txn.Batch{More: p.more || c.scans != nil})
		}
	}
	c.sums = make([]uint64, c.others.to)
	return err
}

// difference returns the error for copies that differ, which may be for a concurrent commit.
func difference(races bool) error {
	if races {
		return txn.Restart("the write matched different rows in the copies of a reference table")
	}
	return sqlerr.Unsupported("In its subqueries, triggers and functions, sort the rows wherever their order counts, and read none that the same statement writes. "+
		"If the copies differ already, set those columns to constants, or delete the rows.",
		"this write gives the copies of a reference table different rows")
}

// scans returns the parts of a Comparison's Scan, if there is one, given the Access of the write.
func (e *execution) scans(c *physical.Comparison, access shardwire.Access) (parts []txn.Statement) {
	if c == nil || c.Scan == "" {
		return nil
	}
	access.Sight, access.Code, access.Steady, access.Keys = shardwire.Blind, shardwire.AnyCode, "", shardwire.Keys{All: true}
	for shard := range e.run.env.Catalog.Shards {
		s := shardwire.Statement{SQL: c.Scan, Bind: pgwire.TextBind(), Effect: shardwire.Writes, Access: access, Options: shardwire.Privileged}
		parts = append(parts, txn.Statement{Statement: s, Shard: shard, Joined: true})
	}
	return parts
}

// compareScans runs those parts in a batch of their own. More says that further steps follow.
func (r *Run) compareScans(c *physical.Comparison, scans []txn.Statement, more bool) error {
	if scans == nil {
		return nil
	}
	err := r.endBatch()
	if err == nil {
		r.queue(scans...)
		err = r.send(txn.Batch{More: more})
	}
	rows := make([][]byte, len(scans))
	for i := 0; i < len(scans) && err == nil; {
		var messages []byte
		if messages, err = r.batch.Next(i); messages == nil {
			i++
		}
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() == dataRow {
				rows[i] = bytes.Clone(m)
			}
		}
	}
	switch {
	case errors.Is(err, txn.ErrStaleSchema):
		return txn.RestartOutdated()
	case err == nil && slices.ContainsFunc(rows, func(row []byte) bool { return !bytes.Equal(row, rows[0]) }):
		return difference(c.Races)
	}
	return err
}

// take adds the hashes that end a copy's rows to its sum, and returns the messages without them.
func (c *copies) take(messages []byte, sum *uint64) []byte {
	compared := c.compared
	if compared == nil || !compared.Hashes {
		return messages
	}
	c.out = c.out[:0]
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != dataRow {
			c.out = append(c.out, m...)
			continue
		}
		c.values, _, _ = pgwire.CutValues(c.values[:0], m.Body())
		last := len(c.values) - 1
		if *sum += maphash.Bytes(rowSeed, c.values[last]); !compared.Only {
			c.out = pgwire.AppendRow(c.out, c.values[:last]...)
		}
	}
	return c.out
}
