package calls

import (
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	// maxCredit bounds the posts that wait, and maxSites the statements that may be posted.
	maxCredit, maxSites = 511, 16
	// maxMergedRows and maxMergedValues bound an INSERT of several posts.
	maxMergedRows, maxMergedValues = 128, 4096
)

// Posts are inserts that code has called for without waiting. They run in their order, before any other call.
// Their Types are shard 0's.
type Posts struct {
	sites   []int64
	waiting []shardwire.Call
	spent   int64
}

// Allow lets code post a site's calls from its next Reply on.
func (p *Posts) Allow(site int64) {
	if len(p.sites) < maxSites && !p.Allows(site) {
		p.sites = append(p.sites, site)
	}
}

// Allows reports whether a site's calls may be posted.
func (p *Posts) Allows(site int64) bool { return slices.Contains(p.sites, site) }

// Posting returns that of a Reply.
func (p *Posts) Posting() []int64 {
	if p.sites == nil {
		return nil
	}
	return append([]int64{maxCredit - p.spent}, p.sites...)
}

// Add queues a call.
func (p *Posts) Add(call shardwire.Call) {
	size := 0
	for _, value := range call.Values {
		if value != nil {
			size += len(*value)
		}
	}
	p.waiting, p.spent = append(p.waiting, call), p.spent+1+int64(size/2048)
}

// Alike returns the first post, and how many in a row differ from it only in their values.
func (p *Posts) Alike() (first *shardwire.Call, n int) {
	if len(p.waiting) == 0 {
		return nil, 0
	}
	first = &p.waiting[0]
	for _, c := range p.waiting[:min(len(p.waiting), maxMergedRows)] {
		if c.SQL != first.SQL || c.Role != first.Role || c.Triggers != first.Triggers || !slices.Equal(c.Settings, first.Settings) || !slices.Equal(c.Types, first.Types) {
			break
		}
		n++
	}
	return first, n
}

// Take removes at most n such posts, and returns one call that does their work. If n is not 1, their statement must end with a row of VALUES.
// It takes a power of two, so that few statements are planned.
func (p *Posts) Take(n int) shardwire.Call {
	call := p.waiting[0]
	n = 1 << (bits.Len(uint(max(1, min(n, maxMergedValues/max(1, len(call.Types)))))) - 1)
	call.SQL, call.Types, call.Values = withRows(call.SQL, n, len(call.Types)), slices.Repeat(call.Types, n), nil
	for _, c := range p.waiting[:n] {
		call.Values = append(call.Values, c.Values...)
	}
	if p.waiting = p.waiting[n:]; len(p.waiting) == 0 {
		p.waiting, p.spent = nil, 0
	}
	return call
}

// withRows repeats the row that ends an INSERT, each time with the next parameters.
func withRows(sql string, rows, parameters int) string {
	if rows == 1 {
		return sql
	}
	var start, end, depth int
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		switch sql[t.Start:t.End] {
		case "(":
			if depth++; depth == 1 {
				start = t.Start
			}
		case ")":
			depth, end = depth-1, t.End
		}
	}
	var out strings.Builder
	out.WriteString(sql[:end])
	for row, n := sql[start:end], 1; n < rows; n++ {
		out.WriteString(", ")
		out.WriteString(sqltext.ReplaceParams(row, func(number int) string { return "$" + strconv.Itoa(n*parameters+number) }))
	}
	return out.String()
}
