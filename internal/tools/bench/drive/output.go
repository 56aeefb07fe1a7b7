package drive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// Output says where a report goes.
type Output struct {
	// JSON and Chart are file names. A JSON of "-" takes the place of the text.
	JSON, Chart string
}

func (o *Output) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.JSON, "json", "", "also write the report to this `file` as JSON; - prints it in place of the text")
	cmd.Flags().StringVar(&o.Chart, "chart", "", "draw goodput and latency over time into this SVG `file`")
}

// write puts out the report, and fails if it holds a wrong answer.
func (o *Output) write(w io.Writer, r *Report) error {
	summary := r.Summarize()
	encoded, err := json.Marshal(struct {
		Summary Summary `json:"summary"`
		*Report
	}{summary, r})
	if err != nil {
		return err
	}
	if o.JSON == "-" {
		fmt.Fprintf(w, "%s\n", encoded)
	} else {
		r.print(w, &summary)
		if o.JSON != "" {
			err = os.WriteFile(o.JSON, append(encoded, '\n'), 0o644)
		}
	}
	if o.Chart != "" {
		err = errors.Join(err, os.WriteFile(o.Chart, r.chart(&summary), 0o644))
	}
	if r.Wrong > 0 {
		err = errors.Join(err, fmt.Errorf("%d checks failed", r.Wrong))
	}
	return err
}

func (r *Report) title() string {
	load := "closed loop"
	if r.Offered > 0 {
		load = fmt.Sprintf("%.0f statements/s offered", r.Offered)
	}
	system := r.System
	if system != PostgreSQL {
		system += fmt.Sprintf(" with %d shards", r.Shards)
	}
	return fmt.Sprintf("%s on %s: %d sessions, %s, %d s, seed %d", r.Scenario, system, r.Sessions, load, len(r.Seconds), r.Seed)
}

func (r *Report) print(out io.Writer, s *Summary) {
	fmt.Fprintf(out, "%s\n\n", r.title())
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "goodput\t%.0f statements/s (%.1f transactions/s)\n", s.Goodput, s.Transactions)
	if s.Rows > 0 {
		fmt.Fprintf(w, "rows\t%.0f rows/s\n", s.Rows)
	}
	r.printUsage(w, s)
	if r.System == Sluice {
		fmt.Fprintf(w, "silent retries\t%d\n", s.SilentRetries)
	}
	fmt.Fprintf(w, "client restarts\t%d\nrefused\t%d\nabandoned\t%d\ndeclined\t%d\n", s.Total.Restarts, s.Total.Refused, s.Total.Abandoned, s.Total.Declined)
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%s\t%d\n", strings.ReplaceAll(name, "_", " "), r.Counts[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.Worst)) {
		fmt.Fprintf(w, "%s\t%.1f at worst\n", strings.ReplaceAll(name, "_", " "), r.Worst[name])
	}
	fmt.Fprint(w, "\nlatency, ms\tcount\tp50\tp99\tp99.9\tnetwork's p99\n")
	names := []string{singleShard, multiShard}
	if len(r.Kinds) > 1 {
		for _, kind := range r.Kinds {
			names = append(names, kind.Name)
		}
	}
	for _, name := range names {
		if l := s.Latency[name]; l.Count > 0 {
			fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%v\t%v\n", name, l.Count, l.P50, l.P99, l.P999, s.Network[name].P99)
		}
	}
	_ = w.Flush()
	fmt.Fprintln(out)
	r.printTrace(out)
	r.printVerdict(out, s)
}

func (r *Report) printUsage(w io.Writer, s *Summary) {
	statements := float64(max(s.Total.Statements, 1))
	if s.GoodputPerCore > 0 {
		var roles []string
		for _, role := range slices.Sorted(maps.Keys(r.CPU)) {
			roles = append(roles, fmt.Sprintf("%s %.1f", role, 1e6*r.CPU[role]/statements))
		}
		fmt.Fprintf(w, "per server core\t%.0f statements/s, on %.1f busy cores\n", s.GoodputPerCore, s.ServerCores)
		fmt.Fprintf(w, "server CPU\t%.1f µs a statement (%s)\n", s.CPUPerStatement, strings.Join(roles, ", "))
	}
	fmt.Fprintf(w, "client CPU\t%.1f µs a statement\n", 1e6*r.ClientCPU/statements)
	if r.GatewayMemory > 0 {
		fmt.Fprintf(w, "peak gateway memory\t%d MiB\n", r.GatewayMemory>>20)
	}
}

func (r *Report) printVerdict(w io.Writer, s *Summary) {
	for _, example := range r.Examples {
		fmt.Fprintln(w, "WRONG:", example)
	}
	for _, miss := range r.Missed {
		fmt.Fprintln(w, "missed:", miss)
	}
	if len(r.Includes) < r.Processes {
		fmt.Fprintf(w, "this covers %d of %d processes\n", len(r.Includes), r.Processes)
	}
	if r.Offered > 0 && max(s.Latency[singleShard].P99, s.Latency[multiShard].P99) > LatencyLimit {
		fmt.Fprintf(w, "p99 is over %.0f ms\n", float64(LatencyLimit))
	}
	if torn := r.Counts["torn_reads"]; torn > 0 {
		fmt.Fprintf(w, "%d reads saw part of a transaction, which %s allows\n", torn, r.System)
	} else if r.Wrong == 0 {
		fmt.Fprintln(w, "every answer and invariant checked out")
	}
}

// MergeCommand returns the command that adds up the reports of one run's processes.
func MergeCommand() *cobra.Command {
	var output Output
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Add up the JSON reports of one run's processes, or print one again",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			var total *Report
			for _, file := range files {
				report, err := ReadReport(file)
				if err == nil && total != nil {
					err = total.Merge(report)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", file, err)
				}
				if total == nil {
					total = report
				}
			}
			return output.write(cmd.OutOrStdout(), total)
		},
	}
	output.bind(cmd)
	return cmd
}

// ReadReport reads a file that --json wrote.
func ReadReport(file string) (*Report, error) {
	encoded, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, err
	}
	return &report, report.validate()
}
