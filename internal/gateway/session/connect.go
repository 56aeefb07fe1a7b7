package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	database     = "sluice"
	loginTimeout = time.Minute
)

// connect takes a new connection through login, and starts its session. That gets only the boundary's Client.
func (srv *Server) connect(conn net.Conn) {
	s := &session{server: srv, local: conn.LocalAddr(), key: login.Key{Secret: uint32(random())}}
	_ = conn.SetDeadline(time.Now().Add(loginTimeout))
	err := s.guard(func() (err error) {
		if s.client, err = srv.config.Gate.ClientAddr(conn); err != nil {
			return err
		}
		var startup login.Startup
		if conn, startup, err = srv.config.Gate.Greet(conn); err != nil {
			return err
		}
		return s.login(conn, startup)
	})
	if e, refused := errors.AsType[*sqlerr.Error](err); refused {
		loginFailures.Inc()
		slog.Debug("login refused", "client", s.client, "role", s.user, "error", e.Message)
		err = fatal{e}
	}
	switch {
	case err == nil:
		s.retire(s.guard(s.serve))
	case s.conn != nil:
		s.shutDown(err)
	default: // there is no transaction and no boundary
		_ = conn.SetWriteDeadline(time.Now().Add(lastWords))
		_, _ = conn.Write(farewell(err))
		_ = conn.Close()
		srv.connections.Add(-1)
	}
}

// retire is the end of a session's goroutine, and of the session unless it is resting.
func (s *session) retire(cause error) {
	if errors.Is(cause, errRest) {
		go s.rest()
		return
	}
	s.shutDown(cause)
}

// guard runs a part of the session's life. A panic ends only this session.
func (s *session) guard(part func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			panics.Inc()
			slog.Error("session panicked", "transaction", notable.Format(s.id), "panic", p, "stack", string(debug.Stack()))
			// No error is sent: a commit may be under way, and a lost connection is what tells the client to ask.
			err = fatal{}
		}
	}()
	return part()
}

func (s *session) login(conn net.Conn, startup login.Startup) error {
	srv := s.server
	if key := startup.Cancel; key != nil {
		srv.cancel(*key)
		return fatal{}
	}
	s.user = startup.User
	confirmed := make(chan error, 1)
	var roles *catalog.Catalog
	var current bool
	go func() {
		var err error
		roles, current, err = srv.latestRoles()
		confirmed <- err
	}()
	var role *catalog.Role
	var unsure error
	accepted, err := srv.config.Gate.Authenticate(conn, startup, func() string {
		if unsure = <-confirmed; unsure != nil {
			return ""
		}
		role = roles.Role(s.user)
		return verifierAt(role, time.Now())
	})
	if err != nil {
		return cmp.Or(unsure, err)
	}
	if s.userOID = role.OID; !current {
		s.unconfirmed = role.Verifier
	}
	s.equip(conn)
	s.work.held = append(s.work.held, accepted...)
	if err := s.welcome(startup, role); err != nil {
		_ = s.flush() // drivers expect to hear first that the password was right
		return err
	}
	return s.greet()
}

// equip gives the session what it needs to handle messages, and starts its first batch.
func (s *session) equip(conn net.Conn) {
	config := &s.server.config
	s.out, s.replay.input = config.Budget.NewOutput(conn), config.Budget.NewInput(config.Limits.KeptInput)
	s.conn = s.out.Client()
	if secure, ok := conn.(*tls.Conn); ok {
		state := secure.ConnectionState()
		s.tlsVersion, s.tlsCipher = state.Version, state.CipherSuite
	}
	s.txn = config.Txns.NewTxn(s.out, s.replay.input)
	s.env = execute.NewEnv(s.txn, s.user, host{s})
	s.env.Context, s.monitor.cancel = context.WithCancelCause(context.Background())
	s.settings = settings.NewState(settings.Defaults)
	s.reader.Init(s.conn, &s.server.reading)
	s.monitor.connected = time.Now()
	s.startBatch()
	_ = conn.SetDeadline(time.Time{})
}

// welcome decides whether an authenticated client gets a session, and with which settings.
func (s *session) welcome(startup login.Startup, role *catalog.Role) error {
	switch {
	case !role.CanLogin:
		return sqlerr.New("28000", `role "%s" is not permitted to log in`, s.user)
	case startup.Database != database:
		return sqlerr.New("3D000", `database "%s" does not exist`, startup.Database)
	case role.NoConnect:
		e := sqlerr.New("42501", `permission denied for database "%s"`, database)
		e.Detail = "User does not have CONNECT privilege."
		return e
	case s.server.draining.Load():
		return sqlerr.New("57P03", "the gateway is shutting down")
	case !s.server.register(s):
		return sqlerr.New(sqlerr.CodeOverloaded, "sorry, too many clients already: this gateway allows %d", s.server.config.Limits.Sessions)
	}
	if startup.Replication {
		if err := mayReplicate(role, "start WAL sender"); err != nil {
			return err
		}
		s.replication = &replication{s.server.feed.NewConsumer(s.key.PID), time.Now(), func() {}}
	}
	if err := s.applyDefaults(startup, role); err != nil {
		return err
	}
	others, err := s.chooseGreeting(startup)
	if err != nil {
		return err
	}
	for _, setting := range others {
		if err := s.change(strings.ToLower(setting.Name), &setting.Value, false); err != nil {
			return sqlerr.From(err)
		}
	}
	s.settings = settings.NewState(s.server.checker.Share(s.settings.Current))
	return nil
}

// applyDefaults gives a new session the cluster's default settings, and over them its database's and role's.
func (s *session) applyDefaults(startup login.Startup, role *catalog.Role) error {
	defaults, err := shardwire.DecodeDefaults(s.server.defaults[shardwire.DefaultsSetting])
	if err != nil {
		return sqlerr.From(err)
	}
	maps.Copy(defaults, role.Settings)
	for _, name := range slices.Sorted(maps.Keys(defaults)) {
		// A default that is no longer valid must not lock the role out, unless it asks for a guarantee that it would not get.
		if err := s.change(name, new(defaults[name]), false); err != nil {
			e := sqlerr.From(err)
			if e.Code == sqlerr.CodeRestart || e.Code == sqlerr.CodeOverloaded || name == "default_transaction_isolation" && !overrides(startup, name) {
				return e
			}
			s.work.held = appendReport(s.work.held, 'N', "WARNING", e)
		}
	}
	return nil
}

func overrides(startup login.Startup, name string) bool {
	return slices.ContainsFunc(startup.Settings, func(s login.Setting) bool { return strings.EqualFold(s.Name, name) })
}

// shutDown frees all that the session holds, and tells the client why if cause has a reason.
func (s *session) shutDown(cause error) {
	defer func() {
		if p := recover(); p != nil {
			slog.Error("session panicked while closing", "transaction", notable.Format(s.id), "panic", p, "stack", string(debug.Stack()))
		}
		s.conn.Close()
		s.server.unregister(s)
		s.server.connections.Add(-1)
	}()
	m := &s.monitor
	m.mu.Lock()
	m.closed = true
	if m.alarm != nil {
		m.alarm.Stop()
	}
	m.mu.Unlock()
	s.listener.Keep(nil)
	s.replication.close()
	s.conn.LimitWrites(lastWords)
	defer s.out.Close()
	s.txn.Resume()
	s.txn.Interrupt(errCanceled) // so that closing a portal waits for nothing
	for _, p := range s.portals {
		_ = p.rows.close()
	}
	s.txn.Close()
	s.returnLocks(0)
	s.locks.UnlockAll(s.env.Context, false)
	s.portals = nil
	s.freeStores()
	s.replay.input.Reset()
	s.reader.Release()
	s.reader.Settle()
	s.server.holds.Release(&s.share)
	m.cancel(nil)
	if last := farewell(cause); last != nil && s.out.Result(last) == nil {
		_ = s.out.Flush()
	}
}

// farewell returns the last message for a client whose session ends with cause, if there is one.
func farewell(cause error) []byte {
	if f, _ := errors.AsType[fatal](cause); f.reason != nil {
		return appendReport(nil, 'E', "FATAL", f.reason)
	}
	return nil
}
