package primary

import (
	"bytes"
	"sync"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/warmup"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// inlet takes a stream's messages to its branch. It outlives the branch, which may by then serve another stream.
type inlet struct {
	t       *term
	stream  *link.Stream
	sampler *warmup.Sampler
	// begun belongs to the link's goroutine. Branch needs t.mu, and is nil once that has ended.
	begun  bool
	branch *branch
}

// request is a Request with room for its first statement.
type request struct {
	shardwire.Request
	statement [1]shardwire.Statement
}

func (r *request) ready() *shardwire.Request {
	r.Statements = r.statement[:0]
	return &r.Request
}

var spareBranches = sync.Pool{New: func() any { return new(branch) }}

// Receive implements link.Handler.
func (in *inlet) Receive(kind link.Kind, payload []byte) {
	t := in.t
	var first *branch
	var e core.Event
	if !in.begun {
		in.begun, first = true, spareBranches.Get().(*branch)
		*first = branch{stream: in.stream, inlet: in}
		e.Request = first.request.ready()
	}
	err := in.decode(&e, kind, payload)
	if err == nil && kind == shardwire.KindRequest {
		in.sampler.Note(e.Request)
	}
	t.mu.Lock()
	defer t.unlock()
	switch {
	case err != nil:
		in.stream.Conn().Close()
	case first != nil && t.ctx.Err() != nil:
		done := core.NotPrimary().Done()
		in.stream.SendLast(&done)
	case first != nil:
		in.branch = t.newBranch(first)
		first.Quick = t.lanes.admits(first, e.Request)
		first.receive(&e, kind, payload)
	case in.branch != nil:
		in.branch.receive(&e, kind, payload)
	}
}

// Closed implements link.Handler.
func (in *inlet) Closed(error) { in.Receive(shardwire.KindRollback, nil) }

// decode fills in the event that a message is for the core, if it is one.
func (in *inlet) decode(e *core.Event, kind link.Kind, payload []byte) error {
	switch kind {
	case shardwire.KindRequest:
		if e.Kind = core.Requested; e.Request == nil {
			e.Request = new(request).ready()
		}
		if !link.IsOwn(payload) {
			payload = bytes.Clone(payload)
		}
		return e.Request.Decode(payload, in.stream.Conn().Heard())
	case shardwire.KindCancel:
		e.Kind = core.Canceled
	case shardwire.KindRollback:
		e.Kind = core.HungUp
	case shardwire.KindReceipt:
		e.Kind = core.Receipted
	case shardwire.KindDecision:
		e.Kind = core.Decided
		return e.Decision.Decode(payload)
	case shardwire.KindProbe:
		e.Kind = core.Probed
		return e.Probe.Decode(payload)
	case shardwire.KindCredit, shardwire.KindCopyData:
	default:
		return shardwire.ErrMalformed
	}
	return nil
}

// receive needs t.mu.
func (b *branch) receive(e *core.Event, kind link.Kind, payload []byte) {
	switch kind {
	case shardwire.KindCredit:
		var credit shardwire.Credit
		if credit.Decode(payload) != nil {
			b.stream.Conn().Close()
		}
		b.credit += int(credit)
		b.wake.ring()
		return
	case shardwire.KindCopyData:
		b.input = append(b.input, bytes.Clone(payload))
		b.pumpWake.ring()
		return
	case shardwire.KindProbe:
		if via := b.t.byPID[int(e.Probe.Via)]; via != nil {
			e.Via = &via.Branch
		}
	case shardwire.KindRequest:
		b.credit, b.input = shardwire.Window, nil
	}
	e.Branch = &b.Branch
	b.t.step(e)
}
