// Package helpdesk is a benchmark of a ticket system for many customers, written as an ORM would have it.
//
// Every statement is a round trip, whole rows are read before they are written, new values are
// computed by the client, and new rows get their ids from a sequence. So a lost update breaks
// the closing checks. It is kept as a second opinion: nothing in Sluice is tuned to it.
package helpdesk

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const minCustomers, maxCustomers = 100, 10_000_000

type scenario struct {
	data
	literal, repeatableRead bool
}

// Command returns `sluice bench helpdesk`.
func Command() *cobra.Command {
	s := &scenario{}
	cmd := drive.Command("helpdesk", "Run a ticket system that reads before it writes, as ORM applications do", 128, s)
	f := cmd.Flags()
	f.Int64Var(&s.customers, "customers", 20_000, "customers, each with 20 tickets of 3 comments")
	f.BoolVar(&s.literal, "literal", false, "send literal text instead of prepared statements")
	f.BoolVar(&s.repeatableRead, "repeatable-read", false, "run at REPEATABLE READ instead of READ COMMITTED")
	return cmd
}

func (s *scenario) Prepare(ctx context.Context, env *drive.Env) error {
	if s.customers < minCustomers || s.customers > maxCustomers {
		return errors.New("--customers lies between 100 and 10,000,000")
	}
	return s.dataset().Prepare(ctx, env)
}

func (s *scenario) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	d := &desk{data: s.data, env: env, begin: client.BeginReadCommitted, activity: drive.NewZipf(s.customers, activitySkew)}
	if s.repeatableRead {
		d.begin = client.BeginSnapshot
	}
	return &drive.Workload{
		Kinds: kinds, MeanStatements: meanStatements, Next: d.next, Check: d.check,
		Literal: func(int) bool { return s.literal },
	}, s.dataset().Require(ctx, env)
}
