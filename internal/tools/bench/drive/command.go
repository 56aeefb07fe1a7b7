package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/client"
)

// The values of --step.
const stepAll, stepPrepare, stepRun = "all", "prepare", "run"

// Options are the settings that every scenario has.
type Options struct {
	Scenario                  string
	DSNs                      []string
	Dir                       string
	ServerPIDs, GatewayPIDs   []int
	Sessions, Threads         int
	Rate, WarmupRate          float64
	Search, Reload, Quiet     bool
	Duration, Warmup, Timeout time.Duration
	Step                      string
	Seed                      uint64
	Process, Processes        int
	StartAt                   int64
	Output

	roles map[int]string // of the processes to watch, by pid
}

// Command returns the subcommand that runs a scenario, by default with so many
// sessions. The caller adds the scenario's own flags.
func Command(name, short string, sessions int, scenario Scenario) *cobra.Command {
	o := &Options{Scenario: name}
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := o.run(cmd.Context(), scenario, cmd.ErrOrStderr())
			if err != nil || report == nil {
				return err
			}
			return o.write(cmd.OutOrStdout(), report)
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&o.DSNs, "dsn", nil, "connection `string` of a gateway, a Citus node or a PostgreSQL; repeat it for several")
	f.StringVar(&o.Dir, "dir", "", "a local cluster's `directory`, to connect to it and watch its processes (default .sluice, without --dsn)")
	f.IntSliceVar(&o.ServerPIDs, "server-pids", nil, "processes whose CPU time to count, with their descendants")
	f.IntSliceVar(&o.GatewayPIDs, "gateway-pids", nil, "like --server-pids, and also watch their memory")
	f.IntVar(&o.Sessions, "sessions", sessions, "sessions, over all processes")
	f.Float64Var(&o.Rate, "rate", 0, "statements a second to offer in an open loop, over all processes; 0 runs a closed loop")
	f.BoolVar(&o.Search, "search", false, "find the highest rate with p99 within 50 ms, starting from --rate if given")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "measured time of a run, in whole seconds")
	f.DurationVar(&o.Warmup, "warmup", 3*time.Second, "unmeasured time before it")
	f.Float64Var(&o.WarmupRate, "warmup-rate", 0, "statements a second to offer in the first half of an open loop's warm-up (default: --rate)")
	f.DurationVar(&o.Timeout, "timeout", 15*time.Second, "when a transaction is abandoned")
	f.StringVar(&o.Step, "step", stepAll, "prepare (load the data, or undo earlier runs), run (on data just prepared), or all")
	f.BoolVar(&o.Reload, "reload", false, "load the data anew even if it is there")
	f.Uint64Var(&o.Seed, "seed", 0, "seed of the run (default: a new one)")
	f.IntVar(&o.Processes, "processes", 1, "how many processes share the run; each needs --step run, --process and --start-at")
	f.IntVar(&o.Process, "process", 0, "which of them this is, from 0")
	f.Int64Var(&o.StartAt, "start-at", 0, "Unix time, in `seconds`, at which the warm-up starts")
	// With a thread for every core, the runtime spends more on waking threads than on the sessions.
	f.IntVar(&o.Threads, "threads", max(runtime.NumCPU()/5, 2), "cores that this process may keep busy")
	f.BoolVarP(&o.Quiet, "quiet", "q", false, "show no progress")
	o.bind(cmd)
	return cmd
}

const maxProcesses = 1024

func (o *Options) validate() error {
	switch {
	case !slices.Contains([]string{stepAll, stepPrepare, stepRun}, o.Step):
		return errors.New("--step is all, prepare or run")
	case o.Duration < time.Second || o.Duration%time.Second != 0 || o.Duration > 24*time.Hour:
		return errors.New("--duration is a whole number of seconds, from 1s to 24h")
	case !(o.Rate >= 0 && o.Rate <= 1e8) || o.Warmup < 0 || o.Timeout <= 0 || o.Threads < 1:
		return errors.New("--rate, --warmup, --timeout or --threads is out of range")
	case !(o.WarmupRate >= 0 && o.WarmupRate <= 1e8):
		return errors.New("--warmup-rate is out of range")
	case o.Process < 0 || o.Process >= o.Processes || o.Processes > maxProcesses:
		return fmt.Errorf("--process counts from 0 and is below --processes, which is at most %d", maxProcesses)
	case o.Sessions < o.Processes:
		return errors.New("every process needs a session")
	case o.Processes > 1 && (o.Step != stepRun || o.StartAt == 0):
		return errors.New("with several processes, run --step prepare once, then give each --step run and the same --start-at")
	case o.Search && (o.Step != stepAll || o.StartAt != 0):
		return errors.New("--search prepares the data before each trial, so it takes neither --step nor --start-at")
	}
	return nil
}

func (o *Options) run(ctx context.Context, scenario Scenario, log io.Writer) (*Report, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(o.Threads)
	env, err := o.open(ctx, log)
	if err != nil {
		return nil, err
	}
	trial := func(rate float64) (*Report, error) {
		if o.Step != stepRun {
			if err := scenario.Prepare(ctx, env); err != nil || o.Step == stepPrepare {
				return nil, err
			}
			env.Reload = false
		}
		report, err := runOnce(ctx, o, env, scenario, rate)
		env.Seed++
		return report, err
	}
	if o.Search {
		return search(o.Rate, trial, log)
	}
	return trial(o.Rate)
}

func (o *Options) open(ctx context.Context, log io.Writer) (env *Env, err error) {
	env = &Env{Seed: o.Seed, Process: o.Process, Processes: o.Processes, Reload: o.Reload, Log: log, findings: newFindings()}
	if o.Quiet {
		env.Log = io.Discard
	}
	if env.Seed == 0 {
		env.Seed = uint64(o.StartAt)
	}
	if env.Seed == 0 {
		env.Seed = uint64(rand.Uint32())
	}
	o.roles = map[int]string{}
	for role, pids := range map[string][]int{"server": o.ServerPIDs, gatewayRole: o.GatewayPIDs} {
		for _, pid := range pids {
			if statOf(pid).PID == 0 {
				return nil, fmt.Errorf("there is no process %d", pid)
			}
			o.roles[pid] = role
		}
	}
	if o.Dir != "" || len(o.DSNs) == 0 {
		if err := o.useLocalCluster(env); err != nil {
			return nil, err
		}
	}
	if env.Servers, err = client.ParseServers(o.DSNs); err != nil {
		return nil, err
	}
	env.Layout, err = Discover(ctx, env.Servers)
	return env, err
}
