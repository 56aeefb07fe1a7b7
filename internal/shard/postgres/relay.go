package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/wal"
)

// A standby's receiver reaches its primary through its own node, so that the floor rises before each acknowledgement
// leaves. The node logs in for it, since a login is bound to its TLS connection. See journal/relay.md.

const (
	// The receiver finds the node beside PostgreSQL's own socket, under a port that no server has.
	relaySocket   = runDir + "/.s.PGSQL.1"
	relayConninfo = "host=" + inherited + runDir + " port=1 user=postgres"
)

// startRelay answers the receiver until endRelay, and returns the settings that send it there.
func (s *Server) startRelay(upstream Upstream, history wal.History) (map[string]string, error) {
	s.endRelay()
	if err := s.root.RemoveAll(relaySocket); err != nil {
		return nil, err
	}
	var listener *net.UnixListener
	err := s.data().WithDescriptor(func(fd int) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", fd, relaySocket)})
		return err
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // the disk may hang
	gate := s.floor.Open(history)
	ctx, cancel := context.WithCancel(context.Background())
	s.relayEnd.Store(new(func() {
		gate.Close()
		cancel()
		_ = listener.Close()
	}))
	go s.acceptReceivers(ctx, listener, upstream, gate)
	settings := s.streaming(upstream, "")
	settings["primary_conninfo"] = relayConninfo
	return settings, s.give(relaySocket)
}

// endRelay returns once nothing more can be acknowledged, on this connection or a later one.
func (s *Server) endRelay() {
	if end := s.relayEnd.Swap(nil); end != nil {
		(*end)()
	}
}

func (s *Server) acceptReceivers(ctx context.Context, listener net.Listener, upstream Upstream, gate *floor.Gate) {
	hangUp := func() {}
	defer func() { hangUp() }()
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			alarm.Sleep(ctx, 100*time.Millisecond) // for a file descriptor to come free
			continue
		}
		hangUp() // PostgreSQL has one receiver at a time
		ctx, cancel := context.WithCancel(ctx)
		hangUp = cancel
		go func() {
			slog.Debug("a receiver's connection ended", "error", s.relayReceiver(ctx, conn, upstream, gate))
		}()
	}
}

func (s *Server) relayReceiver(ctx context.Context, conn net.Conn, upstream Upstream, gate *floor.Gate) error {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * loginTime))
	greeting := pgproto3.NewBackend(conn, conn)
	if _, err := greeting.ReceiveStartupMessage(); err != nil {
		return err
	}
	primary, err := s.logInUpstream(ctx, upstream)
	if err != nil {
		return refuse(conn, "08001", err)
	}
	defer primary.Conn.Close()
	greeting.Send(&pgproto3.AuthenticationOk{})
	for name, value := range primary.ParameterStatuses {
		greeting.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	greeting.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	if err := greeting.Flush(); err != nil {
		return err
	}
	receiver, err := socket.TakeLocal(conn)
	if err != nil {
		return err
	}
	defer cores.Expedite(receiver.Peer())()
	defer context.AfterFunc(ctx, func() { _ = receiver.Close() })()
	return replicate.Relay(gate, receiver, primary.Conn)
}

// logInUpstream opens the only kind of connection whose acknowledgements count.
func (s *Server) logInUpstream(ctx context.Context, upstream Upstream) (*pgconn.HijackedConn, error) {
	config, err := pgconn.ParseConfig(endpoint(upstream.Addr))
	if err != nil {
		return nil, err
	}
	config.Password, config.DialFunc = s.password(), dialUpstream
	config.RuntimeParams = map[string]string{"replication": "true", "application_name": standbyName(upstream.Slot.Term)}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	// After a slow write pgconn reads in the background, and would take the first answer that is meant for the receiver.
	if err := conn.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn.Hijack()
}

// dialUpstream gives up on a silent primary soon. A stream costs little to begin again, and after a cut TCP would wait long before it tried the old one.
func dialUpstream(ctx context.Context, network, addr string) (net.Conn, error) {
	const silence = 3 * time.Second
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
		Control: func(_, _ string, raw syscall.RawConn) (err error) {
			closed := raw.Control(func(fd uintptr) {
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
			})
			return cmp.Or(closed, err)
		},
	}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return socket.Wrap(conn), nil
}
