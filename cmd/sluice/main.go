// Command sluice is every part of Sluice: the three kinds of node, and the
// tools that start, inspect, load and check a cluster. It only maps flags onto
// the packages under internal.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/tools/bench"
	"github.com/sluicedb/sluice/internal/tools/verify"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sluice:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "sluice",
		Short: "A SQL gateway in front of sharded PostgreSQL",
		Example: `  sluice up        # start a cluster on this machine, and print how to connect
  sluice status    # see every node
  sluice top       # watch it work
  sluice down      # stop it; the data stays`,
		Version:       fmt.Sprintf("%s (link version %d, data format %d)", version(), link.Version, datadir.Format),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("A cluster on this machine:", upCommand(), downCommand(), restartCommand())
	group("One node of a cluster on many machines:", secretCommand(), metaCommand(), shardCommand(), gatewayCommand())
	group("Any cluster:", statusCommand(), topCommand(), switchCommand(), splitCommand(), restoreCommand(), importCommand(), upgradeCommand(), forgetCommand(), acceptLossCommand())
	group("Load and check:", bench.Command(), verify.Command())
	return root
}

// release is the changelog's first section. It ends in -dev while that is unreleased.
const release = "v0.7.0-dev"

// version adds the commit, if the program was built from a checkout.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", release, s.Value)
			}
		}
	}
	return release
}
