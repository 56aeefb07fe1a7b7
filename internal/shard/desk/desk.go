// Package desk answers a node's own backends in mid-statement, in as much of PostgreSQL's protocol as dblink needs.
package desk

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/socket"
)

// Port tells the desks apart. The shards' SQL has the same numbers.
type Port int

// The desks.
const (
	Sequences Port = 1 + iota
	Callbacks
	Lookout
)

const (
	// MaxSilence is how long a backend may wait before it is let to look for a cancel.
	MaxSilence = 50 * time.Millisecond

	// Only PostgreSQL's user can enter socketDir, and copies leave out its contents.
	socketDir = "pg_stat_tmp"
	// maxQuestion is far above a number and a quoted name.
	maxQuestion = 4096
	acceptPause = 20 * time.Millisecond
)

// Clerk sends the answer to each query of one backend.
type Clerk func(query string, send func(pgproto3.BackendMessage))

// Open serves until ctx ends.
func Open(ctx context.Context, dataDir string, port Port, newClerk func() Clerk) error {
	// The directory's own path may be too long for a socket.
	dir, err := os.Open(filepath.Join(dataDir, socketDir))
	if err != nil {
		return err
	}
	defer dir.Close()
	path := fmt.Sprintf("/proc/self/fd/%d/.s.PGSQL.%d", dir.Fd(), port)
	_ = os.Remove(path) // Listen reports one that stays
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go accept(ctx, listener, newClerk)
	return os.Chmod(path, 0o666)
}

func accept(ctx context.Context, listener net.Listener, newClerk func() Clerk) {
	for ctx.Err() == nil {
		conn, err := acceptLocal(listener)
		if err != nil {
			time.Sleep(acceptPause) // as when the node is out of files
			continue
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_ = converse(pgproto3.NewBackend(conn, conn), newClerk()) // the backend reports a broken connection
		}()
	}
}

func acceptLocal(listener net.Listener) (*socket.Local, error) {
	conn, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return socket.TakeLocal(conn)
}

func converse(wire *pgproto3.Backend, answer Clerk) error {
	wire.SetMaxBodyLen(maxQuestion)
	if _, err := wire.ReceiveStartupMessage(); err != nil {
		return err
	}
	wire.Send(&pgproto3.AuthenticationOk{})
	wire.Send(&pgproto3.ParameterStatus{Name: "client_encoding", Value: "UTF8"})
	wire.Send(&pgproto3.BackendKeyData{SecretKey: make([]byte, 4)})
	for {
		wire.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if err := wire.Flush(); err != nil {
			return err
		}
		message, err := wire.Receive()
		query, ok := message.(*pgproto3.Query)
		if !ok {
			return errors.Join(err, errors.New("expected a query"))
		}
		answer(query.String, wire.Send)
	}
}
