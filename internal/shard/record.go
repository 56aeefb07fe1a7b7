package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

var errTermOver = errors.New("a later term has begun")

// record returns the watched copy of the shard's record.
func (n *node) record() topology.Shard { return n.topology.Current().Record(n.Shard) }

func electionRecord(shard topology.Shard) election.Record {
	record := election.Record{Term: shard.Term, Served: shard.Served}
	for i, member := range shard.Members {
		record.Roster[i] = member.Incarnation
	}
	return record
}

// update changes the shard's record, starting from a copy that may be stale, and returns it as written.
func (n *node) update(ctx context.Context, shard topology.Shard, change func(*topology.Shard) error) (topology.Shard, error) {
	for {
		next := shard
		next.Members = slices.Clone(shard.Members)
		if err := change(&next); err != nil {
			return shard, err
		}
		current, swapped, err := n.topology.Swap(ctx, n.Shard, next)
		if swapped || err != nil {
			return next, err
		}
		shard = current
	}
}

func (n *node) self() topology.Member {
	return topology.Member{Name: n.Name, Addr: n.Addr, PostgresAddr: n.PostgresAddr, Zone: n.Zone, Version: link.Version}
}

// enrol gives this node the member's next incarnation, tells began of it, and waits until the shard has all its members.
func (n *node) enrol(ctx context.Context, server *postgres.Server, home *home, size int, began func(incarnation uint64)) (election.ID, election.Record, error) {
	self := n.self()
	isSelf := func(m topology.Member) bool { return m.Name == n.Name }
	led := false
	shard, err := n.topology.Read(ctx, n.Shard)
	// A member that has never run has acknowledged nothing, so it is no lost disk while it waits for its first copy.
	if last, _ := shard.Member(n.Name); err == nil && last.Incarnation == 0 && size > 1 {
		err = server.MarkCleared()
	}
	if err == nil && !slices.ContainsFunc(shard.Members, isSelf) {
		shard, err = n.topology.Register(ctx, n.Shard, self)
	}
	if err == nil {
		shard, err = n.update(ctx, shard, func(shard *topology.Shard) error {
			at := slices.IndexFunc(shard.Members, isSelf)
			if at < 0 {
				return errVoid
			}
			if shard.Restore.Pending() {
				return errRestoreBegun
			}
			last := &shard.Members[at]
			// Otherwise a replaced node that is restarted would push its replacement out again.
			if last.Addr != n.Addr && home.Incarnation != 0 && home.Incarnation < last.Incarnation {
				return movedError(*last)
			}
			self.Incarnation = last.Incarnation + 1
			*last = self
			// Meta nodes that have lost their records count terms from zero, and each must lie beyond the data's timeline.
			if self.Incarnation == 1 && shard.Served == 0 && shard.Origin.Stage == "" {
				shard.Term = max(shard.Term, server.NewestTimeline())
			}
			if led = shard.Primary == n.Name; led {
				shard.Primary = ""
			}
			return nil
		})
	}
	if err != nil {
		return election.ID{}, election.Record{}, err
	}
	began(self.Incarnation)
	home.Incarnation = self.Incarnation
	if self.Incarnation > 1 {
		home.Setbacks.Add(time.Now(), placement.AfterOutage)
	}
	if err := home.save(); err != nil {
		slog.Warn("cannot write "+identityFile, "error", err) // a member with a full disk must still start
	}
	if _, err := n.topology.Admit(ctx); err != nil {
		return election.ID{}, election.Record{}, err
	}
	// A member's index is its place among all the names. No term is taken before they are known.
	for len(shard.Members) < size {
		changed := n.topology.Changed()
		if watched := n.record(); len(watched.Members) == size {
			shard = watched
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return election.ID{}, election.Record{}, ctx.Err()
		}
	}
	id, record := election.ID{Index: slices.IndexFunc(shard.Members, isSelf), Incarnation: self.Incarnation}, electionRecord(shard)
	record.Roster[id.Index] = max(record.Roster[id.Index], id.Incarnation)
	record.Led = led
	return id, record, nil
}

func movedError(m topology.Member) error {
	return fmt.Errorf("%s has moved to %s: to move it here, start it on an empty directory", m.Name, m.Addr)
}

// takeTerm moves the shard from the given term to the next, unless another member does.
func (n *node) takeTerm(ctx context.Context, from uint64) election.TookTerm {
	shard, err := n.record(), error(nil)
	if shard.Term < from || len(shard.Members) < n.size {
		shard, err = n.topology.Read(ctx, n.Shard)
	}
	if err == nil {
		shard, err = n.update(ctx, shard, func(shard *topology.Shard) error {
			if shard.Term != from {
				return errTermOver
			}
			shard.Term, shard.Candidate, shard.Primary = from+1, n.Name, ""
			return nil
		})
	}
	if err != nil && !errors.Is(err, errTermOver) {
		slog.Warn("cannot take a term", "error", err)
		return election.TookTerm{}
	}
	return election.TookTerm{Won: err == nil, Record: electionRecord(shard)}
}

// publish names this member as the primary of term, for gateways to find.
func (n *node) publish(ctx context.Context, term uint64) error {
	shard, err := n.topology.Read(ctx, n.Shard)
	if err != nil {
		return err
	}
	_, err = n.update(ctx, shard, func(shard *topology.Shard) error {
		if shard.Term != term || shard.Members[n.id.Index].Incarnation != n.id.Incarnation {
			return errTermOver
		}
		shard.Primary, shard.Served = n.Name, term
		return nil
	})
	return err
}

// peer returns the named addresses of the member at index, which are empty until the watched copy has all members.
func (n *node) peer(index int) topology.Member {
	layout := n.topology.Current()
	if uint(n.Shard) >= uint(len(layout.Shards)) {
		return topology.Member{}
	}
	if members := layout.Shards[n.Shard].Members; len(members) == layout.Replicas && index < len(members) {
		return members[index].Named(n.Shard)
	}
	return topology.Member{}
}
