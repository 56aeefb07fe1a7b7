package session

import (
	"bytes"
	"errors"
	"slices"
	"strings"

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

// A pipelining driver resends behind what it has sent meanwhile, which for postgres.js is at most 100 requests.
// So a refusal counts for refusalLife ids. Past maxRefusedBytes, refusals keep no values.
const refusalLife, maxRefusedBytes = 128, 4 * maxRequestBytes

var errMayBeResent = sqlerr.Restart("it may repeat the one before it, whose statement had to be prepared again")

// request is what a client has bound in a transaction outside a block, whether it ran, failed or was skipped.
type request struct {
	binds []binding
	size  int
	// cut says that the last Bind's values, and all that followed, are unknown.
	cut bool
	// parsed is the last statement that it has prepared.
	parsed *statement
}

type binding struct {
	statement *statement
	arguments []byte
}

// refused is a request with a statement that a change of schema has outdated, and the key of its transaction.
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
	st.inPassing = st.inPassing || st == r.parsed && st.named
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
		s.refusing = true
	}
}

// noteMisfit follows the failure of a prepared statement's new analysis, for which postgres.js resends too.
func (s *session) noteMisfit(st *statement, err error) {
	if st.named && st.epoch != s.replay.epoch && !s.tx.block && strings.HasPrefix(sqlerr.From(err).Code, "42") {
		s.refusing = true
	}
}

// checkResend precedes the commit at a Sync. A request that may or may not be a refused one must not commit,
// since either answer for the earlier id could be wrong.
func (s *session) checkResend() error {
	if len(s.refused) == 0 || !s.spent {
		return nil
	}
	best := different
	for _, r := range s.refused {
		ago := s.id.Seq - r.key.Seq
		if ago > refusalLife || ago > 1 && !s.request.followsRefusal(&r.request) {
			continue
		}
		if match := r.compare(s.env.Catalog, &s.request); match < best {
			best, s.resent = match, uint8(ago)
		}
	}
	if best == unsure {
		return errMayBeResent
	}
	if best == same && s.inTxn {
		s.txn.Resend(s.resent)
	}
	return nil
}

// followsRefusal reports whether r has a statement of the refused request, prepared again as a pipelining driver would.
// One that waits for each answer resends at once, or not at all.
func (r *request) followsRefusal(earlier *request) bool {
	if len(r.binds) == 0 || len(earlier.binds) == 0 {
		return false
	}
	st := r.binds[0].statement
	return st.inPassing && st != earlier.binds[0].statement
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

// forgetRefusal follows a transaction. A refusal counts only if it has used up an id, and only for one request.
func (s *session) forgetRefusal() {
	if s.spent && len(s.refused) > 0 {
		s.refused = slices.DeleteFunc(s.refused, func(r refused) bool {
			ago := s.id.Seq - r.key.Seq
			return ago >= refusalLife || ago == uint64(s.resent)
		})
	}
	if r := s.request; s.refusing && s.spent && (len(r.binds) > 0 || r.cut) {
		size := r.size
		for _, earlier := range s.refused {
			size += earlier.size
		}
		if size > maxRefusedBytes && len(r.binds) > 0 {
			r = request{binds: []binding{{statement: r.binds[0].statement}}, cut: true}
		}
		s.refused = append(s.refused, refused{s.id.Key, r})
	}
	s.request, s.refusing, s.resent = request{}, false, 0
}
