package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/split"
)

func splitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split SHARD",
		Short: "Split a shard in two while the cluster serves",
		Long: `Give half of a shard's keys to a new shard, which takes the next number, and
return when both halves serve. On this machine the new nodes are started for you.
On many machines, start them with ` + "`sluice shard`" + `, before or during the command.
If the command is interrupted, run it again to finish, or with --abandon.`,
		Example: `  sluice split 3
  sluice split 3 --config /etc/sluice/sluice.yaml
  sluice split 3 --abandon`,
		Args: cobra.ExactArgs(1),
	}
	abandon := cmd.Flags().Bool("abandon", false, "give up a split of this shard that has not committed")
	// It lets a cluster grow at once, and is off because that cannot be undone. Use it if the application
	// can do without all that the refusal lists. See journal/bugs/first-split-breaks-trigger.md.
	force := cmd.Flags().Bool("force", false, "split a cluster of one shard although some of its code or views may then be refused")
	return withTarget(cmd, func(ctx context.Context, t target, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not the number of a shard", args[0])
		}
		options := split.Options{Meta: t.metaAddrs, Secret: t.secret, Shard: shard, Force: *force, Progress: cmd.ErrOrStderr()}
		run := t.split
		if *abandon {
			run = t.abandonSplit
		}
		outcome, err := run(ctx, options)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), outcome)
		}
		return err
	})
}

func (t target) split(ctx context.Context, o split.Options) (outcome string, err error) {
	var result split.Result
	if t.local != nil {
		result, err = t.local.Split(ctx, o.Shard, o.Force, o.Progress)
	} else {
		result, err = split.Run(ctx, o)
	}
	return fmt.Sprintf("Shard %d is split into shards %[1]d and %d.", o.Shard, result.Child), err
}

func (t target) abandonSplit(ctx context.Context, o split.Options) (outcome string, err error) {
	if t.local != nil {
		err = t.local.AbandonSplit(ctx, o.Shard, o.Progress)
	} else {
		err = split.Abandon(ctx, o)
	}
	return fmt.Sprintf("The split of shard %d is abandoned.", o.Shard), err
}
