// Command go moves money between two accounts exactly once, whatever fails.
//
//	go run ./examples/go DSN FROM TO AMOUNT
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const maxTries = 30

type client struct {
	dsn  string
	conn *pgx.Conn
}

// connect returns a live connection. With several hosts in the DSN, any gateway will do.
func (c *client) connect(ctx context.Context) (conn *pgx.Conn, err error) {
	if c.conn == nil || c.conn.IsClosed() {
		c.conn, err = pgx.Connect(ctx, c.dsn)
	}
	return c.conn, err
}

// transact runs work until it has committed once, and returns the transaction's id.
func (c *client) transact(ctx context.Context, work func(pgx.Tx) error) (id string, err error) {
	for try := range maxTries {
		pause(try)
		var conn *pgx.Conn
		if conn, err = c.connect(ctx); err != nil {
			continue
		}
		// The id is known before anything is sent, so no failure can hide it.
		id = conn.PgConn().ParameterStatus("sluice.transaction_id")
		err = pgx.BeginFunc(ctx, conn, work)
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
	return id, err
}

// committed asks what became of a transaction. Once the answer is no, it can never commit.
func (c *client) committed(ctx context.Context, id string) (bool, error) {
	for try := range maxTries {
		pause(try)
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
	return false, fmt.Errorf("the outcome of transaction %s is unknown", id)
}

func pause(try int) { time.Sleep(rand.N(time.Duration(try*try)*5*time.Millisecond + 1)) }

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("arguments: DSN FROM TO AMOUNT")
	}
	ctx, c := context.Background(), &client{dsn: os.Args[1]}
	from, to, amount := os.Args[2], os.Args[3], os.Args[4]
	id, err := c.transact(ctx, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE accounts SET balance = balance - $1 WHERE id = $2", amount, from)
		if err == nil {
			_, err = tx.Exec(ctx, "UPDATE accounts SET balance = balance + $1 WHERE id = $2", amount, to)
		}
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("committed", id)
}
