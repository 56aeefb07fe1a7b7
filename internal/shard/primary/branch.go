package primary

import (
	"bytes"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// branch is one stream: an attempt's work on this shard.
type branch struct {
	t      *term
	stream *link.Stream // nil if recovered from an earlier term
	wake   chan struct{}

	// These need t.mu.
	request   *shardwire.Request // the latest
	arrival   commit.Arrival
	running   bool // request is not yet answered
	canceled  bool
	closed    bool
	credit    int
	delivered bool      // the gateway has answered a Receipt
	input     [][]byte  // CopyData not yet written
	deadline  time.Time // when the watchdog ends the present wait
	// executing is the backend while it runs statements that may be interrupted.
	executing *pool.Backend
	waits     waits
	snapshot  timestamp.Timestamp
	holder    *holder
	hold      hold
	turns     []uint64
	guesses   guesses
	contested uint64 // of the turns that it waited for, the one with the longest queue
	entry     *commit.Entry
	entered   time.Time
	followers []*branch // waiting for entry to change
	asking    bool      // a question to the home is under way
	overtaken bool      // a commit may have moved rows from under the running request
	pid       int
	quickness *int // of the statement, while in a lane

	// These belong to the branch's goroutine, or are fixed before it has an entry.
	flags         shardwire.Flags // of the first request
	pool          *pool.Pool
	backend       *pool.Backend
	holding       bool // the last request said Hold
	spanning      bool // it is under a Lasting hold
	moved         moves
	queued        bool // it has had to wait for a turn
	imported      bool
	importing     bool
	skipped       []*commit.Entry
	rows          []byte
	sentRows      bool // the running request has sent rows ahead of its Done
	work          commit.Work
	wrote         bool
	ranCode       bool
	unsettled     bool
	changesSchema bool
	gid           commit.GID
}

// Receive implements link.Handler.
func (b *branch) Receive(kind link.Kind, payload []byte) {
	var err error
	var request *shardwire.Request
	if kind == shardwire.KindRequest {
		request = new(shardwire.Request)
		err = request.Decode(bytes.Clone(payload))
	}
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	switch {
	case err != nil:
	case request != nil:
		err = b.accept(request)
	default:
		err = b.control(kind, payload)
	}
	if err != nil {
		b.stream.Conn().Close()
	}
}

func (b *branch) accept(r *shardwire.Request) error {
	if b.running {
		return shardwire.ErrMalformed
	}
	t, first := b.t, b.request == nil
	t.ledger.Observe(r.Clock)
	b.request, b.arrival, b.running = r, t.ledger.Arrive(), true
	b.canceled, b.credit, b.input = false, shardwire.Window, nil
	switch {
	case !first:
		b.signal()
	case r.Term != t.Number:
		b.stream.SendLast(notPrimary().done())
	case !t.joinLane(b):
		b.launch()
	}
	return nil
}

func (b *branch) control(kind link.Kind, payload []byte) (err error) {
	switch kind {
	case shardwire.KindCredit:
		var credit shardwire.Credit
		err = credit.Decode(payload)
		b.credit += int(credit)
	case shardwire.KindCopyData:
		if b.running {
			b.input = append(b.input, bytes.Clone(payload))
		}
	case shardwire.KindReceipt:
		b.delivered = true
	case shardwire.KindRollback:
		b.closed = true
		b.interrupt()
	case shardwire.KindCancel:
		b.canceled = true
		b.interrupt()
	case shardwire.KindDecision:
		var d shardwire.Decision
		if err = d.Decode(payload); err == nil && b.entry != nil {
			fate := shardwire.Aborted
			if d.Committed {
				fate = shardwire.Committed
			}
			b.learn(shardwire.Resolution{Fate: fate, At: d.At}, timestamp.Timestamp{})
		}
	case shardwire.KindProbe:
		var probe shardwire.Probe
		if err = probe.Decode(payload); err == nil {
			b.forward(probe)
		}
		return err
	default:
		err = shardwire.ErrMalformed
	}
	b.signal()
	b.waits.pump.signal()
	return err
}

// Closed implements link.Handler.
func (b *branch) Closed(error) { b.Receive(shardwire.KindRollback, nil) }

// register and launch need t.mu.
func (b *branch) register() {
	b.wake = make(chan struct{}, 1)
	b.t.branches[b] = struct{}{}
	b.t.rouseWatchdog()
}

func (b *branch) launch() {
	b.register()
	b.flags, b.work.Attempt = b.request.Flags, b.request.Attempt
	b.t.run(b.serve)
}

func (b *branch) older(other *branch) bool {
	r, o := b.request, other.request
	return shardwire.Older(r.Age, r.Attempt.Key, o.Age, o.Attempt.Key)
}

// bell wakes one goroutine, now or at its next wait. A nil bell does nothing.
type bell chan struct{}

func (c bell) signal() {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (b *branch) signal() { bell(b.wake).signal() }

// interrupt needs t.mu, which keeps it from hitting a commit.
func (b *branch) interrupt() {
	if b.executing != nil {
		b.executing.Interrupt()
	}
}

// pause releases t.mu until the branch is signalled. Callers check their condition in a loop.
func (b *branch) pause() {
	b.t.mu.Unlock()
	<-b.wake
	b.t.mu.Lock()
}

// stopped returns why the running request should not go on, or nil. It needs t.mu.
func (b *branch) stopped() *failure {
	switch {
	case b.t.ctx.Err() != nil:
		return notPrimary()
	case b.canceled || b.closed:
		return canceled()
	}
	return nil
}

func (b *branch) serve() {
	defer b.release()
	for r := b.next(); r != nil; r = b.next() {
		f := b.handle(r)
		if b.gid != (commit.GID{}) {
			b.vote(f)
			b.conclude()
			return
		}
		ends := r.Then == shardwire.Release || r.Then == shardwire.Commit ||
			f != nil && f.kind != shardwire.Failed && f.kind != shardwire.StaleSchema
		if ends && b.backend != nil && b.backend.InTransaction() {
			b.putBackend() // the end of the stream says that the locks are gone
		}
		if b.answer(f, ends); ends {
			return
		}
	}
}

// next waits for a request, and returns nil if none will come.
func (b *branch) next() *shardwire.Request {
	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	for !b.running && !b.closed && b.t.ctx.Err() == nil {
		b.pause()
	}
	if !b.running {
		return nil
	}
	return b.request
}

// answer sends the running request's Done.
func (b *branch) answer(f *failure, last bool) {
	t := b.t
	done := &shardwire.Done{}
	if f != nil {
		done = f.done()
		failedAnswer.Inc()
	}
	done.Rows, done.HasXid, done.Unsettled, done.Schema = b.rows, b.work.Xid != 0, b.unsettled, t.schema.Load()
	done.Queued, done.Strain = t.clients.Queued(), strain.Now()
	t.mu.Lock()
	done.Clock, done.At = t.ledger.Clock(), b.snapshot
	if b.entry != nil {
		done.At = b.entry.At
	}
	if b.contested != 0 && f == nil {
		done.Turn = b.contested
	}
	b.running = false
	t.mu.Unlock()
	if last {
		b.stream.SendLast(done)
	} else {
		b.stream.Send(done)
	}
	b.sentRows = false
	b.recycleRows()
}

// release gives up all that the branch holds. Turns go after the rollback, when the rows are free.
func (b *branch) release() {
	t := b.t
	b.putBackend()
	if b.stream != nil {
		b.stream.Close()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	b.openGate()
	b.leaveTurns()
	b.endImport()
	if b.holder != nil {
		b.holder.users--
	}
	delete(t.branches, b)
	b.changed()
}

func (b *branch) putBackend() {
	if b.backend == nil {
		return
	}
	b.t.mu.Lock()
	b.pid = 0
	b.t.mu.Unlock()
	b.backend.Finish()
	b.pool.Put(b.backend)
	b.backend = nil
}
