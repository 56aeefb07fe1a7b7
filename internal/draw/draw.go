// Package draw is how a node asks shard 0's for values of a sequence, outside any transaction.
//
// The values are larger than all that were drawn before the question was asked, and durable.
// Only an Insert's rights are checked. Otherwise the asker must have seen the role draw from that sequence.
package draw

import (
	"cmp"
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/link"
)

// Patience is the longest wait for an answer. It outlasts a failover of shard 0.
const Patience = 3 * time.Second

// Ask asks the primary at the other end of conn.
func Ask(ctx context.Context, conn *link.Conn, q Question) Answer {
	answer := make(listener, 1)
	stream, err := conn.Open(answer)
	if err != nil {
		return Answer{Err: err}
	}
	defer stream.Close()
	stream.Send(q)
	limit := time.NewTimer(Patience)
	defer limit.Stop()
	select {
	case got := <-answer:
		return got
	case <-limit.C:
	case <-ctx.Done():
	}
	return Answer{Err: errNoAnswer}
}

// listener takes the first thing that a stream has to say.
type listener chan Answer

func (l listener) Receive(kind link.Kind, payload []byte) { l.offer(decodeAnswer(kind, payload)) }

func (l listener) Closed(err error) { l.offer(Answer{Err: cmp.Or(err, errNoAnswer)}) }

func (l listener) offer(got Answer) {
	select {
	case l <- got:
	default:
	}
}

// Handle has mux pass each question to serve, which must not block, and must call reply once.
func Handle(mux *link.Mux, serve func(q Question, reply func(Answer))) {
	mux.Handle(kindQuestion, func(stream *link.Stream) link.Handler { return &asker{stream, serve} })
}

type asker struct {
	stream *link.Stream
	serve  func(Question, func(Answer))
}

func (a *asker) Receive(_ link.Kind, payload []byte) {
	q, err := decodeQuestion(payload)
	if err != nil {
		a.reply(Answer{Err: err})
		return
	}
	a.serve(q, a.reply)
}

func (a *asker) reply(got Answer) { a.stream.SendLast(got) }

func (*asker) Closed(error) {}
