// Package pellbrook is the main benchmark: a ticket marketplace at the peak of a sale.
//
// Customers browse events, hold seats and check out, while exports and an
// auditor read the same tables. Every answer is compared with what the keys
// imply and with what the servers had already acknowledged. After the run:
//
//   - no listing is sold or held twice;
//   - the orders are exactly those of the committed checkouts;
//   - each balance is the opening one, less purchases, plus sales.
package pellbrook

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type scenario struct {
	drive.Kills
	scale      float64
	exports    int
	exportRate float64
	auditEvery time.Duration
	additive   bool
}

// Command returns `sluice bench pellbrook`.
func Command() *cobra.Command {
	s := &scenario{}
	cmd := drive.Command("pellbrook", "A ticket sale at its peak, with exports and audits beside it", 200, s)
	cmd.Example = `  sluice bench pellbrook --scale 0.01 --sessions 2000 --rate 20000 --duration 60s
  sluice bench pellbrook --dsn postgres://me@127.0.0.1/test --search --duration 10s`
	s.BindKills(cmd)
	f := cmd.Flags()
	f.Float64Var(&s.scale, "scale", 0.01, "size of the data; 1 is 200 million rows for each 64 shards")
	f.IntVar(&s.exports, "exports", len(client.ExportForms), "exports that run in a loop, for each 64 shards")
	f.Float64Var(&s.exportRate, "export-rate", 100_000, "rows a second that each export must read; 0 reads at full speed")
	f.DurationVar(&s.auditEvery, "audit-every", time.Minute, "time between sums of all balances")
	// It frees the hottest seller's row, and is off so that peers get the same job. Use it if round trips take over 2 ms. See journal/additive.md.
	f.BoolVar(&s.additive, "additive", false, "when preparing, declare the balances additive; only Sluice can")
	return cmd
}

func (s *scenario) data(env *drive.Env) (data, error) {
	switch {
	case !(s.scale >= 0.0001 && s.scale <= 100):
		return data{}, errors.New("--scale lies between 0.0001 and 100")
	case s.exports < 0 || s.exportRate < 0 || s.auditEvery <= 0:
		return data{}, errors.New("--exports, --export-rate or --audit-every is out of range")
	case env.Processes > sellable/maxItems:
		return data{}, errors.New("an event has too few listings to share among so many processes")
	}
	return newData(s.scale, env.Layout.Shards), nil
}

func (s *scenario) Prepare(ctx context.Context, env *drive.Env) error {
	d, err := s.data(env)
	if err != nil {
		return err
	}
	if s.additive && env.Layout.System != drive.Sluice {
		return errors.New("--additive needs Sluice")
	}
	if err := d.dataset().Prepare(ctx, env); err != nil || env.Layout.System != drive.Sluice {
		return err
	}
	return s.declare(ctx, env)
}

// declare also ends an earlier run's declaration. Its flag is off by default because peers have nothing like it. It keeps the
// hottest sellers' rows from falling behind at over 2 ms a round trip: see journal/additive.md.
func (s *scenario) declare(ctx context.Context, env *drive.Env) error {
	declared, err := env.Int(ctx, "SELECT count(*) FROM pg_seclabel WHERE objoid = 'accounts'::regclass AND provider = 'sluice_additive'")
	if err != nil || s.additive == (declared > 0) {
		return err
	}
	return env.Exec(ctx, fmt.Sprintf("SELECT sluice.set_additive('accounts', 'balance', %t)", s.additive))
}

func (s *scenario) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	d, err := s.data(env)
	if err != nil {
		return nil, err
	}
	if err := d.dataset().Require(ctx, env); err != nil {
		return nil, err
	}
	if held, err := env.Int(ctx, "SELECT count(*) FROM holds"); err != nil {
		return nil, err
	} else if held > 0 {
		return nil, errors.New("an earlier run has changed the data; run --step prepare first")
	}
	sale := &sale{data: d, env: env, market: newMarket(d, env)}
	work := &drive.Workload{
		Kinds: kinds, MeanStatements: meanStatements, Next: sale.next, Check: sale.check,
		Literal: func(session int) bool { return session%5 == 4 },
	}
	for i := env.Process; i < s.exports*int(d.populations); i += env.Processes {
		work.Beside = append(work.Beside, sale.newExporter(i%s.exports, int64(i/s.exports), s.exportRate).loop)
	}
	if env.Process == 0 {
		work.Beside = append(work.Beside, func(ctx context.Context) { sale.audit(ctx, s.auditEvery) })
	}
	return work, s.AddKills(work, env)
}
