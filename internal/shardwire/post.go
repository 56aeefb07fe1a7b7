package shardwire

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// Posting says whether a statement's code posts its calls, and what it tells of their rows. Shards know the numbers.
type Posting byte

const (
	// Awaits has each call wait for its answer.
	Awaits Posting = iota
	// Posts tells nothing of rows, and PostsByRow counts them. PostsAmidSkips also tells which rows of an insert are skipped.
	Posts
	PostsByRow
	PostsAmidSkips
)

// PostType is that of the message in Rows that holds a Post. PostgreSQL has none such.
const PostType = '!'

// Post is a call that code has made without waiting.
type Post struct {
	// Site is the Call in JSON, without its values. If it is nil, the two Values are rows, from 1, between which the statement has skipped some.
	Site []byte
	// Row is how many rows have come to their AFTER triggers. Until the first has, it is the negative of how many have come to be written.
	Row    int
	Values [][]byte
}

// Append adds p to some Rows.
func (p Post) Append(rows []byte) []byte {
	rows, start := pgwire.Begin(rows, PostType)
	rows = pgwire.AppendValue(pgwire.AppendValue(rows, p.Site), strconv.AppendInt(nil, int64(p.Row), 10))
	return pgwire.End(pgwire.AppendValues(rows, p.Values), start)
}

// ReadPost returns a Post that points into its message.
func ReadPost(m pgwire.Message) (p Post, ok bool) {
	site, rest, hasSite := pgwire.CutValue(m.Body())
	row, rest, hasRow := pgwire.CutValue(rest)
	values, _, hasValues := pgwire.CutValues(nil, rest)
	number, err := strconv.Atoi(string(row))
	return Post{site, number, values}, hasSite && hasRow && hasValues && err == nil && (site != nil || len(values) == 2)
}
