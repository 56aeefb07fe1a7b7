package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/restore"
	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// This file is a member's life before its shard has come from an archive; see package restore.

// errRestoreBegun makes a node that was about to enrol start afresh.
var errRestoreBegun = errors.New("a restore of the shard has begun")

// restoring is set while a node is kept from enrolling. Its member is nil until a restore has begun.
type restoring struct{ member *restore.Member }

// awaitRestore returns at once, unless the shard is being restored or this node was told to wait for that.
// Afterwards the directory has the data of the restore that was finished, or none of any.
func (n *node) awaitRestore(ctx context.Context, server *postgres.Server, home *home) error {
	defer n.restoring.Store(nil)
	for {
		record, err := n.topology.Read(ctx, n.Shard)
		if err != nil {
			return err
		}
		// It was replaced during the restore, and would push its replacement out.
		if last, _ := record.Member(n.Name); home.Restore.ID != "" && last.Incarnation != 0 && last.Addr != n.Addr {
			return movedError(last)
		}
		expects := home.Restore.ID != "" || n.AwaitRestore && n.Shard < n.topology.Current().Founded && !server.HasData()
		if !record.Restore.Pending() && (record.Term != 0 || !expects) {
			return endRestore(server, home, record.Restore)
		}
		if record, err = n.announce(ctx); err != nil {
			return err
		}
		if record.Term == 0 {
			n.takePart(ctx, server, home, record)
		}
	}
}

// announce lets the command and a status find this node, which does not count as having run.
func (n *node) announce(ctx context.Context) (topology.Shard, error) {
	record, err := n.topology.Register(ctx, n.Shard, n.self())
	if err != nil {
		return record, err
	}
	record, err = n.update(ctx, record, func(shard *topology.Shard) error {
		at := slices.IndexFunc(shard.Members, func(m topology.Member) bool { return m.Name == n.Name })
		if at < 0 || shard.Members[at].Incarnation != 0 || shard.Members[at] == n.self() {
			return errUnchanged
		}
		shard.Members[at] = n.self()
		return nil
	})
	if errors.Is(err, errUnchanged) {
		err = nil
	}
	return record, err
}

var errUnchanged = errors.New("the record needs no change")

// takePart returns when the record has another restore, or a term.
func (n *node) takePart(ctx context.Context, server *postgres.Server, home *home, record topology.Shard) {
	ctx, stop := n.until(ctx, nil, func() bool {
		now := n.record()
		return now.Revision > record.Revision && (now.Term != 0 || now.Restore.ID != record.Restore.ID)
	})
	defer stop(nil)
	var part restoring
	if record.Restore.Pending() {
		part.member = restore.NewMember(ctx, record.Restore, n.Shard, server, n.dialer, home.Restore, func(mark restore.Mark) error {
			home.Restore = mark
			return home.save()
		})
		defer part.member.Close()
	}
	n.restoring.Store(&part)
	server.Prove(ctx) // beside the wait, and not after it
	<-ctx.Done()
}

func endRestore(server *postgres.Server, home *home, finished topology.Restore) error {
	if home.Restore.ID == "" {
		return nil
	}
	if !home.Restore.Keeps(finished) {
		if err := server.Discard(); err != nil {
			return err
		}
	}
	crashpoint.Reach("restore-over")
	home.Restore = restore.Mark{}
	return home.save()
}

func (n *node) restoringMember(id string) (*restore.Member, error) {
	if part := n.restoring.Load(); part != nil && part.member != nil && part.member.ID() == id {
		return part.member, nil
	}
	if loss := n.forgotten.Load(); loss != nil {
		return nil, errors.New("its directory has served before: start it on an empty one")
	}
	return nil, errors.New("it takes no part in this restore")
}

// describeRestore adds to a status how far a restore has come.
func (n *node) describeRestore(status *Status) {
	switch part := n.restoring.Load(); {
	case part == nil:
	case part.member == nil:
		status.State = "waiting for `sluice restore`"
	default:
		var failure error
		if status.State, failure = part.member.Describe(); failure != nil {
			status.Problem = failure.Error()
		}
	}
}
