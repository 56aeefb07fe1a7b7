package drive

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// fault is what an attempt's error tells the client to do.
type fault byte

const (
	unexpected fault = iota
	restart
	overloaded
	unsure // the commit may have happened
)

func classify(err error) fault {
	const deadlock = "40P01" // peers send it; Sluice sends a restart in its place
	switch code := client.Code(err); {
	case errors.Is(err, client.ErrLost), strings.HasPrefix(code, "08"):
		return unsure
	case code == sqlerr.CodeRestart, code == deadlock:
		return restart
	case code == sqlerr.CodeOverloaded:
		return overloaded
	}
	return unexpected
}

// ending is how a transaction ended, as the figures see it.
type ending byte

const (
	committed ending = iota
	declined
	refused
	abandoned
	unknown
)

func (e ending) outcome() Outcome {
	return [...]Outcome{committed: Committed, declined: Aborted, refused: Aborted, abandoned: Aborted, unknown: Unknown}[e]
}

// transact runs t as a careful client would, starting no attempt after giveUp or the end of the run.
func (r *run) transact(ctx context.Context, s *Session, t *Transaction, giveUp time.Time) ending {
	for {
		conn := s.Live()
		if conn == nil {
			connecting, cancel := context.WithDeadline(ctx, giveUp)
			conn, _ = s.Conn(connecting)
			cancel()
			if conn == nil {
				return abandoned
			}
		}
		s.id = append(s.id[:0], conn.TransactionID()...)
		before := conn.Trips
		err := t.Run(conn)
		if err == nil {
			r.kinds[t.Kind].Network.Add(r.network.share(conn.Trips - before))
			return committed
		}
		_ = conn.Rollback() // a failure loses the connection, which ends the transaction too
		if end, over := r.afterError(ctx, s, t, err); over {
			return end
		}
		if now := time.Now(); now.After(giveUp) || now.After(r.drained) || ctx.Err() != nil {
			return abandoned
		}
	}
}

// afterError says how t ended, unless it should be run again.
func (r *run) afterError(ctx context.Context, s *Session, t *Transaction, err error) (end ending, over bool) {
	if errors.Is(err, ErrDeclined) {
		return declined, true
	}
	fault := classify(err)
	if r.env.Layout.System == Citus && client.Code(err) == sqlerr.CodeCanceled {
		fault = restart // it ends a deadlock by cancelling a backend, and does not always say so
	}
	switch fault {
	case restart:
		r.second(time.Now()).restarts.Add(1)
		return 0, false
	case overloaded:
		return refused, true
	case unsure:
		if s.Live() == nil {
			r.env.Count("lost_connections", 1)
		}
		if !t.Writes {
			return 0, false
		}
		return r.lookup(ctx, s)
	}
	r.env.Wrong("%s: %v", r.work.Kinds[t.Kind].Name, err)
	return unknown, true
}

func (r *run) lookup(ctx context.Context, s *Session) (end ending, over bool) {
	if len(s.id) == 0 {
		r.env.Count("unknown_outcomes", 1)
		return unknown, true
	}
	// The closing checks need the answer, so this outlasts the transaction's own time.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	answer, err := s.Lookup(ctx, string(s.id))
	r.env.Count("lookups", 1)
	switch {
	case answer == client.Committed:
		return committed, true
	case answer == client.Aborted:
		return 0, false
	case ctx.Err() == nil:
		r.env.Wrong("the lookup of %s gave %q, %v", s.id, answer, err)
	}
	r.env.Count("unknown_outcomes", 1)
	return unknown, true
}
