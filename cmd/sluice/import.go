package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/movein"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import",
		Short: "Move a live PostgreSQL database into a cluster",
		Long: `Copy a database into an empty cluster while it is in use, and follow its changes
until interrupted. Run again, it resumes. After --switch it keeps the old server in step.`,
		Example: `  sluice import --from "$OLD" --to "$NEW" --place placement.sql
  sluice import --from "$OLD" --to "$NEW" --switch`,
		Args: cobra.NoArgs,
	}
	var o movein.Options
	var bin string
	flags := cmd.Flags()
	flags.StringVar(&o.From, "from", "", "the old database's `DSN`, for a superuser")
	flags.StringVar(&o.To, "to", "", "the cluster's `DSN`, for the role sluice")
	place := flags.String("place", "", "a `file` of calls such as create_distributed_table, to run before the rows are copied")
	flags.IntVar(&o.Jobs, "jobs", 4, "how many pieces of tables to copy or compare at once")
	flags.StringArrayVar(&o.Accept, "accept", nil, "go on despite the obstacle of this `name`; may be repeated")
	postgresBinFlag(flags, &bin)
	actions := map[movein.Action]*bool{
		movein.Check:   flags.Bool("check", false, "only list the obstacles"),
		movein.Compare: flags.Bool("compare", false, "compare all rows of both sides, while writes go on"),
		movein.Switch:  flags.Bool("switch", false, "catch up, stop the old server's writes, and return once the cluster has them all"),
		movein.Back:    flags.Bool("back", false, "undo the switch, with all that has been written to the cluster since"),
		movein.Finish:  flags.Bool("finish", false, "end or abandon the import; after a switch the old server goes on refusing writes"),
		movein.Reopen:  flags.Bool("reopen", false, "end the import, and let the old server take writes again, which the cluster will lack"),
	}
	cmd.MarkFlagsMutuallyExclusive("check", "compare", "switch", "back", "finish", "reopen")
	require(cmd, "from", "to")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for action, given := range actions {
			if *given {
				o.Action = action
			}
		}
		if o.Jobs < 1 || o.Jobs > 64 {
			return errors.New("--jobs must be from 1 to 64")
		}
		if *place != "" {
			text, err := os.ReadFile(*place)
			if err != nil {
				return err
			}
			o.Placement = string(text)
		}
		install, err := postgres.Find(bin)
		if err != nil {
			return err
		}
		o.PgDump, o.Out = filepath.Join(install.Bin, "pg_dump"), cmd.OutOrStdout()
		return movein.Run(cmd.Context(), o)
	}
	return cmd
}
