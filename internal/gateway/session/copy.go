package session

import (
	"errors"
	"io"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func isCopyInput(m pgwire.Message) bool {
	kind := m.Type()
	return kind == 'd' || kind == 'c' || kind == 'f' || kind == kindRefused && m.Body()[0] == 'd'
}

// CopyData returns the next piece of a COPY's input, or io.EOF. It is valid until the next call.
func (h host) CopyData() ([]byte, error) {
	s := h.session
	if !s.copying {
		// The client waits for CopyInResponse. That is no result, so the COPY can still be replayed.
		if err := s.out.Flush(); err != nil {
			return nil, err
		}
		s.noteHeard()
		s.copying, s.copied = true, true
		s.monitor.poked.Store(true) // an interruption may have come already
	}
	for {
		m, err := s.nextMessage()
		if err != nil {
			return nil, err
		}
		switch m.Type() {
		case 'd':
			if len(m.Body()) > 0 {
				return s.decodeCopyData(m.Body())
			}
		case 'H', 'S': // sent by a driver that did not know that this is a COPY
		case 'c':
			return nil, io.EOF
		case 'f':
			reason, _ := frontend.DecodeText(m.Body())
			return nil, sqlerr.New(sqlerr.CodeCanceled, "COPY from stdin failed: %s", reason)
		case kindRefused:
			return nil, sqlerr.Decode(m.Body()[1:])
		default:
			return nil, fatalf(sqlerr.CodeProtocol, "unexpected message type 0x%02X during COPY from stdin", m.Type())
		}
	}
}

// endCopy follows a run of statements, of which a COPY is the last, and returns its error. A client that has been asked
// for input counts on the COPY to swallow the Sync behind its Execute. So even one that has failed begins to read.
func (s *session) endCopy(cause error) error {
	if s.work.invited && !s.copying && s.handling == 'E' && !isFatal(cause) && !errors.Is(cause, boundary.ErrDiverged) {
		s.clearInterrupt()
		if _, err := (host{s}).CopyData(); isFatal(err) {
			cause = err
		}
	}
	s.copying, s.work.invited, s.work.notices = false, false, rows{}
	return cause
}

// KeepNotices implements execute.Host. Sending them at once could block on a client that reads only when it has written all.
func (h host) KeepNotices(messages []byte) error {
	if len(messages) == 0 {
		return nil
	}
	notices := &h.work.notices
	if notices.store == nil {
		notices.store = h.newStore()
	}
	return notices.store.Append(messages)
}

// Notify implements execute.Host.
func (h host) Notify(messages []byte) error {
	if len(messages) == 0 {
		return nil
	}
	return h.send(messages, h.out.Result)
}

// Stage implements execute.Host.
func (h host) Stage() *boundary.Queue { return new(h.server.config.Budget.NewQueue()) }

// Charge implements execute.Host.
func (h host) Charge(bytes int64) *sqlerr.Error { return h.server.reading.Charge(bytes) }

// KeptNotices implements execute.Host.
func (h host) KeptNotices() ([]byte, error) {
	notices := &h.work.notices
	if notices.store == nil || notices.offset == notices.store.Len() {
		return nil, nil
	}
	notices.pending = nil
	err := notices.fill()
	return notices.pending, err
}
