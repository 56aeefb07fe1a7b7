package primary

import (
	"context"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A large message stays with PostgreSQL until its gateway wants more and the node has room for it. It is then read once,
// and sent from where it lies. See journal/large-rows.md.
const (
	// largeBytes is that room. A message that is larger takes all of it.
	largeBytes = 32 << 20
	// shareTime is how long a message may keep others out before it is sent, and endTime how long while it lacks
	// only its end. PostgreSQL holds that back until it has the next, which may wait for one of those others' locks.
	shareTime, endTime = time.Second, 50 * time.Millisecond
)

// share is a relay's part of the room.
type share struct {
	release func()
	lapse   *time.Timer
	// message is one for the gateway that has been read under it.
	message pgwire.Message
}

// Enter implements pool.Gate.
func (x *relay) Enter(kind byte, size int) (wanted bool) {
	if x.at >= len(x.steps) || x.steps[x.at] < 0 {
		return true
	}
	if !x.dropping && !x.takeShare(int64(min(size, largeBytes))) {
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
	if interrupted || t.large.Acquire(ctx, size) != nil {
		return false
	}
	x.share.release = sync.OnceFunc(func() { t.large.Release(size) })
	x.share.lapse = time.AfterFunc(shareTime, x.share.release)
	return true
}

// AwaitEnd implements pool.Gate.
func (x *relay) AwaitEnd() { x.share.lapseIn(endTime) }

func (s *share) lapseIn(d time.Duration) {
	if s.lapse != nil {
		s.lapse.Reset(d)
	}
}

// Leave implements pool.Gate.
func (x *relay) Leave() {
	if x.share.release != nil {
		x.share.lapse.Stop()
		x.share.release()
	}
	x.share = share{}
}

// sendRows passes on the gathered rows, and waits while the link is behind.
func (x *relay) sendRows() {
	if len(x.rows.bytes) > 0 {
		x.stream.Send((*shardwire.Rows)(&x.rows.bytes))
		x.rows.reset()
	}
	if x.share.message != nil {
		x.stream.Send(lentRows(x.share.message))
	}
	if x.share.release == nil {
		x.stream.Conn().Pace()
		return
	}
	x.share.lapse.Stop()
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
