package primary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// rowsPerFrame is the size at which gathered rows are sent on.
const rowsPerFrame = 32 << 10

var rowBuffers = sync.Pool{New: func() any { return new([2 * rowsPerFrame]byte) }}

func (b *branch) recycleRows() {
	if cap(b.rows) == 2*rowsPerFrame {
		rowBuffers.Put((*[2 * rowsPerFrame]byte)(b.rows[:cap(b.rows)]))
	}
	b.rows = nil
}

// relay carries one pipeline's replies from the backend to the gateway.
type relay struct {
	*branch
	*pipeline
	r    *shardwire.Request
	step int
	// checked is the last step whose output was sent under the planned schema. Once a
	// statement has produced output it holds its locks, so later changes cannot affect it.
	checked int
	// produced is the last step with output.
	produced int
	failure  *failure
	pumped   chan struct{} // closed when the COPY input has ended
}

// relay sends the pipeline, or only head if that is set, and reads up to
// ReadyForQuery. The last rows stay in b.rows for the Done.
func (b *branch) relay(r *shardwire.Request, p *pipeline, head []byte) *failure {
	t := b.t
	x := relay{branch: b, pipeline: p, r: r, checked: -1, produced: -1}
	t.mu.Lock()
	b.executing, b.pid = b.backend, b.backend.PID()
	b.watchMoves()
	if p.copying >= 0 {
		x.pumped, b.waits.pump = make(chan struct{}), make(bell, 1)
		b.openGate()
	}
	t.mu.Unlock()
	switch {
	case p.copying >= 0:
		go b.pump(b.backend, head, p.rest, x.pumped)
	case head != nil:
		go b.backend.Write(head)
	default:
		b.backend.Send()
	}
	x.read()

	if x.pumped != nil {
		x.stopPump()
		<-x.pumped
	}
	t.mu.Lock()
	b.executing, b.waits.blockers = nil, nil
	b.endImport()
	if f := cmp.Or(b.endHold(), b.checkMoves()); f != nil {
		x.failure, b.rows = f, b.rows[:0]
	}
	if x.failure != nil && x.failure.kind == shardwire.Failed || len(r.Statements) > 0 && r.Statements[0].Options&shardwire.Rewinds != 0 {
		// PostgreSQL has let go of some rows, and which is not known.
		b.leaveTurns()
	}
	t.mu.Unlock()
	// This branch's own commit will replicate all that came before it.
	commits := r.Then == shardwire.Commit && x.failure == nil && b.work.Xid != 0
	if f := x.check(commits); f != nil {
		b.rows = b.rows[:0]
		return f
	}
	return x.failure
}

func (x *relay) read() {
	for {
		if len(x.rows) >= rowsPerFrame || len(x.rows) > 0 && !x.backend.Buffered() {
			x.flush()
		}
		m, err := x.backend.Next()
		if err != nil {
			x.failWith(classify(err))
			return
		}
		var s *shardwire.Statement
		if x.step < len(x.steps) {
			s = x.steps[x.step]
		}
		switch m.Type() {
		case 'D', 'd':
			if s == selectXid {
				if xid := pgwire.FirstValue(m); xid != nil {
					x.work.Xid = binary.BigEndian.Uint64(xid)
				}
			} else if s != nil {
				x.pass(m)
			}
		case 'Z':
			return
		default:
			x.status(s, m)
		}
	}
}

func (x *relay) pass(m pgwire.Message) {
	if x.failure != nil {
		return
	}
	if x.rows == nil {
		x.rows = rowBuffers.Get().(*[2 * rowsPerFrame]byte)[:0]
	}
	x.rows, x.produced = append(x.rows, m...), x.step
}

// status handles the messages that are not rows. S is the step that they belong to.
func (x *relay) status(s *shardwire.Statement, m pgwire.Message) {
	users := s != nil && s != selectXid
	switch m.Type() {
	case 'C', 'I':
		if users {
			x.pass(m)
			x.completed(s, m)
		}
		x.step++
	case 'T', 'n':
		if x.pass(m); s.Options&shardwire.Describe != 0 {
			x.step++
		}
	case 't', 'H', 'c':
		x.pass(m)
	case 'N':
		// Debugging settings could print the token among a statement's parameters.
		if users && s.Options&shardwire.Privileged == 0 {
			x.pass(m)
		}
	case 'G':
		if x.step != x.copying {
			x.failWith(protocolError("COPY FROM STDIN was not announced"))
			x.backend.Close()
		}
	case '2':
		if x.step == x.held {
			x.sendRest()
		}
	case 'E':
		x.failed(s, sqlerr.Decode(m.Body()))
	}
}

func (x *relay) completed(s *shardwire.Statement, tag pgwire.Message) {
	if s.Options&shardwire.Moves != 0 && !bytes.HasSuffix(tag, []byte(" 0\x00")) {
		x.moved.add(s)
	}
	if s.Turn != 0 && bytes.HasSuffix(tag, []byte(" 0\x00")) && slices.Contains(x.taken, s.Turn) {
		x.t.mu.Lock()
		x.returnTurn(s.Turn)
		x.t.mu.Unlock()
	}
}

func (x *relay) failed(s *shardwire.Statement, e *sqlerr.Error) {
	if s != nil && s.Options&shardwire.Privileged != 0 {
		e.Where = ""
	}
	if s != nil && s != selectXid {
		x.produced = x.step
	}
	f := classify(e)
	if s != nil && f.kind == shardwire.Conflict {
		f.turn = s.Turn
	}
	if x.failure == nil {
		x.failure = f
	}
	switch {
	case lostStatement(e):
		x.backend.Close()
	case x.pumped != nil:
		x.stopPump()
	case x.held >= 0:
		x.sendRest() // for its Sync
	}
}

// sendRest lets the held statement execute.
func (x *relay) sendRest() {
	if x.rest == nil {
		return
	}
	x.t.mu.Lock()
	if x.hold.state == holding {
		x.hold.state = holdingBound
	}
	x.t.mu.Unlock()
	x.backend.Write(x.rest)
	x.rest = nil
}

// failWith drops the rows not yet sent and stops the statement.
func (x *relay) failWith(f *failure) {
	if x.failure == nil {
		x.failure = f
	}
	x.rows = x.rows[:0]
	x.t.mu.Lock()
	defer x.t.mu.Unlock()
	x.canceled = true
	x.waits.pump.signal()
	if !x.backend.Broken() {
		x.interrupt()
	}
}

// check decides whether what has been read so far may leave the node.
func (x *relay) check(commits bool) *failure {
	if x.checked < x.produced && x.r.Isolation != shardwire.Bare && !x.t.plannedFor(x.r) {
		return fail(shardwire.SchemaChanged, "the schema changed while the statement was starting")
	}
	x.checked = x.produced
	// An import hides every pending commit, but constraints look past it.
	if revealing := !x.imported || x.failure != nil && x.failure.kind == shardwire.Failed; revealing && !commits && x.produced >= 0 {
		if !x.t.awaitReplicated(keysOf(x.r)) {
			return notPrimary()
		}
	}
	if !x.t.confirm() {
		return notPrimary()
	}
	return nil
}

// flush sends the gathered rows, waiting for credit. PostgreSQL waits in turn, as its socket fills.
func (x *relay) flush() {
	f := x.check(false)
	t := x.t
	t.mu.Lock()
	x.endImport()
	if f == nil && x.held >= 0 && x.rest == nil && x.produced >= x.held {
		f = x.endHold()
	}
	f = cmp.Or(f, x.checkMoves())
	for f == nil && x.credit <= 0 {
		if f = x.stopped(); f == nil {
			x.pause()
		}
	}
	x.credit -= len(x.rows)
	x.sentRows = true
	t.mu.Unlock()
	if f != nil {
		x.failWith(f)
		return
	}
	x.stream.Send((*shardwire.Rows)(&x.rows))
	x.rows = x.rows[:0]
}
