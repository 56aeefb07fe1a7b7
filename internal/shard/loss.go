package shard

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/split"
)

const (
	methodAcceptLoss = "member.accept-loss"
	// MetaLoss is the Loss.Accept of a member that the meta nodes have forgotten.
	MetaLoss = "meta"
)

// Loss is why a shard waits for its operator.
type Loss struct {
	Reason string `json:"reason"`
	// Accept is what AcceptLoss takes: the member whose data the shard would go on from, or MetaLoss. It is empty if there is no going on.
	Accept string `json:"accept,omitempty"`
}

// AcceptLoss lets the node at addr go on, if its Status still has a Loss with this Accept.
func AcceptLoss(ctx context.Context, dialer *link.Dialer, addr, accept string) error {
	return dialer.Call(ctx, addr, methodAcceptLoss, accept, &struct{}{})
}

func (n *node) acceptLoss(ctx context.Context, accept string) (none struct{}, err error) {
	status, _ := n.current()
	loss := n.describeLoss(status.Loss)
	if loss == nil || accept == "" || accept != loss.Accept {
		return none, errors.New("that is not what the shard waits for")
	}
	slog.Warn("the operator has accepted a loss", "reason", loss.Reason, "accepted", accept, "position", status.Loss.At.String())
	if n.forgotten.Swap(nil) != nil {
		return none, nil
	}
	_, err = n.update(ctx, n.record(), func(shard *topology.Shard) error {
		shard.Losses.Accepted++
		return nil
	})
	if err == nil {
		n.handle(election.AcceptLoss(status.Loss))
	}
	return none, err
}

// describeLoss returns nil unless this node keeps its shard waiting.
func (n *node) describeLoss(loss election.Loss) *Loss {
	if loss.Cause == 0 {
		return n.forgotten.Load()
	}
	var signs []string
	for i, disk := range loss.Disks {
		if disk != election.SoundDisk {
			sign := [...]string{election.EmptyDisk: " is empty", election.OutdatedDisk: " is outdated", election.DamagedDisk: " is damaged"}[disk]
			signs = append(signs, n.peer(i).Name+sign)
		}
	}
	const remedy = ": put a member's latest directory back"
	// A disk from before the end of a restore has the point as it was, with its prepared transactions and the old cluster's passwords.
	if loss.At.Timeline < n.record().Restore.Renewal.Timeline && loss.Cause != election.NoData {
		return &Loss{Reason: "no member has the finished restore" + remedy + ", or restore again onto empty nodes"}
	}
	best := n.peer(loss.Best).Name
	switch loss.Cause {
	case election.NoData:
		return &Loss{Reason: "no member has the shard's data" + remedy}
	case election.MissedTerm:
		signs = append(signs, best+" is older than the last failover")
	case election.LacksShared:
		signs = append(signs, best+" lacks WAL that two members have held")
	case election.LacksLast:
		signs = append(signs, best+" could not fetch the damaged member's last commits")
	default:
		signs = append(signs, best+" may lack commits that only they had")
	}
	return &Loss{Reason: strings.Join(signs, ", ") + remedy, Accept: best}
}

// isForgotten reports whether a directory knows of more than its shard's record does. The record must be current.
func isForgotten(id identity, record topology.Shard) bool {
	origin := record.Origin
	known, _ := record.Member(id.Name)
	keepsMembers := origin.Stage == "" || origin.Stage == topology.Done && !split.Discards(origin, id.Attempt)
	return id.Attempt > origin.Attempt || keepsMembers && id.Incarnation > known.Incarnation
}

// awaitRecord returns at once, unless the meta nodes have lost their records. With those went the terms, the ticks and each split.
func (n *node) awaitRecord(ctx context.Context, home *home) error {
	record, err := n.topology.Read(ctx, n.Shard)
	if err != nil || !isForgotten(home.identity, record) {
		return err
	}
	loss := &Loss{Reason: "the meta nodes have lost their records: put their latest directories back and restart all nodes", Accept: MetaLoss}
	if n.Shard >= n.topology.Current().Founded && record.Origin.Stage != topology.Done {
		loss = &Loss{Reason: "the meta nodes have lost the split that made this shard: put their latest directories back and restart all nodes"}
	} else if _, err := n.topology.Register(ctx, n.Shard, n.self()); err != nil { // so that a status finds this node
		return err
	}
	slog.Error("this member waits", "reason", loss.Reason)
	for n.forgotten.Store(loss); n.forgotten.Load() != nil; {
		if !alarm.Sleep(ctx, election.Heartbeat) {
			return ctx.Err()
		}
	}
	home.Incarnation, home.Attempt = 0, record.Origin.Attempt
	return nil
}
