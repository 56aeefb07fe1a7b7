package primary

import (
	"context"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A large message stays with PostgreSQL until its gateway wants more and the node has room for it. It is then read once,
// and sent from where it lies. See journal/large-rows.md.

// Enter implements pool.Gate.
func (x *relay) Enter(kind byte, size int) (wanted bool) {
	if x.at >= len(x.steps) || x.steps[x.at] < 0 {
		return true
	}
	if !x.dropping && !x.takeShare(int64(size)) {
		x.failWith(core.Cancellation())
	}
	return !x.dropping || kind != 'D' && kind != 'd'
}

// takeShare fails if the Job is interrupted. It waits for credit first, so that a client which does not read holds nothing.
func (x *relay) takeShare(size int64) bool {
	t := x.t
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	t.mu.Lock()
	for !x.mayStream() && !x.job.interrupted {
		x.pause()
	}
	interrupted := x.job.interrupted
	x.job.stopWaiting = cancel
	t.unlock()
	if !interrupted {
		x.share = t.large.take(ctx, x.stream.Conn(), size)
	}
	return x.share != nil
}

// AwaitEnd implements pool.Gate.
func (x *relay) AwaitEnd() { x.share.lapseIn(endTime) }

// Leave implements pool.Gate.
func (x *relay) Leave() {
	x.share.release()
	x.share, x.largeMessage = nil, nil
}

// sendRows passes on the gathered rows, and waits while the link is behind.
func (x *relay) sendRows() {
	if len(x.rows.bytes) > 0 {
		x.stream.Send((*shardwire.Rows)(&x.rows.bytes))
		x.rows.reset()
	}
	if x.largeMessage != nil {
		x.stream.Send(lentRows(x.largeMessage))
	}
	if x.share == nil {
		x.stream.Conn().Pace()
		return
	}
	x.share.beginSending()
	x.stream.Conn().Flush()
}

// lentRows are shardwire.Rows that never change.
type lentRows []byte

func (lentRows) Kind() link.Kind                                 { return shardwire.KindRows }
func (m lentRows) Append(b []byte) []byte                        { return m.AppendWith(b, nil) }
func (m lentRows) AppendWith(b []byte, texts *link.Texts) []byte { return texts.Lend(b, m) }

// Enter implements pool.Gate. Such a read goes back to the core.
func (w *batch) Enter(kind byte, _ int) (wanted bool) {
	w.metLarge = true
	return kind != 'D'
}

// AwaitEnd implements pool.Gate.
func (*batch) AwaitEnd() {}

// Leave implements pool.Gate.
func (*batch) Leave() {}
