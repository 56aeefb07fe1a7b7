// Package micro holds the benchmarks that each time one kind of work. Like the
// main one, each checks every answer and what it leaves in the database.
package micro

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// Commands returns the scenarios.
func Commands() []*cobra.Command {
	return []*cobra.Command{pointCommand(), writeCommand(), transferCommand(), exportCommand(), copyCommand(), aggregateCommand(), connectCommand(),
		migrateCommand(), notifyCommand(), feedCommand(), queueCommand()}
}

// filler brings a row to about 100 bytes.
var filler = strings.Repeat("sluice ", 10)

// Accounts is the data that these scenarios share. Embedding it gives a scenario its Prepare.
//
// bench_accounts has ids from 0, each with a balance of 0 and its Tag. bench_log starts empty.
type Accounts struct {
	Rows    int64
	Literal bool
}

// Tag is the value that an account's row carries, by which an answer is known to be that row.
func Tag(id int64) int64 { return drive.Mix(id, 0) % 1_000_000_000 }

// Command returns a scenario's command, with the flags of the data.
func (a *Accounts) Command(name, short string, sessions int, scenario drive.Scenario) *cobra.Command {
	cmd := drive.Command(name, short, sessions, scenario)
	cmd.Flags().Int64Var(&a.Rows, "rows", 1_000_000, "accounts, of about 100 bytes each")
	cmd.Flags().BoolVar(&a.Literal, "literal", false, "send literal text instead of prepared statements")
	return cmd
}

func (a *Accounts) dataset() *drive.Dataset {
	return &drive.Dataset{
		Name: "bench",
		Tables: []drive.Table{{
			Name: "bench_accounts", Key: "id", Rows: a.Rows,
			Columns: "id bigint PRIMARY KEY, tag bigint NOT NULL, balance bigint NOT NULL, filler text NOT NULL",
			AppendRow: func(b []byte, id int64) []byte {
				return append(append(drive.AppendInts(b, id, Tag(id), 0), '\t'), filler...)
			},
		}, {
			Name: "bench_log", Key: "id",
			Columns: "id bigint NOT NULL, process int NOT NULL, amount bigint NOT NULL, filler text",
		}},
		Reset: []string{"TRUNCATE bench_log", "UPDATE bench_accounts SET balance = 0 WHERE balance <> 0"},
	}
}

// Prepare loads or resets the tables.
func (a *Accounts) Prepare(ctx context.Context, env *drive.Env) error {
	if a.Rows < 100 || a.Rows > 1_000_000_000 {
		return errors.New("--rows lies between 100 and 1,000,000,000")
	}
	return a.dataset().Prepare(ctx, env)
}

// NewWorkload returns a workload with one kind of transaction, of so many statements.
func (a *Accounts) NewWorkload(ctx context.Context, env *drive.Env, kind drive.Kind, statements int,
	next func(*drive.Session) drive.Transaction) (*drive.Workload, error) {
	return &drive.Workload{
		Kinds: []drive.Kind{kind}, MeanStatements: float64(statements),
		Literal: func(int) bool { return a.Literal },
		Next: func(s *drive.Session) (drive.Transaction, error) {
			t := next(s)
			t.Statements = statements
			return t, nil
		},
	}, a.dataset().Require(ctx, env)
}

var oneAccount = client.NewStatement("SELECT tag, balance FROM bench_accounts WHERE id = $1")

// Read reads one account and checks that it is the right one.
func Read(c *client.Conn, id int64) error {
	result, err := c.Do(oneAccount, id)
	if err == nil && result.Int() != Tag(id) {
		return fmt.Errorf("account %d is missing, doubled or another's", id)
	}
	return err
}

// Add changes a balance, given the id and the amount.
var Add = client.NewStatement("UPDATE bench_accounts SET balance = balance + $2 WHERE id = $1")

// Balances is the client's own record of what committed Add steps have done.
type Balances struct {
	amounts []atomic.Int64
	unknown atomic.Bool
}

// NewBalances starts a record.
func (a *Accounts) NewBalances() *Balances { return &Balances{amounts: make([]atomic.Int64, a.Rows)} }

// Record notes how a transaction of Add steps ended.
func (b *Balances) Record(outcome drive.Outcome, steps ...drive.Step) {
	switch outcome {
	case drive.Unknown:
		b.unknown.Store(true)
	case drive.Committed:
		for _, step := range steps {
			b.amounts[step.Args[0]].Add(step.Args[1])
		}
	}
}

// Check compares every balance with the record, if the record is the whole story.
func (b *Balances) Check(ctx context.Context, env *drive.Env) error {
	if env.Processes > 1 || b.unknown.Load() {
		return nil
	}
	return env.Retry(ctx, 0, func(c *client.Conn) error {
		stored := make([]int64, len(b.amounts))
		_, err := c.Stream("SELECT id, balance FROM bench_accounts WHERE balance <> 0", func(row client.Row) error {
			if id := row.Int(0); id < 0 || id >= int64(len(stored)) {
				return fmt.Errorf("there is an account %d", id)
			}
			stored[row.Int(0)] = row.Int(1)
			return nil
		})
		for id := 0; id < len(stored) && err == nil; id++ {
			if want := b.amounts[id].Load(); stored[id] != want {
				env.Wrong("account %d holds %d, and its committed changes make %d", id, stored[id], want)
			}
		}
		return err
	})
}
