package pressure

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/bench/micro"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type stall struct {
	micro.Accounts
	stalled, kilobytes int
}

func stallCommand() *cobra.Command {
	s := &stall{}
	cmd := s.Command("stall", "Read single rows while many other sessions ask for a result and stop reading", 8, s)
	cmd.Flags().IntVar(&s.stalled, "stalled", 2000, "sessions that stop reading until the run ends")
	cmd.Flags().IntVar(&s.kilobytes, "kilobytes", 1000, "size of each one's result; with 0 they read one row and sit idle")
	return cmd
}

var wideRows = client.NewStatement(
	"SELECT g, repeat('x', 1000) FROM bench_accounts, generate_series(1, $2::int) g WHERE id = $1")

func (s *stall) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if s.stalled < 0 || s.kilobytes < 0 {
		return nil, errors.New("--stalled and --kilobytes cannot be negative")
	}
	work, err := s.NewWorkload(ctx, env, drive.Kind{Name: "point"}, 1, func(session *drive.Session) drive.Transaction {
		id := session.Rand.Int64N(s.Rows)
		return drive.Transaction{Run: func(c *client.Conn) error { return micro.Read(c, id) }}
	})
	if err != nil {
		return nil, err
	}
	conns, err := s.connect(ctx, env)
	work.Beside = append(work.Beside, func(measured context.Context) {
		alarm.Sleep(measured, time.Until(env.Start))
		var readers sync.WaitGroup
		for i, c := range conns {
			readers.Go(func() {
				defer c.Close()
				defer context.AfterFunc(ctx, c.Interrupt)()
				c.Timeout = time.Minute
				if err := s.askAndStall(measured, env, c, int64(i)%s.Rows); err != nil {
					env.Wrong("a stalled session: %v", err)
				}
			})
		}
		readers.Wait()
	})
	return work, err
}

// connect gives the stalled sessions small socket buffers, or the client's kernel would read for them.
func (s *stall) connect(ctx context.Context, env *drive.Env) ([]*client.Conn, error) {
	var configs []*pgconn.Config
	for _, server := range env.Servers {
		config := server.Copy()
		config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := server.DialFunc(ctx, network, addr)
			if tcp, ok := conn.(*net.TCPConn); ok {
				err = tcp.SetReadBuffer(64 << 10)
			}
			return conn, err
		}
		configs = append(configs, config)
	}
	conns := make([]*client.Conn, s.stalled/env.Processes)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for i := range conns {
		group.Go(func() (err error) {
			conns[i], err = client.Connect(ctx, configs[i%len(configs)])
			return err
		})
	}
	return conns, group.Wait()
}

// askAndStall stops at the first row until the run ends, and then checks the whole result.
func (s *stall) askAndStall(measured context.Context, env *drive.Env, c *client.Conn, id int64) error {
	want := int64(max(s.kilobytes, 1))
	for backoff := 100 * time.Millisecond; ; backoff = min(2*backoff, 2*time.Second) {
		var rows int64
		c.Add(wideRows, id, want)
		_, err := c.SendEach(func(row client.Row) error {
			if rows++; row.Int(0) != rows || len(row.Text(1)) != 1000 {
				return fmt.Errorf("row %d is wrong", rows)
			}
			if rows == 1 && measured.Err() == nil {
				env.Count("stalled_sessions", 1)
				<-measured.Done()
			}
			return nil
		})
		switch {
		case err == nil && rows != want:
			return fmt.Errorf("the result ended well with %d of %d rows", rows, want)
		case client.Code(err) != sqlerr.CodeOverloaded:
			return err
		case !alarm.Sleep(measured, backoff+time.Duration(id%100)*backoff/100):
			return nil
		}
	}
}
