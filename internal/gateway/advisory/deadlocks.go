package advisory

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// A session that waits by trying again waits for nothing that a shard can see. So it sends and passes on
// deadlock probes itself, between two tries, to the backends that PostgreSQL names as the lock's holders.
const (
	firstSearch, slowestSearch = 10 * time.Millisecond, 500 * time.Millisecond
	// maxProbes may wait for the next try. Further ones are dropped, and their searches are repeated.
	maxProbes = 64
)

// search is one wait's part in the searches for cycles.
type search struct {
	id          txid.Attempt
	age         uint64
	began, next time.Time
	round       uint64
	// passed has the last round of each origin that was passed on.
	passed map[txid.Key]uint64
}

// probed takes a probe that the session's transaction or its locks block.
func (l *Locks) probed(p shardwire.Probe) {
	select {
	case l.probes <- p:
	default:
	}
}

// probedThroughLocks is for the transaction that keeps the locks.
func (l *Locks) probedThroughLocks(p shardwire.Probe) {
	l.probed(p)
	if !l.lingers.Load() { // or the wait may end by itself
		l.session.ProbedThroughLocks(p)
	}
}

func (l *Locks) newSearch() *search {
	for len(l.probes) > 0 {
		<-l.probes // they met an earlier wait, or none
	}
	now := time.Now()
	return &search{id: txid.Attempt{ID: txid.ID{Key: txid.NewSeries()}}, began: now, next: now.Add(firstSearch), passed: map[txid.Key]uint64{}}
}

// search follows a try that has failed. Its error ends the wait.
func (l *Locks) search(ctx context.Context, s *search, lock Lock) error {
	holds, age := l.session.Holding()
	if !holds && len(l.held) == 0 {
		return nil // it closes no cycle
	}
	if !holds {
		_, age = l.txn.Holding()
	}
	s.age = age
	var probes []shardwire.Probe
	for range len(l.probes) {
		p := <-l.probes
		switch {
		case p.Origin == s.id && !p.Passed:
			return txn.ErrOwnLock
		case p.Origin == s.id:
			return txn.Deadlock()
		}
		if p = p.Through(s.id, s.age); s.passed[p.Origin.Key] != p.Round {
			if len(s.passed) >= maxProbes {
				clear(s.passed)
			}
			s.passed[p.Origin.Key] = p.Round
			probes = append(probes, p)
		}
	}
	if now := time.Now(); !now.Before(s.next) {
		s.next = now.Add(min(max(now.Sub(s.began)/2, firstSearch), slowestSearch))
		s.round++
		probes = append(probes, shardwire.Probe{Origin: s.id, Age: s.age, Round: s.round})
	}
	if probes == nil {
		return nil
	}
	row, err := l.ask(ctx, shardwire.Statement{
		SQL:  "SELECT sluice.advisory_holders($1::pg_catalog.int8[], $2::pg_catalog.bool)",
		Bind: pgwire.TextBind("{"+strings.Join(lock.keys(), ",")+"}", strconv.FormatBool(lock.Shared)),
	})
	if err != nil {
		return err
	}
	for holder := range strings.FieldsSeq(row[0]) {
		pid, _ := strconv.ParseUint(holder, 10, 32)
		for _, p := range probes {
			p.Via = uint32(pid)
			l.txn.SendProbe(p)
		}
	}
	return nil
}
