package session

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"net"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// listSessions is this gateway's part of pg_stat_activity.
func (srv *Server) listSessions() []overview.Session {
	list := []overview.Session{}
	for _, s := range srv.all() {
		s.monitor.mu.Lock()
		a := s.monitor.activity
		s.monitor.mu.Unlock()
		row := overview.Session{
			PID: s.key.PID, Role: s.userOID, Application: a.application, Connected: a.connected, Began: a.began, Asked: a.asked,
			Changed: a.since, State: a.state(), Query: shorten(a.query), Encryption: encryptionOf(s.tlsVersion, s.tlsCipher),
		}
		if a.active && a.began.IsZero() {
			row.Began = a.asked
		}
		if tcp, ok := s.client.(*net.TCPAddr); ok {
			row.Address, row.Port = tcp.IP.String(), tcp.Port
		}
		if key, shared, since := a.locks.Awaited(); key != nil {
			row.Awaits = overview.AdvisoryWait(key, shared, since)
		}
		list = append(list, row)
	}
	return list
}

func encryptionOf(version, cipher uint16) overview.Encryption {
	if version == 0 {
		return overview.Encryption{}
	}
	e := overview.Encryption{On: true, Version: strings.Replace(tls.VersionName(version), " ", "v", 1), Cipher: tls.CipherSuiteName(cipher), Bits: 256}
	if strings.Contains(e.Cipher, "_128_") {
		e.Bits = 128
	}
	return e
}

// deliver answers a Signal.
func (srv *Server) deliver(signal overview.Signal) (receipt overview.Receipt) {
	if sender := srv.session(signal.Sender.PID); sender != nil {
		receipt.Cleared = sender.monitor.clearToSignal(signal.Sender.Attempt)
	}
	s := srv.session(signal.PID)
	switch {
	case s == nil:
		return receipt
	case signal.Secret != nil:
		if subtle.ConstantTimeEq(int32(s.key.Secret), int32(*signal.Secret)) == 1 {
			s.interrupt(errCanceled)
		}
	case s.userOID != signal.Role:
	case signal.Terminate:
		s.interrupt(errTerminated)
	default:
		s.interrupt(errCanceled)
	}
	receipt.Role = s.userOID
	return receipt
}

// maxForwarded bounds the cancel requests that are on their way to other gateways, since they need no login.
const maxForwarded = 4

// cancel serves a cancel request. A load balancer may have given it to another gateway than the session's.
func (srv *Server) cancel(key login.Key) {
	signal := overview.Signal{PID: key.PID, Secret: &key.Secret}
	if key.PID-srv.config.FirstPID < srv.config.PIDs {
		srv.deliver(signal)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyLimit)
	defer cancel()
	if srv.forwarding.Acquire(ctx, 1) == nil {
		defer srv.forwarding.Release(1)
		_, _ = srv.config.Shards.AskGateways(ctx, signal.Question()) // such a request gets no answer
	}
}

// No rollback takes a signal back, and a second attempt might choose another session. So code on
// shard 0 first asks the sender's gateway, which then rules out a replay, or has already begun one.

// clearToSignal reports whether that attempt is the current one.
func (m *monitor) clearToSignal(attempt uint32) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if attempt == m.attempt {
		m.signalled.Store(true)
		m.justSignalled.Store(true)
	}
	return attempt == m.attempt
}

// settleSignals comes before the session decides on a replay. If it may make one, what is left of this attempt sends no signal.
func (s *session) settleSignals() {
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.signalled.Load() {
		s.replay.input.Bar()
	} else if !s.out.Exposed() {
		m.attempt++
	}
}

// signal interrupts a session, and reports whether there is one with that pid.
// The usual case needs no shard, since those may be what is stuck.
func (s *session) signal(pid string, terminate bool) (bool, error) {
	n, err := strconv.ParseInt(strings.TrimSpace(pid), 10, 32)
	if err != nil {
		return false, sqlerr.New("22P02", `invalid input syntax for type integer: "%s"`, pid)
	}
	if other := s.server.session(uint32(n)); other != nil && s.observer().oversees(other) {
		s.monitor.signalled.Store(true)
		s.server.deliver(overview.Signal{PID: uint32(n), Terminate: terminate, Role: other.userOID})
		return true, nil
	}
	sql := "SELECT pg_catalog.pg_cancel_backend($1) WHERE true" // a bare call would come back here
	if terminate {
		sql = "SELECT pg_catalog.pg_terminate_backend($1) WHERE true"
	}
	messages, err := s.collect(sql, []uint32{pgtype.Int4OID}, pgwire.TextBind(pid))
	if err != nil {
		return false, err
	}
	rows, err := pgwire.Rows(messages)
	return err == nil && string(rows[0][0]) == "t", err
}
