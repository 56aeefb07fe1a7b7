package session

import (
	"context"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxChannels is how many channels a session may listen on.
const maxChannels = 10_000

func (s *session) listen(channel string) error {
	if len(s.tx.channels) == maxChannels {
		return sqlerr.New(sqlerr.CodeLimit, "a session may listen on at most %d channels", maxChannels)
	}
	if !slices.Contains(s.tx.channels, channel) {
		s.tx.channels = append(slices.Clip(s.tx.channels), channel)
	}
	return nil
}

// unlisten takes the empty name for all channels.
func (s *session) unlisten(channel string) {
	s.tx.channels = slices.DeleteFunc(slices.Clone(s.tx.channels), func(name string) bool { return name == channel || channel == "" })
}

func (s *session) notify(n *plan.Notify) error {
	_, err := s.collect("SELECT pg_catalog.pg_notify($1, $2)", nil, pgwire.TextBind(n.Channel, n.Payload))
	return err
}

// subscribe comes before a commit, so that the session hears the transaction's own notifications.
func (s *session) subscribe() error {
	if slices.Equal(s.tx.channels, s.channels) || len(s.tx.channels) == 0 {
		return nil
	}
	if s.listener == nil {
		s.listener = s.server.hub.NewListener(func() {
			s.monitor.mu.Lock()
			defer s.monitor.mu.Unlock()
			s.pokeLocked()
		})
	}
	ctx, cancel := context.WithTimeoutCause(s.env.Context, s.env.Patience, sqlerr.Restart("a shard is unavailable"))
	defer cancel()
	return s.listener.Listen(ctx, s.tx.channels)
}

// mayNotify reports whether a statement that may write may also send a notification.
func mayNotify(p *plan.Plan) bool {
	q, ok := p.Statement.(*plan.Query)
	return !ok || q.Notifies || q.Calls
}

// keepChannels follows a commit. As in PostgreSQL, the session has its own notifications before its next statement.
func (s *session) keepChannels() {
	if s.channels = s.tx.channels; len(s.channels) > 0 && s.tx.notifies {
		ctx, cancel := context.WithTimeout(s.env.Context, s.env.Patience)
		defer cancel()
		s.listener.CatchUp(ctx)
	}
}

// deliver gives the boundary the notifications that wait. No transaction may be open, and no reply held.
func (s *session) deliver() error {
	if s.listener == nil {
		return nil
	}
	mark := s.listener.Keep(s.channels)
	for first := true; ; first = false {
		messages, failure := s.listener.Take(mark)
		switch {
		case failure != nil:
			return fatal{failure}
		case len(messages) == 0:
			return nil
		}
		// All but a few leave at once, or each listener would buffer its own copy.
		err := s.send(messages, s.out.Reply)
		if err == nil && !first {
			err = s.out.Flush()
		}
		if err != nil {
			return err
		}
	}
}
