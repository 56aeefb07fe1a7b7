package session

import (
	"bytes"
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// Outside a block, a driver that is told to prepare a statement again may do so and resend it, unknown to its
// application, which has noted the id of the first try. Another driver reports the error, and its application
// notes the next id. Both send the same messages. So a resent statement commits under both ids.

// refused is a statement whose result type has changed, as it was bound in the transaction with this key.
type refused struct {
	key       txid.Key
	statement *statement
	arguments []byte
}

// noteRefusal follows a statement's error.
func (s *session) noteRefusal(st *statement, arguments []byte, err error) {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Routine == routineRevalidate && !s.tx.block {
		s.refused = &refused{s.id.Key, st, bytes.Clone(arguments)}
	}
}

// resends reports whether p repeats a statement that the transaction before this one had refused.
func (s *session) resends(p *portal) bool {
	r := s.refused
	if r == nil || r.key.Seq+1 != s.id.Seq || s.tx.block || p.statement.text != r.statement.text {
		return false
	}
	was, wasFormats := valuesOf(r.arguments)
	now, formats := valuesOf(p.given)
	for i := range min(len(was), len(now)) {
		// The driver spells a value anew if it has learned another type for it.
		spelledAlike := wasFormats.At(i) == formats.At(i) && r.statement.params[i] == p.statement.params[i]
		if spelledAlike && !bytes.Equal(was[i], now[i]) {
			return false
		}
	}
	return true
}

func valuesOf(arguments []byte) (values [][]byte, formats pgwire.Formats) {
	args, _ := frontend.DecodeArguments(arguments) // checked when it was bound
	if args.Count > 0 {
		values, _, _ = pgwire.CutValues(nil, arguments[2+len(args.ParamFormats):])
	}
	return values, args.ParamFormats
}

// forgetRefusal follows a transaction. A refusal counts only if it has used up an id, and only for the next.
func (s *session) forgetRefusal() {
	if s.resent = false; s.refused != nil && s.spent != (s.refused.key == s.id.Key) {
		s.refused = nil
	}
}
