package execute

import (
	"bytes"
	"errors"
	"hash/maphash"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var (
	rowSeed = maphash.MakeSeed()

	errCopiesDiffer = sqlerr.Unsupported("In its triggers and functions, sort each query of which only the first row counts, and read no rows that the same statement writes. "+
		"If the copies differ already, set those columns to constants, or delete the rows.",
		"this write gives the copies of a reference table different rows")
)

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
			err = r.send(txn.Batch{More: p.more})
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
		return nil, errSchemaChanged()
	}
	for i := others.from; err == nil && i < others.to; i++ {
		if !bytes.Equal(r.batch.Tag(i), p.tag) || sums[i] != c.sum && p.compared.Races {
			err = txn.Restart("the write matched different rows in the copies of a reference table")
		} else if sums[i] != c.sum {
			err = errCopiesDiffer
		}
	}
	return nil, err
}

// take adds the hashes that end a copy's rows to its sum, and returns the messages without them.
func (c *copies) take(messages []byte, sum *uint64) []byte {
	compared := c.parts.compared
	if compared == nil {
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
