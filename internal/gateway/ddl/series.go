package ddl

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// follow runs statements on the other shards, after an opening one, and returns each shard's notes. If shard 0 numbered
// a new column, they run one after another, and each goes on where the last one stopped (5_series.sql).
func (c *change) follow(opening shardwire.Statement, statements []shardwire.Statement) (all []notes, err error) {
	series, atOnce := c.notes.Series, c.before.Shards
	if series != "" {
		atOnce = 1
	}
	for shards := range slices.Chunk(c.others(), atOnce) {
		replies, err := c.send(shards, append([]shardwire.Statement{opening}, c.noting(statements, series)...)...)
		if err != nil {
			return nil, err
		}
		for _, r := range replies[len(replies)-1] {
			theirs, err := readNotes(r)
			if err != nil {
				return nil, err
			}
			all, series = append(all, theirs), theirs.Series
		}
	}
	c.notes.followed = series
	return all, nil
}

// closeSeries moves shard 0's sequences past the numbers that the other shards took.
func (c *change) closeSeries() error {
	if c.notes.followed == "" {
		return nil
	}
	c.narrow = false // the statement's extent may leave the sequences out
	return c.do(first, privileged("close_series", c.notes.followed))
}
