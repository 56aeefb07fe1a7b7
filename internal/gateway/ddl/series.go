package ddl

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// follow runs statements on the other shards, after an opening one, and returns each shard's notes. If shard 0 numbered
// a new column, they run one after another, and each goes on where the last one stopped (5_series.sql).
func (c *change) follow(opening shardwire.Statement, statements []shardwire.Statement) (all []notes, err error) {
	series, atOnce := c.notes.Series, c.before.Shards
	if series != "" {
		atOnce = 1
	}
	if series != "" && c.mayStartSequence() {
		if series, err = withoutRoomAfterDraws(series); err != nil {
			return nil, err
		}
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

var startClause = regexp.MustCompile(`(?i)\b((re)?start(\s+with)?|minvalue|maxvalue)\s*[-+]?\s*\d`)

// mayStartSequence reports whether the statement's code may have started a sequence from a value that it computed.
func (c *change) mayStartSequence() bool {
	return c.resets || slices.ContainsFunc(c.notes.Commands, func(done command) bool {
		return startClause.MatchString(done.SQL) && !strings.Contains(c.SQL, done.SQL)
	})
}

// withoutRoomAfterDraws has the other shards refuse to go on with a series from which code has drawn. Its values lie below theirs.
func withoutRoomAfterDraws(series string) (string, error) {
	var rows []map[string]json.RawMessage
	if err := json.Unmarshal([]byte(series), &rows); err != nil {
		return "", err
	}
	for _, row := range rows {
		if string(row["drawn"]) == "true" {
			row["room"] = json.RawMessage("0")
		}
	}
	text, err := json.Marshal(rows)
	return string(text), err
}

// closeSeries moves shard 0's sequences past the numbers that the other shards took.
func (c *change) closeSeries() error {
	if c.notes.followed == "" {
		return nil
	}
	c.narrow = false // the statement's extent may leave the sequences out
	return c.do(first, privileged("close_series", c.notes.followed))
}
