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

// copies gives shard 0's rows, and then sees the write through on the other shards.
type copies struct {
	parts *partSet
	ended bool
	// sum covers the rows that shard 0 wrote, in whatever order.
	sum    uint64
	out    []byte
	values [][]byte
}

func (c *copies) Next() ([]byte, error) {
	p := c.parts
	if c.ended {
		return nil, nil
	}
	for {
		messages, err := p.read(p.from)
		if err != nil {
			return nil, err
		}
		if messages == nil {
			break
		}
		if messages = c.take(messages, &c.sum); len(messages) > 0 {
			return messages, nil
		}
	}
	c.ended = true
	r, others := p.run, partSet{run: p.run, from: p.from + 1, to: p.to}
	var err error
	if p.rest != nil {
		if err = r.endBatch(); err == nil {
			r.parts, others.from, others.to = append(r.parts, p.rest...), 0, len(p.rest)
			err = r.send(txn.Batch{More: p.more || p.scans != nil})
		}
	}
	sums := make([]uint64, others.to)
	for part := 0; err == nil && part >= 0; {
		var messages []byte
		if messages, part, err = others.any(); messages != nil {
			c.take(messages, &sums[part])
		}
	}
	if errors.Is(err, txn.ErrStaleSchema) {
		return nil, txn.RestartOutdated()
	}
	for i := others.from; err == nil && i < others.to; i++ {
		if !bytes.Equal(r.batch.Tag(i), p.tag) {
			err = difference(true)
		} else if sums[i] != c.sum {
			err = difference(p.compared.Races)
		}
	}
	if err != nil {
		return nil, err
	}
	return nil, r.compareScans(p.compared, p.scans, p.more)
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
	access.Blind, access.NoCode, access.Steady, access.Keys = true, false, 0, shardwire.Keys{All: true}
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
		r.parts = append(r.parts, scans...)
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
	compared := c.parts.compared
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
