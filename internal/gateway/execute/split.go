package execute

import (
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// cachedShare is the most rows in a share that backends keep prepared. Larger ones are unlikely to recur.
const cachedShare = 16

// splitHashes returns the hash of each row's key, or nil if PostgreSQL must evaluate one.
func (e *execution) splitHashes() []uint64 {
	r, split := e.run, e.query.Split
	if split == nil {
		return nil
	}
	if split.Arrays != nil {
		if e.division = r.params.divide(&split.Keys[0], split.Arrays, r.env.Catalog.Ranges); e.division == nil {
			return nil
		}
		return e.division.hashes
	}
	hashes := make([]uint64, 0, len(split.Keys))
	for i := range split.Keys {
		var ok bool
		if hashes, ok = r.params.appendHashes(hashes, &split.Keys[i]); !ok || len(hashes) != i+1 {
			return nil
		}
	}
	return hashes
}

// deal returns the shard of each hash, and the shards that have any.
func deal(hashes []uint64, ranges *shardkey.Ranges) (owners []int, targets []target) {
	owners = make([]int, len(hashes))
	for i, hash := range hashes {
		owners[i] = ranges.Shard(hash)
	}
	return owners, appendTargets(nil, slices.Clone(hashes), ranges)
}

// addSplit appends an INSERT for each shard's rows or, if need be, for each run of consecutive rows on one shard.
func (e *execution) addSplit() (*partSet, error) {
	if e.division != nil {
		return e.addDivided()
	}
	r, split := e.run, e.query.Split
	owners, targets := deal(e.hashes, r.env.Catalog.Ranges)
	parts, byRuns := e.newParts(owners), e.needsRuns()
	var shares [][]int
	shareOf := map[int]int{}
	for i, shard := range owners {
		if _, ok := shareOf[shard]; !ok || byRuns && shard != owners[i-1] {
			shareOf[shard], shares = len(shares), append(shares, nil)
		}
		shares[shareOf[shard]] = append(shares[shareOf[shard]], i)
	}
	if byRuns {
		parts.owners = nil
	}
	step := physical.Step{Effect: e.query.Effect, Blind: byRuns && split.BlindByLocks && r.env.Txn.ReadsCommitted()}
	for _, rows := range shares {
		step.SQL, step.Args = split.Statement(rows)
		s, err := e.statement(&step, nil, r.params.resultFormats)
		if err != nil {
			return nil, err
		}
		if len(rows) > cachedShare {
			s.Options |= shardwire.Once
		}
		at, _ := slices.BinarySearchFunc(targets, owners[rows[0]], func(t target, shard int) int { return t.shard - shard })
		e.addPart(parts, s, targets[at])
	}
	return parts, nil
}

// needsRuns reports whether RETURNING may skip rows, so that a shard's answer would not tell which are missing.
func (e *execution) needsRuns() bool { return e.query.Split.Skips && e.job.shape.Row != nil }

// splitKeepsOrder reports whether a split INSERT can give RETURNING in order. A DO UPDATE must
// notice if it changes a row twice, so rows with one key cannot go in separate runs.
func (e *execution) splitKeepsOrder() bool {
	return !e.needsRuns() || !e.query.Split.Updates || len(slices.Compact(slices.Sorted(slices.Values(e.hashes)))) == len(e.hashes)
}

// interleave puts the rows of RETURNING in the order in which their inputs were dealt out.
type interleave struct {
	parts *partSet
	// byShard holds each shard's part and its unread messages.
	byShard map[int]*cursor
	// leftover is the part to drain once the owners are used up.
	leftover int
	out      []byte
	values   [][]byte
}

type cursor struct {
	part   int
	unread []byte
	ended  bool
	// turns counts the shard's inputs that have been passed.
	turns int
}

func newInterleave(p *partSet) *interleave {
	s := &interleave{parts: p, byShard: make(map[int]*cursor, p.to-p.from), leftover: p.from}
	for i := p.from; i < p.to; i++ {
		s.byShard[p.run.parts[i].Shard] = &cursor{part: i}
	}
	return s
}

func (s *interleave) Next() ([]byte, error) {
	p := s.parts
	for s.out = s.out[:0]; len(s.out) < chunkSize && s.leftover < p.to; {
		shard := p.run.parts[s.leftover].Shard
		if len(p.owners) > 0 {
			shard = p.owners[0]
		}
		c := s.byShard[shard]
		m, err := s.peek(c)
		if err != nil {
			return nil, err
		}
		if p.numbered && m != nil && m.Type() == dataRow {
			s.takeNumbered(c, m)
		} else {
			s.out, c.unread = append(s.out, m...), c.unread[len(m):]
		}
		switch {
		case len(p.owners) > 0 && (m == nil || m.Type() == dataRow):
			p.owners = p.owners[1:]
		case m == nil:
			s.leftover++
		}
	}
	return nonEmpty(s.out), nil
}

// takeNumbered gives a row without its number, unless it belongs to a later input of its shard.
func (s *interleave) takeNumbered(c *cursor, row pgwire.Message) {
	s.values, _, _ = pgwire.CutValues(s.values[:0], row.Body())
	last := len(s.values) - 1
	number, _ := strconv.Atoi(string(s.values[last]))
	if c.turns++; number > c.turns && len(s.parts.owners) > 0 {
		return
	}
	s.out, c.unread = pgwire.AppendRow(s.out, s.values[:last]...), c.unread[len(row):]
}

func (s *interleave) peek(c *cursor) (m pgwire.Message, err error) {
	if len(c.unread) == 0 && !c.ended {
		c.unread, err = s.parts.read(c.part)
		c.ended = c.unread == nil
	}
	m, _ = pgwire.Cut(c.unread)
	return m, err
}
