// Command go moves money between two accounts exactly once, whatever fails.
//
//	go run ./examples/go [-timeout 1m] DSN FROM TO AMOUNT
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

type client struct {
	dsn  string
	conn *pgx.Conn
}

// connect returns a live connection. With several hosts in the DSN, any gateway will do.
func (c *client) connect(ctx context.Context) (*pgx.Conn, error) {
	if c.conn != nil && !c.conn.IsClosed() {
		return c.conn, nil
	}
	conn, err := pgx.Connect(ctx, c.dsn)
	if err != nil {
		return nil, err
	}
	// The first answer brings the id. This one does so through a pooler too, whatever its greeting said.
	if _, err := conn.Exec(ctx, "START TRANSACTION; ROLLBACK"); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	c.conn = conn
	return conn, nil
}

// errUnknown says that the time ran out with a commit in doubt. Keep the id, and look it up later.
var errUnknown = errors.New("the outcome is unknown")

// transact runs work until it has committed once or ctx ends, and returns the transaction's id.
func (c *client) transact(ctx context.Context, work func(pgx.Tx) error) (id string, err error) {
	for try := 0; pause(ctx, try); try++ {
		var conn *pgx.Conn
		if conn, err = c.connect(ctx); err != nil {
			continue
		}
		// The id is known before anything is sent, so no failure can hide it.
		id = conn.PgConn().ParameterStatus("sluice.transaction_id")
		err = pgx.BeginFunc(ctx, conn, work)
		if err != nil && ctx.Err() != nil {
			_ = conn.Close(ctx) // the id may be unused, and must not pass to the next request
		}
		switch code := sqlState(err); {
		case err == nil:
			return id, nil
		case code == "40001" || code == "53300": // nothing was committed
		case code == "08007" || conn.IsClosed():
			if done, err := c.committed(ctx, id); done || err != nil {
				return id, err
			}
		default:
			return id, err
		}
	}
	return id, errors.Join(ctx.Err(), err)
}

// committed asks what became of a transaction. Once the answer is no, it can never commit.
func (c *client) committed(ctx context.Context, id string) (bool, error) {
	for try := 0; pause(ctx, try); try++ {
		var outcome string
		conn, err := c.connect(ctx)
		if err != nil || conn.QueryRow(ctx, "SELECT sluice.transaction_outcome($1)", id).Scan(&outcome) != nil {
			continue
		}
		if outcome == "expired" {
			break
		}
		return outcome == "committed", nil
	}
	return false, fmt.Errorf("transaction %s: %w", id, errUnknown)
}

// pause waits for longer after each try, and reports whether there is time for another.
func pause(ctx context.Context, try int) bool {
	longest := min(time.Duration(try*try)*5*time.Millisecond, time.Second)
	select {
	case <-time.After(rand.N(longest + 1)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

func main() {
	timeout := flag.Duration("timeout", time.Minute, "when to give up")
	flag.Parse()
	if flag.NArg() != 4 {
		log.Fatal("arguments: [-timeout 1m] DSN FROM TO AMOUNT")
	}
	c := &client{dsn: flag.Arg(0)}
	from, to, amount := flag.Arg(1), flag.Arg(2), flag.Arg(3)
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	id, err := c.transact(ctx, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE accounts SET balance = balance - $1 WHERE id = $2", amount, from)
		if err == nil {
			_, err = tx.Exec(ctx, "UPDATE accounts SET balance = balance + $1 WHERE id = $2", amount, to)
		}
		return err
	})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("committed", id)
}
