package session

import (
	"bytes"
	"errors"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// Outside a block, a driver that is told to prepare a statement again may do so and resend its request, unknown to its
// application, which has noted the id of the first try. Another driver reports the error, and its application
// notes the next id. Both send the same messages. So a resent request commits under both ids.

// maxRequestBytes bounds what is kept of a request, with bindBytes for each of its Binds.
const maxRequestBytes, bindBytes = 64 << 10, 32

var errMayBeResent = sqlerr.Restart("it may repeat the one before it, whose statement had to be prepared again")

// request is what a client has bound in a transaction outside a block, whether it ran, failed or was skipped.
type request struct {
	binds []binding
	size  int
	// cut says that the last Bind's values, and all that followed, are unknown.
	cut bool
}

type binding struct {
	statement *statement
	arguments []byte
}

// refused is a request with a statement whose result type has changed, and the key of its transaction.
type refused struct {
	key txid.Key
	request
}

// noteBind precedes the handling of a Bind.
func (s *session) noteBind(body []byte) {
	r := &s.request
	if s.tx.block || r.cut {
		return
	}
	_, name, arguments, err := frontend.DecodeBind(body)
	st := s.statements.get(string(name))
	if r.cut = err != nil || st == nil; r.cut {
		return
	}
	if r.size += bindBytes + len(arguments); r.size > maxRequestBytes {
		r.cut, arguments = true, nil
	}
	r.binds = append(r.binds, binding{st, bytes.Clone(arguments)})
}

// keepArguments returns those of the Bind being handled in memory of their own, which noteBind may have made already.
func (s *session) keepArguments(arguments []byte) []byte {
	if binds := s.request.binds; len(binds) > 0 && bytes.Equal(binds[len(binds)-1].arguments, arguments) {
		return binds[len(binds)-1].arguments
	}
	return s.reader.Keep(arguments)
}

// noteRefusal follows a statement's error.
func (s *session) noteRefusal(err error) {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Routine == routineRevalidate && !s.tx.block {
		s.refused = &refused{key: s.id.Key}
	}
}

// checkResend precedes the commit at a Sync. A request that may or may not be the refused one must not commit,
// since either answer for the earlier id could be wrong.
func (s *session) checkResend() error {
	r := s.refused
	if r == nil || r.key.Seq+1 != s.id.Seq {
		return nil
	}
	match := r.compare(s.env.Catalog, &s.request)
	if match == unsure && s.spent {
		return errMayBeResent
	}
	if s.resent = match == same; s.resent && s.spent && s.inTxn {
		s.txn.Resend()
	}
	return nil
}

func (r *request) compare(cat *catalog.Catalog, other *request) (match likeness) {
	switch {
	case len(r.binds) < len(other.binds) && !r.cut, len(r.binds) > len(other.binds) && !other.cut:
		return different
	case r.cut || other.cut:
		match = unsure
	}
	for i := range min(len(r.binds), len(other.binds)) {
		a, b := r.binds[i], other.binds[i]
		if a.statement.text != b.statement.text {
			return different
		}
		was, now := a.values(cat), b.values(cat)
		for i := range min(len(was), len(now)) {
			match = max(match, was[i].compare(now[i]))
		}
	}
	return match
}

// values returns none if they are unknown, or do not fit the statement.
func (b binding) values(cat *catalog.Catalog) (all []parameter) {
	args, _ := frontend.DecodeArguments(b.arguments)
	if args.Count == 0 || args.Count != len(b.statement.params) {
		return nil
	}
	values, _, _ := pgwire.CutValues(nil, b.arguments[2+len(args.ParamFormats):])
	for i, value := range values {
		all = append(all, parameter{cat.BaseType(b.statement.params[i]), args.ParamFormats.At(i), value})
	}
	return all
}

// forgetRefusal follows a transaction. A refusal counts only if it has used up an id, and only for the next.
func (s *session) forgetRefusal() {
	switch r := s.refused; {
	case r == nil:
	case s.spent != (r.key == s.id.Key):
		s.refused = nil
	case s.spent:
		r.request = s.request
	}
	s.request, s.resent = request{}, false
}
