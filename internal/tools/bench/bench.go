// Package bench is `sluice bench`: load generators that check what they are told.
//
// They speak only the PostgreSQL protocol, so the same client runs against
// Sluice, Citus and plain PostgreSQL. A new scenario implements drive.Scenario
// and is listed here. Results of different releases are compared, so flags and
// workloads do not change.
package bench

import (
	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/helpdesk"
	"github.com/sluicedb/sluice/internal/tools/bench/machine"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/bench/pellbrook"
	"github.com/sluicedb/sluice/internal/tools/bench/pressure"
)

// Command returns `sluice bench`.
func Command() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Run a checked benchmark against Sluice, Citus or PostgreSQL"}
	cmd.AddCommand(pellbrook.Command(), helpdesk.Command(), drive.MergeCommand(), machine.RecordCommand(), machine.ReportCommand())
	cmd.AddCommand(micro.Commands()...)
	cmd.AddCommand(pressure.Commands()...)
	return cmd
}
