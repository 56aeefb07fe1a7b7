package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
)

func acceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss MEMBER|meta",
		Short: "Let a shard that has lost two disks go on from what is left",
		Long: `Let a shard go on from one member's data, although that may lack acknowledged
commits. They are then gone for good, and transactions that spanned shards may
be left in part. With "meta", let all shards go on although the meta nodes have
lost their records. ` + "`sluice status`" + ` says when either applies, and names the member.`,
		Example: "  sluice accept-loss shard-1-c",
		Args:    cobra.ExactArgs(1),
	}
	return onTarget(cmd, func(ctx context.Context, t target, args []string) error {
		waiting, err := t.waitingFor(ctx, args[0])
		if err != nil {
			return err
		}
		dialer := link.NewDialer(t.secret)
		defer dialer.Close()
		for _, n := range waiting {
			if err := shard.AcceptLoss(ctx, dialer, n.Link(), args[0]); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
		}
		fmt.Fprintln(cmd.OutOrStdout(), "The loss is accepted. `sluice status` shows when the members have caught up.")
		return nil
	})
}

// waitingFor returns the nodes that wait for a loss to be accepted under this name. It allows an election a moment to get there.
func (t target) waitingFor(ctx context.Context, accept string) ([]health.Node, error) {
	const looks, pause = 10, 300 * time.Millisecond
	for look := 1; ; look++ {
		report, err := t.status(ctx)
		if err != nil {
			return nil, err
		}
		waiting := slices.DeleteFunc(report.Nodes, func(n health.Node) bool { return n.Member == nil || n.Loss == nil || n.Loss.Accept != accept })
		// Without a shard that a split has made, the others would serve a part of the rows.
		isPartial := accept == shard.MetaLoss && slices.ContainsFunc(report.Waiting, func(w health.Wait) bool { return w.Loss && w.AcceptLoss == "" })
		if len(waiting) > 0 && accept != "" && !isPartial {
			return waiting, nil
		}
		if look == looks || !alarm.Sleep(ctx, pause) {
			lines := []string{fmt.Sprintf("the cluster cannot go on by accepting %q", accept)}
			for _, wait := range report.Waiting {
				lines = append(lines, wait.String())
			}
			return nil, errors.New(strings.Join(lines, "\n"))
		}
	}
}
