package core

import "github.com/sluicedb/sluice/internal/shardwire"

// A branch stays prepared for as long as its home is away. So a home may have only as many as there is room left for,
// and however many homes hang, some room stays for those that answer. See journal/prepared-shares.md.

const (
	// maxPrepared stays below PostgreSQL's own limit.
	maxPrepared = 1000
	// maxPreparedAhead is the room for whole transactions, which prepare before their home has been asked anything, and are retried silently.
	maxPreparedAhead = 768
)

// preparedShares counts the branches that are prepared or preparing.
type preparedShares struct {
	all    int
	byHome map[uint32]int
}

// preparedShare is a branch's part in them.
type preparedShare struct {
	held bool
	home uint32
}

// admits reports whether b may prepare for its Request's home.
func (p *preparedShares) admits(b *Branch) bool {
	room := maxPrepared
	if b.Request.Flags.Has(shardwire.Fresh) {
		room = maxPreparedAhead
	}
	return b.prepared.held || p.byHome[b.Request.Home] < room-p.all
}

func (p *preparedShares) take(b *Branch, home uint32) {
	if !b.prepared.held {
		b.prepared = preparedShare{held: true, home: home}
		p.all++
		p.byHome[home]++
	}
}

func (p *preparedShares) leave(b *Branch) {
	if b.prepared.held {
		b.prepared.held = false
		p.all--
		p.byHome[b.prepared.home]--
	}
}

func homeLags() *Failure { return conflict(shardwire.HomeLags, 0) }
