package machine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

// leastCores is what another program must use to get a line of its own.
const leastCores = 0.1

// report lays machines' totals beside a run.
type report struct {
	machines []*total
	// goodput is that of the span, and waits are those of the whole run.
	goodput float64
	waits   []drive.Wait
}

// ReportCommand returns `sluice bench machines`.
func ReportCommand() *cobra.Command {
	var from, to time.Duration
	cmd := &cobra.Command{
		Use:     "machines REPORT.json RECORDING...",
		Short:   "Show how machines spent a run's time, from what `sluice bench record` printed on each",
		Example: "  sluice bench machines run.json *.jsonl.gz --from 3m --to 4m",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, files []string) error {
			run, err := drive.ReadReport(files[0])
			if err != nil {
				return fmt.Errorf("%s: %w", files[0], err)
			}
			r, err := newReport(run, files[1:], int(from.Seconds()), cmp.Or(int(to.Seconds()), len(run.Seconds)))
			if err == nil {
				r.print(cmd.OutOrStdout())
			}
			return err
		},
	}
	cmd.Flags().DurationVar(&from, "from", 0, "leave out the run before this time")
	cmd.Flags().DurationVar(&to, "to", 0, "leave out the run after this time")
	return cmd
}

func newReport(run *drive.Report, recordings []string, from, to int) (*report, error) {
	switch {
	case run.Start == 0:
		return nil, errors.New("the report is from an earlier release, and does not say when the run began")
	case len(run.Includes) < run.Processes:
		return nil, errors.New("the report lacks some of the run's processes; `sluice bench merge` adds them up")
	case from < 0 || from >= to || to > len(run.Seconds):
		return nil, fmt.Errorf("--from comes before --to, and both lie within the run's %d s", len(run.Seconds))
	}
	r := &report{waits: run.Waits}
	for _, second := range run.Seconds[from:to] {
		r.goodput += float64(second.Statements) / float64(to-from)
	}
	for _, file := range recordings {
		t, err := readTotal(file, span{run.Start + float64(from), run.Start + float64(to)})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		r.machines = append(r.machines, t)
	}
	slices.SortStableFunc(r.machines, func(a, b *total) int {
		return cmp.Or(cmp.Compare(a.kind(), b.kind()), cmp.Compare(b.share(idle), a.share(idle)))
	})
	return r, nil
}

func (r *report) print(out io.Writer) {
	fmt.Fprintf(out, "%d machines, %.0f statements/s\n", len(r.machines), r.goodput)
	for _, table := range []func(io.Writer){r.printMachines, r.printProcesses, r.printShards, r.printCounters} {
		fmt.Fprintln(out)
		w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		table(w)
		_ = w.Flush()
	}
}

var columns = []struct {
	name string
	of   func(*total) float64
}{
	{"cores", func(t *total) float64 { return t.cores }},
	{"busy %", func(t *total) float64 { return t.share(user, system, interrupts) }},
	{"user", func(t *total) float64 { return t.share(user) }},
	{"kernel", func(t *total) float64 { return t.share(system, interrupts) }},
	{"stolen", func(t *total) float64 { return t.share(stolen) }},
	{"iowait", func(t *total) float64 { return t.share(idleOnDisk) }},
	{"idle", func(t *total) float64 { return t.share(idle) }},
	{"queued", (*total).queued},
	{"MB/s sent", func(t *total) float64 { return t.sent(bytesSent) / 1e6 }},
	{"k packets/s", func(t *total) float64 { return t.sent(packetsSent) / 1e3 }},
	{"trip ms", func(t *total) float64 { return quantile(t.trips, 0.5) }},
	{"p99", func(t *total) float64 { return quantile(t.trips, 0.99) }},
	{"MB/s read", func(t *total) float64 { return t.rate(diskRead) / 1e6 }},
	{"written", func(t *total) float64 { return t.rate(diskWritten) / 1e6 }},
	{"disk busy %", func(t *total) float64 { return 100 * t.rate(diskBusy) }},
	{"flushes/s", func(t *total) float64 { return t.rate(flushes) }},
}

// printMachines gives each machine, and then each column's spread over the machines of that kind.
func (r *report) printMachines(w io.Writer) {
	fmt.Fprint(w, "kind\tmachine")
	for _, c := range columns {
		fmt.Fprint(w, "\t", c.name)
	}
	fmt.Fprintln(w)
	var kind []*total
	for i, t := range r.machines {
		printLine(w, t.name, []*total{t}, mean)
		if kind = append(kind, t); i+1 < len(r.machines) && r.machines[i+1].kind() == t.kind() {
			continue
		}
		if len(kind) > 1 {
			printLine(w, "(mean)", kind, mean)
			for _, q := range []float64{0.5, 0.9, 1} {
				printLine(w, fmt.Sprintf("(%.0f%%)", 100*q), kind, func(sorted []float64) float64 { return quantile(sorted, q) })
			}
		}
		kind = nil
	}
}

func printLine(w io.Writer, name string, machines []*total, reduce func(sorted []float64) float64) {
	fmt.Fprint(w, machines[0].kind(), "\t", name)
	for _, c := range columns {
		var values []float64
		for _, t := range machines {
			values = append(values, c.of(t))
		}
		slices.Sort(values)
		fmt.Fprintf(w, "\t%.1f", reduce(values))
	}
	fmt.Fprintln(w)
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

// printProcesses gives what each role's processes cost. Other programs on the clients' machines are left out.
func (r *report) printProcesses(w io.Writer) {
	rates, alive := map[Owner]Use{}, map[Owner]float64{}
	for _, t := range r.machines {
		for owner, use := range t.use {
			if owner.Role != other || t.kind() != client {
				line := Owner{Role: owner.Role, Part: owner.Part}
				rates[line] = rates[line].plus(use, 1/t.seconds)
				alive[line] += t.alive[owner] / t.seconds
			}
		}
	}
	fmt.Fprintln(w, "role\tpart\tprocesses\tcores\tµs a statement\tuser\tkernel\tqueued\twake-ups")
	line := func(role, part string, processes float64, rate Use) {
		each := Use{}.plus(rate, 1e6/max(r.goodput, 1))
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.2f\n",
			role, part, processes, rate.cpu(), each.cpu(), each.User, each.System, each.Queued, each.Runs/1e6)
	}
	var servers Use
	var processes float64
	for _, o := range slices.SortedFunc(maps.Keys(rates), func(a, b Owner) int { return cmp.Compare(rates[b].cpu(), rates[a].cpu()) }) {
		if o.Role != other || rates[o].cpu() >= leastCores {
			line(o.Role, o.Part, alive[o], rates[o])
		}
		if o.Role != other && o.Role != client {
			servers, processes = servers.plus(rates[o], 1), processes+alive[o]
		}
	}
	line("all nodes", "", processes, servers)
}

// printShards charges what gateways waited for a shard to the machines that had its primary, each by its time in office.
func (r *report) printShards(w io.Writer) {
	var all, late float64
	for _, wait := range r.waits {
		if wait.Shard != "" {
			all, late = all+wait.Millis, late+float64(wait.LateTransactions)
		}
	}
	fmt.Fprintln(w, "machine\tprimaries\t% of the run's waits for shards\t% of its late transactions\tlongest wait")
	for _, t := range r.machines {
		var primaries, waited, wereLate float64
		leads, byName, longest := t.leads(), map[string]float64{}, ""
		for _, share := range leads {
			primaries += share
		}
		for _, wait := range r.waits {
			share := leads[wait.Shard]
			if wait.Shard == "" || share == 0 {
				continue
			}
			waited, wereLate = waited+share*wait.Millis, wereLate+share*float64(wait.LateTransactions)
			if byName[wait.Name] += share * wait.Millis; byName[wait.Name] > byName[longest] {
				longest = wait.Name
			}
		}
		if primaries > 0 {
			fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%s\n", t.name, primaries, 100*waited/max(all, 1), 100*wereLate/max(late, 1), longest)
		}
	}
}

func (r *report) printCounters(w io.Writer) {
	rates := map[string]float64{}
	for _, t := range r.machines {
		for series, growth := range t.counters {
			rates[series] += growth / t.seconds
		}
	}
	fmt.Fprintln(w, "counter, over all nodes\ta second")
	for _, series := range slices.Sorted(maps.Keys(rates)) {
		if !strings.Contains(series, `shard="`) {
			fmt.Fprintf(w, "%s\t%.2f\n", series, rates[series])
		}
	}
}
