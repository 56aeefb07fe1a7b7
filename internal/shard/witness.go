package shard

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/wal"
)

// A standby's node is the replicate.Witness of its PostgreSQL. It opens a stream with the name of its slot.
// The primary sends each position that the standby acknowledges, and the node notes it and sends it back.

const (
	kindWitness link.Kind = 81
	kindFlush   link.Kind = 82
)

type witnessMessage string

func (witnessMessage) Kind() link.Kind          { return kindWitness }
func (m witnessMessage) Append(b []byte) []byte { return append(b, m...) }

type flushMessage wal.LSN

func (flushMessage) Kind() link.Kind          { return kindFlush }
func (m flushMessage) Append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(m)) }

func decodeFlush(kind link.Kind, payload []byte) (wal.LSN, bool) {
	if kind != kindFlush || len(payload) != 8 {
		return 0, false
	}
	return wal.LSN(binary.BigEndian.Uint64(payload)), true
}

// witness is the standby's side of one stream.
type witness struct {
	gate   *floor.Gate
	broken context.CancelFunc
	mu     sync.Mutex
	// stream is nil once nothing more may be answered.
	stream *link.Stream
}

// witnessFlushes runs until ctx ends. It answers nothing after it has returned, so the next Fence knows all that counts.
func (n *node) witnessFlushes(ctx context.Context, task election.Task, slot postgres.Slot) {
	gate := n.postgres.Floor().Open(*task.History)
	defer gate.Close()
	for again := true; again; again = alarm.Sleep(ctx, askPause) {
		if conn, err := n.dialer.Conn(ctx, n.peer(task.Leader.Index).Addr); err == nil {
			(&witness{gate: gate}).run(ctx, conn, slot)
		}
	}
}

func (w *witness) run(ctx context.Context, conn *link.Conn, slot postgres.Slot) {
	ctx, w.broken = context.WithCancel(ctx)
	defer w.broken()
	stream, err := conn.Open(w)
	if err != nil {
		return
	}
	defer stream.Close()
	w.answerOn(stream)
	defer w.answerOn(nil)
	stream.Send(witnessMessage(slot.String()))
	<-ctx.Done()
}

func (w *witness) answerOn(stream *link.Stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stream = stream
}

func (w *witness) Receive(kind link.Kind, payload []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if flushed, ok := decodeFlush(kind, payload); ok && w.stream != nil && w.gate.Pass(flushed) {
		w.stream.Send(flushMessage(flushed))
	}
}

func (w *witness) Closed(error) { w.broken() }

// witnessLink is the primary's side.
type witnessLink struct {
	node    *node
	stream  *link.Stream
	witness *replicate.Witness
}

func (n *node) acceptWitness(stream *link.Stream) link.Handler {
	return &witnessLink{node: n, stream: stream}
}

func (l *witnessLink) Receive(kind link.Kind, payload []byte) {
	if flushed, ok := decodeFlush(kind, payload); ok && l.witness != nil {
		l.witness.Knows(flushed)
		return
	}
	if log := l.node.leadingLog(); log != nil && kind == kindWitness {
		l.witness, _ = log.Witness(string(payload), func(flushed wal.LSN) { l.stream.Send(flushMessage(flushed)) })
	}
	if l.witness == nil {
		l.stream.Close() // it asks again
	}
}

func (*witnessLink) Closed(error) {}
