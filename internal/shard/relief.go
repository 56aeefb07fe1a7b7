package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
)

// The planner of the spread also watches for machines that are too weak for their primaries.
const (
	methodUsage   = "member.usage"
	methodRelieve = "member.relieve"

	surveyInterval = 4 * time.Second
	// longWrite is the age from which work that writes, such as an index's build, is worth more than a relief.
	longWrite = 10 * time.Second
)

// relieve surveys the machines, and returns when the moves that are due have ended.
func (n *node) relieve(ctx context.Context, relief *placement.Relief) {
	layout := n.topology.Current()
	relief.Survey(n.survey(ctx, layout, relief.StillNeedsSparing))
	shards, addrs := servedShards(layout)
	if len(relief.Plan(shards)) == 0 {
		return
	}
	n.askSuccessors(ctx, shards, addrs)
	moves := placement.FirstRound(shards, relief.Plan(shards))
	if len(moves) == 0 {
		return
	}
	weak := map[placement.Site]bool{}
	for _, move := range moves {
		s := shards[move.Shard]
		from, to := s.Members[s.Primary], s.Members[move.To]
		weak[from] = true
		slog.Info("moving a primary from a full machine to one with room", "primary", addrs[move.Shard],
			"from", from.Machine, "usage", relief.Usage(from), "to", to.Machine, "its_usage", relief.Usage(to))
	}
	spare := func(site placement.Site) bool { return weak[site] }
	n.survey(ctx, layout, spare)
	n.makeMoves(ctx, methodRelieve, moveOrder{Patience: slowPatience, Insists: true}, moves, addrs)
	*relief = placement.Relief{} // the earlier surveys are out of date
	relief.Survey(n.survey(ctx, n.topology.Current(), spare))
}

// surveyed returns the primaries, and on each machine one member that is the same wherever those are.
func surveyed(layout *topology.Map) (members []topology.Member, machines int) {
	sites := map[placement.Site]bool{}
	for number, record := range layout.Shards[:layout.Settled()] {
		for _, member := range record.Members {
			if !sites[siteOf(member)] || member.Name == record.Primary {
				members = append(members, member.Named(number))
			}
			sites[siteOf(member)] = true
		}
	}
	return members, len(sites)
}

// spareOwnMachine is for a primary that leaves for its slowness. The even spread would else put another shard's in its place.
func (n *node) spareOwnMachine(ctx context.Context) {
	own := siteOf(n.peer(n.id.Index))
	members, _ := surveyed(n.topology.Current())
	members = slices.DeleteFunc(members, func(m topology.Member) bool { return siteOf(m) != own })
	n.askUsages(ctx, members, func(placement.Site) bool { return true })
}

// survey also tells the members whether to spare their machines.
func (n *node) survey(ctx context.Context, layout *topology.Map, spare func(placement.Site) bool) map[placement.Site][]placement.Usage {
	asked, machines := surveyed(layout)
	if machines < 2 {
		return nil
	}
	reports := map[placement.Site][]placement.Usage{}
	for member, usage := range n.askUsages(ctx, asked, spare) {
		reports[siteOf(member)] = append(reports[siteOf(member)], usage)
	}
	slog.Debug("surveyed the machines", "usages", reports)
	return reports
}

func (n *node) askUsages(ctx context.Context, members []topology.Member, spare func(placement.Site) bool) map[topology.Member]placement.Usage {
	return askEach(ctx, members, func(ctx context.Context, m topology.Member) (usage placement.Usage, err error) {
		err = n.dialer.Call(ctx, m.Addr, methodUsage, usageQuestion{Spare: spare(siteOf(m))}, &usage)
		return usage, err
	})
}

type usageQuestion struct{ Spare bool }

func (n *node) answerUsage(_ context.Context, q usageQuestion) (placement.Usage, error) {
	if q.Spare {
		n.meter.Spare()
	}
	return n.meter.Read(n.service.Transactions())
}

func (n *node) answerRelieve(ctx context.Context, order moveOrder) (none struct{}, _ error) {
	return none, n.moveTo(ctx, order, func() error {
		writes, err := n.postgres.HasWriterOlderThan(ctx, longWrite)
		if writes {
			return errors.New("a long transaction is writing")
		}
		return err
	})
}
