package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// The answers of sluice.transaction_outcome.
const (
	Committed = "committed"
	Aborted   = "aborted"
	Expired   = "expired"
)

const (
	connectTimeout = 10 * time.Second
	retryPause     = 50 * time.Millisecond
)

// Servers are interchangeable ways into one database.
type Servers []*pgconn.Config

// ParseServers reads connection strings.
func ParseServers(dsns []string) (Servers, error) {
	if len(dsns) == 0 {
		return nil, errors.New("no connection string was given")
	}
	servers := make(Servers, len(dsns))
	for i, dsn := range dsns {
		var err error
		if servers[i], err = pgconn.ParseConfig(dsn); err != nil {
			return nil, err
		}
		if servers[i].ConnectTimeout == 0 {
			servers[i].ConnectTimeout = connectTimeout
		}
	}
	return servers, nil
}

// Connect logs in to the server of number first, or else to any that answers.
func (s Servers) Connect(ctx context.Context, first int) (*Conn, error) {
	session := Session{Servers: s, At: first}
	err := session.connectAny(ctx)
	return session.conn, err
}

// Session is a client that moves to another server when it loses its connection.
type Session struct {
	Servers Servers
	// At is the server in use, modulo their number.
	At int
	// Literal and Timeout are given to each Conn.
	Literal bool
	Timeout time.Duration

	conn *Conn
}

// Conn returns a live connection. While no server answers, it keeps trying until ctx ends.
func (s *Session) Conn(ctx context.Context) (*Conn, error) {
	if s.conn != nil && !s.conn.lost {
		return s.conn, nil
	}
	if s.conn != nil && len(s.Servers) > 1 {
		// A dead server's sessions spread over all the others.
		s.At += 1 + rand.IntN(len(s.Servers)-1)
	}
	for {
		err := s.connectAny(ctx)
		if err == nil {
			return s.conn, nil
		}
		if strings.HasPrefix(Code(err), "28") || !alarm.Sleep(ctx, retryPause) { // class 28 is a wrong login
			return nil, err
		}
	}
}

// Live returns the connection, or nil if Conn would have to make one.
func (s *Session) Live() *Conn {
	if s.conn == nil || s.conn.lost {
		return nil
	}
	return s.conn
}

// connectAny tries the server in use, and then the others in a random order. In a fixed one, the server
// that follows a dead one would get that one's share too. See journal/bugs/goodput-falls-after-a-kill.md.
func (s *Session) connectAny(ctx context.Context) (err error) {
	order := rand.Perm(len(s.Servers))
	own := slices.Index(order, s.At%len(s.Servers))
	order[0], order[own] = order[own], order[0]
	for _, s.At = range order {
		if s.conn, err = Connect(ctx, s.Servers[s.At]); err == nil {
			s.conn.Literal, s.conn.Timeout = s.Literal, s.Timeout
			return nil
		}
	}
	s.At = order[0]
	return err
}

// Close logs out. The session can connect again, to the same server.
func (s *Session) Close() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

// Lookup asks for a transaction's outcome until it is known or ctx ends.
func (s *Session) Lookup(ctx context.Context, id string) (string, error) {
	for {
		conn, err := s.Conn(ctx)
		if err != nil {
			return "", err
		}
		result, err := conn.Query("SELECT sluice.transaction_outcome('" + strings.ReplaceAll(id, "'", "''") + "')")
		switch code := Code(err); {
		case err == nil && len(result.Rows) == 1:
			return string(result.Rows[0].Text(0)), nil
		case err == nil:
			return "", fmt.Errorf("the lookup of %s returned %d rows", id, len(result.Rows))
		case !conn.lost && code != sqlerr.CodeUnknown && code != sqlerr.CodeOverloaded && code != sqlerr.CodeRestart:
			return "", err
		case !alarm.Sleep(ctx, retryPause):
			return "", err
		}
	}
}
