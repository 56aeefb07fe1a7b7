package shard

import (
	"context"
	"errors"
	"log/slog"
	"maps"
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
	// longWrite is the age from which a writing transaction, such as an index's build, is worth more than a relief.
	longWrite = 10 * time.Second
)

// relieve surveys the machines, and returns when the moves that are due have ended.
func (n *node) relieve(ctx context.Context, relief *placement.Relief) {
	layout := n.topology.Current()
	relief.Survey(n.survey(ctx, layout))
	shards, addrs := servedShards(layout)
	if len(relief.Plan(shards)) == 0 {
		return
	}
	n.askSuccessors(ctx, shards, addrs)
	moves := placement.FirstRound(shards, relief.Plan(shards))
	for _, move := range moves {
		s := shards[move.Shard]
		from, to := s.Members[s.Primary], s.Members[move.To]
		slog.Info("moving a primary from a full machine to a stronger one", "shard", s.Number,
			"from", from.Machine, "usage", relief.Usage(from), "to", to.Machine, "its_usage", relief.Usage(to))
	}
	relief.Remember(shards, moves)
	n.makeMoves(ctx, methodRelieve, moves, addrs)
	if len(moves) > 0 {
		relief.Survey(nil) // the earlier ones are out of date
	}
}

// survey asks the primaries, and one member on each machine that has none.
func (n *node) survey(ctx context.Context, layout *topology.Map) map[placement.Site][]placement.Usage {
	var asked []topology.Member
	unasked := map[placement.Site]topology.Member{}
	for number, record := range layout.Shards[:layout.Settled()] {
		for _, member := range record.Members {
			if unasked[siteOf(member)] = member.Named(number); member.Name == record.Primary {
				asked = append(asked, member.Named(number))
			}
		}
	}
	if len(unasked) < 2 {
		return nil
	}
	for _, primary := range asked {
		delete(unasked, siteOf(primary))
	}
	answers := askEach(ctx, slices.AppendSeq(asked, maps.Values(unasked)), func(ctx context.Context, m topology.Member) (usage placement.Usage, err error) {
		err = n.dialer.Call(ctx, m.Addr, methodUsage, struct{}{}, &usage)
		return usage, err
	})
	reports := map[placement.Site][]placement.Usage{}
	for member, usage := range answers {
		if usage.Power > 0 {
			reports[siteOf(member)] = append(reports[siteOf(member)], usage)
		}
	}
	slog.Debug("surveyed the machines", "usages", reports)
	return reports
}

func (n *node) answerUsage(context.Context, struct{}) (placement.Usage, error) {
	return n.meter.Read(n.service.Transactions())
}

func (n *node) answerRelieve(ctx context.Context, to int) (none struct{}, _ error) {
	return none, n.moveTo(ctx, to, slowPatience, func() error {
		writes, err := n.postgres.HasWriterOlderThan(ctx, longWrite)
		if writes {
			return errors.New("a long transaction is writing")
		}
		return err
	})
}
