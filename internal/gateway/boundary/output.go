// Package boundary holds what a client has not yet seen, and so decides
// whether a transaction may be replayed.
//
// Every byte for a client passes through its Output. Output.send is the only
// code that writes to the socket, and it marks the transaction exposed before
// it hands over any of its results. Only Begin, for the next transaction,
// starts without the mark, and Rewind refuses while it is set. A session
// keeps only the connection's Client, which has no way to write.
//
// Buffers draw on one Budget for the gateway, and move to disk when its memory
// is used up. Nothing in Output looks at the Budget's state, so load never
// makes a result leave early. A session's goroutine owns its Output and Input.
package boundary

import (
	"cmp"
	"errors"
	"hash/crc32"
	"net"
	"slices"
	"time"
)

const (
	// DefaultResultBuffer is the default of sluice.result_buffer.
	DefaultResultBuffer = 256 << 10
	// ReadDelay is how long rows may wait in a transaction that has only read.
	ReadDelay = 500 * time.Millisecond
	// streamBytes is how much an exposed transaction gathers for one write.
	streamBytes = 64 << 10
)

// ErrDiverged says that a replay did not reproduce the replies that the client already has.
// Nothing was added. The transaction now counts as exposed, and must end in 40001.
var ErrDiverged = errors.New("a replay gave different replies")

// Output is the way to one client.
type Output struct {
	socket  socket
	unsent  Queue
	limit   int64
	batch   int64 // result bytes in this batch
	stmt    int64 // result bytes of this statement
	current transaction
}

// transaction is the state that Begin renews.
type transaction struct {
	exposed bool
	// start is where its bytes begin in unsent, and batch is Output.batch at that point.
	start, batch int64
	// waiting is when its first unsent result was added.
	waiting time.Time
	// made is the replies of this attempt, and sent those that the client has.
	made, sent replies
}

type replies struct {
	size int64
	sum  uint32
}

// NewOutput returns the Output for a client that has logged in.
func (b *Budget) NewOutput(conn net.Conn) *Output {
	o := &Output{unsent: b.NewQueue(), limit: DefaultResultBuffer}
	o.socket.init(conn)
	return o
}

// SetLimit sets sluice.result_buffer.
func (o *Output) SetLimit(bytes int64) { o.limit = bytes }

// Begin starts the next transaction's bytes. Rewind never reaches back over it.
func (o *Output) Begin() {
	o.current, o.stmt = transaction{start: o.unsent.Len(), batch: o.batch}, 0
}

// NextStatement starts counting another statement's result.
func (o *Output) NextStatement() { o.stmt = 0 }

// Exposed reports whether any result of the transaction may have reached the client.
func (o *Output) Exposed() bool { return o.current.exposed }

// HasResults reports whether the transaction has a result, sent or waiting.
func (o *Output) HasResults() bool { return o.current.exposed || !o.current.waiting.IsZero() }

// Replaying reports whether a replay has yet to reproduce replies that the client already has.
func (o *Output) Replaying() bool {
	return !o.current.exposed && o.current.made.size < o.current.sent.size
}

// Reply adds whole messages that cannot depend on data: ReadyForQuery, ParameterStatus, and
// the successful replies to BEGIN, SET, Parse, Bind and Describe. A replay makes them
// again, and those that the client already has are checked and dropped.
func (o *Output) Reply(messages []byte) error {
	t := &o.current
	if o.Replaying() {
		n := min(int64(len(messages)), t.sent.size-t.made.size)
		if t.made.add(messages[:n]); !o.Replaying() && t.made != t.sent {
			return o.diverge()
		}
		messages = messages[n:]
	}
	if err := o.unsent.Append(messages); err != nil {
		return err
	}
	if !t.exposed {
		t.made.add(messages)
	}
	if o.unsent.Len() > 4*o.limit && o.batch == 0 {
		return o.sendEarly() // replies alone, which expose nothing
	}
	return nil
}

// Assume makes a premise part of the next reply, whose bytes do not show it. A replay under another premise diverges.
func (o *Output) Assume(premise []byte) {
	made := &o.current.made
	made.sum = crc32.Update(made.sum, castagnoli, premise)
}

// castagnoli is the checksum that processors compute without a table.
var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (r *replies) add(p []byte) {
	r.size, r.sum = r.size+int64(len(p)), crc32.Update(r.sum, castagnoli, p)
}

// Result adds any other whole messages, and sends once a buffer limit is passed.
func (o *Output) Result(messages []byte) error {
	if o.Replaying() {
		return o.diverge()
	}
	if err := o.unsent.Append(messages); err != nil {
		return err
	}
	t := &o.current
	if t.waiting.IsZero() {
		t.waiting = time.Now()
	}
	o.stmt += int64(len(messages))
	o.batch += int64(len(messages))
	if t.exposed && o.unsent.Len() >= streamBytes || !t.exposed && o.full() {
		return o.sendEarly()
	}
	return nil
}

// Error is Result for an error, after which nothing is replayed. So one that the Budget has no room for leaves at once, bit by bit.
func (o *Output) Error(message []byte) error {
	err := o.Result(message)
	if err == nil || errors.Is(err, ErrDiverged) || errors.Is(err, ErrClientGone) {
		return err
	}
	o.current.exposed = true
	for piece := range slices.Chunk(message, smallChunk) {
		if err := cmp.Or(o.send(), o.unsent.Append(piece)); err != nil {
			return err
		}
	}
	return nil
}

func (o *Output) full() bool { return o.stmt > o.limit || o.batch > 4*o.limit }

func (o *Output) diverge() error {
	o.current.exposed = true
	return ErrDiverged
}

// Flush ends a batch and sends everything.
func (o *Output) Flush() error {
	err := o.send()
	o.batch, o.stmt = 0, 0
	return err
}

// Due returns when waiting rows must leave if the transaction has only read, or zero if none wait.
func (o *Output) Due() time.Time {
	if o.current.waiting.IsZero() {
		return time.Time{}
	}
	return o.current.waiting.Add(ReadDelay)
}

// SendDue sends the waiting rows of a transaction that has only read, once Due has passed.
func (o *Output) SendDue() error { return o.sendEarly() }

// sendEarly sends before the batch is done. Whoever calls it, it counts the times that this
// exposes a transaction without one of the boundary's reasons.
func (o *Output) sendEarly() error {
	if t := &o.current; !t.exposed && !t.waiting.IsZero() && !o.full() && time.Now().Before(o.Due()) {
		o.unsent.budget.earlyFlushes.Add(1)
	}
	return o.send()
}

func (o *Output) send() error {
	t := &o.current
	if !t.waiting.IsZero() {
		t.exposed = true
	} else if !o.Replaying() {
		t.sent = t.made
	}
	t.start, t.batch, t.waiting, o.batch = 0, 0, time.Time{}, 0
	return o.socket.send(&o.unsent)
}

// Rewind drops the transaction's unsent bytes for a replay, unless it is exposed.
func (o *Output) Rewind() bool {
	t := &o.current
	if t.exposed {
		return false
	}
	o.unsent.Truncate(t.start)
	o.batch, o.stmt = t.batch, 0
	t.made, t.waiting = replies{}, time.Time{}
	return true
}

// Close frees what is unsent. It leaves the connection open.
func (o *Output) Close() { o.unsent.Truncate(0) }
