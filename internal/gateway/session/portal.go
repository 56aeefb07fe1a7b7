package session

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// portal is a statement with its arguments and, once paused, the rest of its rows. A cursor is one too.
type portal struct {
	name      string
	statement *statement
	// text is what current_query() gives while it runs.
	text string
	// bind is the arguments of a Bind message. formats are the result formats among them.
	bind    []byte
	formats pgwire.Formats
	serial  int
	started bool
	// failed says that an error has cost it rows, or may have.
	failed bool
	rows   rows
	// whole says that it came from an EXECUTE, which runs its statement to the end whatever the row limit.
	whole bool
	// hold is WITH HOLD, and held says that the portal has outlived its transaction.
	hold, held bool
	// scrolls is SCROLL.
	scrolls bool
	// heldOutdated is the refusal of rows that were outdated when its transaction ended.
	heldOutdated error
	// overwritten, unless zero, is the number of the transaction's first write that has outdated its rows.
	overwritten int
	// overtaken is the same for a write between its Bind and its start.
	overtaken int
	// writes and settings are the transaction's when the portal was started.
	writes   int
	settings *settings.Values
	// shard is where its statement went last.
	shard int
	// carried are the formats in which the shards give its rows.
	carried pgwire.Formats
	// boundUnder are the settings at its Bind message.
	boundUnder *settings.Values
}

func (w *workspace) newPortal(name string, st *statement) *portal {
	n := len(w.spare)
	if n == 0 {
		return &portal{name: name, statement: st, text: st.text}
	}
	p := w.spare[n-1]
	w.spare = w.spare[:n-1]
	p.name, p.statement, p.text = name, st, st.text
	return p
}

// retire says that nothing will refer to p after this batch. It must be said only once.
func (w *workspace) retire(p *portal) {
	const maxSpare = 32
	if len(w.spare)+len(w.retired) < maxSpare {
		w.retired = append(w.retired, p)
	}
}

// fail keeps a portal from going on behind the rows that it has lost. As in PostgreSQL, it can then only be closed.
func (p *portal) fail() {
	if p.failed = true; !p.busy() {
		p.rows = rows{}
	}
}

func (p *portal) errCannotRun() error {
	return sqlerr.New("55000", `portal "%s" cannot be run`, p.name)
}

// read has take read from a started portal. Only a refusal that has left it in its place spares it.
func (s *session) read(p *portal, take func() error) error {
	if q := p.lazyQuery(); p.busy() && q != nil && q.Modifies { // it writes as it is read
		if err := s.beforeWrite(p); err != nil {
			return err
		}
	}
	if p.busy() {
		if err := s.pinLocks(p.statement.plan); err != nil {
			return err
		}
	}
	taken, drained := p.rows.taken, p.rows.drained
	err := s.watchPortal(p, take)
	if err != nil && (p.rows.taken != taken || p.rows.drained != drained || sqlerr.From(err).Code != sqlerr.CodeUnsupported) {
		p.fail()
	}
	return err
}

func (p *portal) layout() layout { return layout{p.statement, p.formats} }

func (p *portal) busy() bool { return p.rows.run != nil }

func (p *portal) work(describe bool) execute.Statement {
	return execute.Statement{Plan: p.statement.plan, ParamTypes: p.statement.types, Bind: p.bind, RowDescription: describe, Unprepared: !p.statement.named}
}

func (s *session) portal(name []byte) *portal {
	for _, p := range s.portals {
		if p.name == string(name) {
			return p
		}
	}
	return nil
}

// shedArguments frees large ones once the unnamed portal has run. That lasts as long as its transaction, and nothing can start it again.
func (s *session) shedArguments() {
	const large = 4 << 10
	if p := s.portal(nil); p != nil && len(p.bind) >= large && p.started && !p.busy() {
		p.formats, p.carried = slices.Clone(p.formats), slices.Clone(p.carried)
		p.bind = textBind(nil, p.formats)
	}
}

func (s *session) findPortal(noun string, name []byte) (*portal, error) {
	if p := s.portal(name); p != nil {
		return p, nil
	}
	return nil, sqlerr.New("34000", `%s "%s" does not exist`, noun, string(name))
}

func (s *session) addPortal(p *portal) error {
	old := s.portal([]byte(p.name))
	if old != nil && p.name != "" {
		return sqlerr.New("42P03", `cursor "%s" already exists`, p.name)
	}
	if err := s.closePortal(old); err != nil {
		return err
	}
	size, limits := len(p.name)+len(p.bind), &s.server.config.Limits
	for _, other := range s.portals {
		size += len(other.name) + len(other.bind)
	}
	if len(s.portals) >= limits.Portals || int64(size) > 2*limits.MessageBytes {
		return sqlerr.New(sqlerr.CodeLimit, "a session may have at most %d open portals and cursors, with %d bytes of parameters", limits.Portals, 2*limits.MessageBytes)
	}
	p.serial = s.tx.serial
	s.tx.serial++
	s.portals = append(s.portals, p)
	return nil
}

// closePortal closes p, which may be nil.
func (s *session) closePortal(p *portal) error {
	if p == nil {
		return nil
	}
	// Rows cannot be brought back if a queued step fails, and a step with a limit has yet to leave its rows.
	if p.rows.isOpen() || s.work.closed {
		if err := s.runQueue(); err != nil {
			return err
		}
	}
	if i := slices.Index(s.portals, p); i >= 0 {
		s.portals = slices.Delete(s.portals, i, i+1)
		s.work.retire(p)
	}
	return p.rows.close()
}

// dropPortals closes the transaction's portals from the given serial on, when their errors no longer matter.
func (s *session) dropPortals(from int) {
	s.portals = slices.DeleteFunc(s.portals, func(p *portal) bool {
		if p.held || p.serial < from {
			return false
		}
		_ = p.rows.close()
		s.work.retire(p)
		return true
	})
}

// settlePortals ends all work on the shards before a commit.
func (s *session) settlePortals() error {
	for _, p := range s.portals {
		if p.failed && !p.held {
			p.hold = false
		}
		if p.hold && !p.held {
			p.heldOutdated = s.outdated(p, math.MaxInt64)
		}
		var err error
		switch {
		case !p.busy():
		case p.hold:
			err = s.watchPortal(p, func() error { return p.rows.storeIn(s.newLastingStore) })
		default:
			err = p.rows.close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// start sends a portal's statement to the shards and waits for its first rows.
// From then on it sees no later work of the transaction. portion is how many rows will be read at once, likely in the given formats.
func (s *session) start(p *portal, formats pgwire.Formats, portion int, pauses, thenCommit bool) error {
	work := p.work(false)
	work.Pauses, work.Portion = pauses, int64(portion)
	if p.carried = formats; !thenCommit && !s.spellsExactly() {
		p.carried = s.unspelled(p, formats)
	}
	if !sameFormats(p, p.carried, p.formats) {
		args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
		work.Bind = args.WithResultFormats(p.carried)
	}
	s.work.speakFor(p)
	if err := cmp.Or(s.storeArrived(), s.admitPortal(p)); err != nil {
		return err
	}
	p.started, p.writes, p.settings = true, s.tx.writes, s.settings.Current
	p.rows = rows{run: s.server.executor.Start(&s.env, []execute.Statement{work}, thenCommit)}
	if p.scrolls {
		p.rows.back = &scrollback{rows: s.newLastingStore(), ends: s.newLastingStore()}
	}
	err := p.rows.run.Err()
	if err == nil && !p.rows.run.Want(0) {
		err = p.rows.fill()
	}
	if err != nil {
		_ = p.rows.close() // with the same error, which its callers may answer by starting it again
	}
	p.shard = s.env.Last
	return err
}

// stopsWriting reports whether a step's limit keeps a SELECT from doing, for further rows, what would outlast its transaction.
func (st *step) stopsWriting() bool {
	q, ok := st.portal.statement.plan.Statement.(*plan.Query)
	return ok && st.limit > 0 && !st.portal.whole && q.Locking > int64(st.limit) && (q.Modifies || q.Stores || q.Access.Draws() || q.LocksForSession || q.Signals)
}

// runLimited runs the first Execute of a portal, with a row limit.
func (s *session) runLimited(st *step, thenCommit bool) error {
	p := st.portal
	q, isQuery := p.statement.plan.Statement.(*plan.Query)
	// Whatever the limit, INSERT, UPDATE and their kin run to their end before they show a row.
	lazy := st.stopsWriting()
	whole := !isQuery || p.whole || q.Modifies && !lazy
	err := s.start(p, p.formats, st.limit, lazy || !whole && !thenCommit, whole && thenCommit)
	if err == nil && whole && thenCommit { // the portal ends with the batch
		err = p.rows.storeIn(s.newStore)
	} else if err == nil && whole {
		err = p.rows.storeIn(s.newLastingStore)
	}
	if err != nil {
		return err
	}
	last, err := s.portion(p, st.limit, func(messages []byte) error { return s.stepResult(st, messages) })
	s.work.tag = append(s.work.tag[:0], last...)
	return err
}

// resume handles an Execute of a portal that has been started.
func (s *session) resume(p *portal, limit int) error {
	if err := s.runQueue(); err != nil {
		return err
	}
	s.startStatement(p.statement.text, s.executed)
	s.work.sending = p.layout()
	if !p.rows.isOpen() {
		if s.rowOf(p.statement) == nil {
			return p.errCannotRun()
		}
		tag := "SELECT 0"
		if q, ok := p.statement.plan.Statement.(*plan.Query); ok {
			tag = strings.Replace(q.Command, "INSERT", "INSERT 0", 1) + " 0"
		}
		return s.result(pgwire.AppendTag(nil, tag))
	}
	var last []byte
	err := s.read(p, func() (err error) {
		last, err = s.portion(p, limit, s.result)
		return err
	})
	if err != nil {
		return err
	}
	return s.result(last)
}

// portion gives sink the rows for one Execute, and returns the message that ends them.
func (s *session) portion(p *portal, limit int, sink func([]byte) error) (last []byte, err error) {
	want := int64(math.MaxInt64)
	if limit > 0 {
		want = int64(limit)
	}
	n, err := s.take(p, want, p.formats, sink)
	switch {
	case err != nil:
		return nil, err
	case n == want:
		return pgwire.Append(nil, 's', nil), nil
	}
	// The tag counts the rows of this Execute alone.
	tag := strings.TrimSuffix(string(p.rows.end().Body()), "\x00")
	if command := strings.TrimRight(tag, "0123456789"); command != tag {
		tag = command + strconv.FormatInt(n, 10)
	}
	return pgwire.AppendTag(nil, tag), nil
}

func mayWrite(p *plan.Plan) bool {
	q, ok := p.Statement.(*plan.Query)
	return !ok || q.Effect != shardwire.Reads
}
