package session

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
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
	return s.catch(s.tx.channels)
}

func (s *session) catch(channels []string) error {
	ctx, cancel := context.WithTimeoutCause(s.env.Context, s.env.Patience, sqlerr.Restart("a shard is unavailable"))
	defer cancel()
	return s.listener.Catch(ctx, channels)
}

// keepChannels follows a commit. As in PostgreSQL, the session has its own notifications before its next statement.
func (s *session) keepChannels() {
	if s.channels = s.tx.channels; len(s.channels) > 0 && s.tx.writes > 0 {
		_ = s.catch(nil) // or else they come later
	}
}

// deliver gives the boundary the notifications that wait. No transaction may be open, and no reply held.
func (s *session) deliver() error {
	if s.listener == nil {
		return nil
	}
	s.listener.Keep(s.channels)
	all, failure := s.listener.Take()
	if failure != nil {
		return fatal{failure}
	}
	var b []byte
	for _, n := range all {
		text := pgwire.AppendString(pgwire.AppendString(nil, n.Channel), n.Payload)
		if c := s.settings.Current.Charset; c != nil {
			text, _ = c.Encode(nil, text) // with question marks
		}
		b = pgwire.Append(b, 'A', append(binary.BigEndian.AppendUint32(nil, txid.Key{Session: n.Session}.PID()), text...))
	}
	return s.out.Reply(b)
}
