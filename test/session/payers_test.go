package session

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A driver takes one of these commands, on a connection that it makes if it has none:
//
//	single KEY SECONDS   inserts KEY into payments, within that deadline
//	block KEY SECONDS    inserts KEY and its negative in a block
//	ask ID               looks an id up
//
// Unless it is told that it is "greeted" with an id, it sends a query on each new connection to learn its first.
// It returns the id that it had noted, or "-", and "ok", the outcome, an SQLSTATE, "lost" or "deadline". After those three it closes the connection.
type driver func(command string) (noted, answer string)

// startDriver runs a program that takes the commands as lines.
func startDriver(t *testing.T, needs string, args ...string) driver {
	need(t, needs)
	cmd := command(t, args...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	testcluster.Check(t, err)
	out, err := cmd.StdoutPipe()
	testcluster.Check(t, err)
	testcluster.Check(t, cmd.Start())
	t.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	lines := bufio.NewScanner(out)
	return func(command string) (noted, answer string) {
		if _, err := fmt.Fprintln(in, command); err != nil || !lines.Scan() {
			return "-", "the program has ended"
		}
		noted, answer, _ = strings.Cut(lines.Text(), " ")
		return noted, answer
	}
}

func pgxDriver(t *testing.T, dsn, greeting string) driver {
	var conn *pgx.Conn
	return func(command string) (noted, answer string) {
		var err error
		if conn == nil {
			if conn, err = pgx.Connect(t.Context(), dsn); err != nil {
				return "-", "lost"
			}
			if greeting != "greeted" && conn.Ping(t.Context()) != nil {
				_, conn = conn.Close(t.Context()), nil
				return "-", "lost"
			}
		}
		words, ctx := strings.Fields(command), t.Context()
		noted, answer = conn.PgConn().ParameterStatus("sluice.transaction_id"), "ok"
		if words[0] == "ask" {
			err = conn.QueryRow(ctx, "SELECT sluice.transaction_outcome($1)", words[1]).Scan(&answer)
		} else {
			seconds, _ := strconv.Atoi(words[2])
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, time.Duration(seconds)*time.Second)
			defer cancel()
			err = payWithPgx(ctx, conn, words[1], words[0] == "block")
		}
		if err == nil {
			return noted, answer
		}
		_, conn = conn.Close(ctx), nil
		if ctx.Err() != nil {
			return noted, "deadline"
		}
		return noted, cmp.Or(testcluster.SQLState(err), "lost")
	}
}

func payWithPgx(ctx context.Context, conn *pgx.Conn, key string, block bool) error {
	const insert = "INSERT INTO payments (k) VALUES ($1) RETURNING *"
	if !block {
		_, err := conn.Exec(ctx, insert, key)
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, first := tx.Exec(ctx, insert, key)
		_, second := tx.Exec(ctx, insert, "-"+key)
		return cmp.Or(first, second)
	})
}

// balancer passes one driver's bytes to a gateway, encrypted as they are.
type balancer struct {
	gateway *atomic.Pointer[string]
	// drops, if set, is asked before each piece of a reply. Once it says yes, that connection's replies are dropped.
	drops atomic.Pointer[func() bool]
}

// start returns the connection string that leads through the balancer.
func (b *balancer) start(t *testing.T, sslMode string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go b.serve(client)
		}
	}()
	u, err := url.Parse(*b.gateway.Load())
	testcluster.Check(t, err)
	u.Host, u.RawQuery = listener.Addr().String(), "sslmode="+sslMode
	return u.String()
}

func (b *balancer) serve(client net.Conn) {
	defer client.Close()
	u, _ := url.Parse(*b.gateway.Load())
	server, err := net.Dial("tcp", u.Host)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	buffer, dropping := make([]byte, 64<<10), false
	for n, err := server.Read(buffer); err == nil; n, err = server.Read(buffer) {
		if drops := b.drops.Load(); !dropping && drops != nil {
			dropping = (*drops)()
		}
		if !dropping {
			_, _ = client.Write(buffer[:n])
		}
	}
}
