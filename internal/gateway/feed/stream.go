package feed

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/sluicedb/sluice/internal/gateway/feed/command"
	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/gateway/feed/pgoutput"
	"github.com/sluicedb/sluice/internal/gateway/feed/spelling"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// sendBytes is how much is gathered for one write.
	sendBytes = 64 << 10
	// pieceBytes is how much of a chunk is read at once. One with a large change may exceed what a read can return.
	pieceBytes = 4 << 20
)

// readSQL gives the next chunks, or a row of NULLs, with the end of the log. Each comes with its first piece, its end and its size.
const readSQL = `SELECT lsn, first, substr(entries, 1, $2), beyond, octet_length(entries)::bigint FROM sluice.feed_head
	LEFT JOIN (SELECT * FROM sluice.feed_log WHERE beyond > $1 ORDER BY beyond LIMIT 4) chunks ON true ORDER BY beyond`

// These end a stream and its connection.
var (
	ErrSilent  = sqlerr.New("08006", "terminating connection because the consumer has sent nothing within wal_sender_timeout")
	ErrStopped = sqlerr.New("57P01", "terminating connection due to administrator command")
)

// Stream sends one slot's transactions.
type Stream struct {
	*Consumer
	slot    string
	encoder pgoutput.Encoder
	// from is where it was asked to start. Read is how far the log has been read, and flushed how far the consumer has confirmed it.
	from          wal.LSN
	read, flushed atomic.Uint64
	silence       silence
	// speller is nil if the consumer takes values as they were captured.
	speller *spelling.Speller
	// asked says that it wants a keepalive, and confirmed that flushed has grown.
	asked, confirmed chan struct{}
	unsent           []byte
}

// Client is the session that streams. pg_stat_replication shows its first fields.
type Client struct {
	User, Application string
	Address           string `json:",omitempty"`
	Port              int    `json:",omitempty"`
	Connected         time.Time

	Settings shardwire.Settings `json:"-"`
	// Timeout is its wal_sender_timeout.
	Timeout time.Duration `json:"-"`
}

// Open takes a slot for a Stream, which must be closed.
func (c *Consumer) Open(ctx context.Context, start *command.Command, client Client) (*Stream, error) {
	printer := newPrinter(c.feed.store, client.Settings)
	differing, err := printer.differingTypes(ctx)
	if err != nil {
		return nil, err
	}
	names, _ := json.Marshal(start.Publications) // neither can fail
	who, _ := json.Marshal(client)
	value, err := c.feed.store.call(ctx, 0, "SELECT pg_sluice.open_slot($1, $2, $3, $4, $5, $6, $7)", start.Slot, c.holder, c.pid, c.leaseEnd(), start.From, string(names), string(who))
	var at struct{ From, Chunk wal.LSN }
	if err == nil {
		err = json.Unmarshal(value, &at)
	}
	if err != nil {
		return nil, err
	}
	s := &Stream{Consumer: c, slot: start.Slot, from: at.From, asked: make(chan struct{}, 1), confirmed: make(chan struct{}, 1)}
	s.encoder = pgoutput.Encoder{Publications: start.Publications, From: at.From, Emit: s.emit}
	s.read.Store(uint64(at.Chunk))
	s.silence.limit = client.Timeout
	s.silence.end()
	if differing != nil {
		s.speller = spelling.New(differing, printer)
	}
	c.feed.streams.Add(1)
	signal(c.feed.wake)
	return s, nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Close stores the last confirmed position, and frees the slot.
func (s *Stream) Close() {
	s.feed.streams.Add(-1)
	ctx, cancel := context.WithTimeout(context.Background(), lease)
	defer cancel()
	_ = s.confirm(ctx, true) // or else it lapses, and the consumer gets some transactions again, as after a crash of PostgreSQL
}

func (s *Stream) confirm(ctx context.Context, release bool) error {
	_, err := s.feed.store.call(ctx, 0, "SELECT pg_sluice.confirm_slot($1, $2, $3, $4)", s.slot, s.holder, min(s.flushed.Load(), s.read.Load()), release)
	return err
}

// Hear takes the body of a CopyData message. It may be called during Run.
func (s *Stream) Hear(message []byte) error {
	const statusSize = 1 + 4*8 + 1
	s.silence.end()
	switch {
	case len(message) > 0 && message[0] == 'h': // a standby's feedback, which concerns no logical slot
		return nil
	case len(message) < statusSize || message[0] != 'r':
		return sqlerr.New(sqlerr.CodeProtocol, "unexpected message during replication")
	}
	if flushed := binary.BigEndian.Uint64(message[9:]); flushed > s.flushed.Load() {
		s.flushed.Store(flushed)
		signal(s.confirmed)
	}
	if message[statusSize-1] != 0 {
		signal(s.asked)
	}
	return nil
}

// Run gives whole messages to send until ctx ends. It reports a failure to fail, which must end a send that is under way.
func (s *Stream) Run(ctx context.Context, send func([]byte) error, fail func(error)) {
	s.encoder.Layout = func(id string) (layout *pgoutput.Layout, err error) {
		rows, err := s.feed.store.read(ctx, "SELECT pg_sluice.read_layout($1)", id)
		if err == nil {
			err = json.Unmarshal(rows[0][0], &layout)
		}
		return layout, err
	}
	s.encoder.Gap = func(publication, gap string) error {
		_, err := s.feed.store.read(ctx, "SELECT pg_sluice.pass_gap($1, $2, $3)", s.slot, publication, gap)
		return err
	}
	var both sync.WaitGroup
	for _, part := range []func() error{func() error { return s.pump(ctx, send) }, func() error { return s.watch(ctx) }} {
		both.Go(func() {
			if err := part(); ctx.Err() == nil {
				fail(err)
			}
		})
	}
	both.Wait()
}

// watch stores what the consumer confirms, and ends a stream that has lost its slot or its consumer.
func (s *Stream) watch(ctx context.Context) error {
	for !s.silence.isOver() {
		select {
		case <-ctx.Done():
			return nil
		case <-s.feed.stopped:
			return ErrStopped
		case <-time.After(s.silence.checkEvery(tendEvery)):
		case <-s.confirmed:
			time.Sleep(gather) // a consumer may confirm each transaction
		}
		if err := s.confirm(ctx, false); err != nil && !passes(err) {
			return err
		}
	}
	return ErrSilent
}

// passes reports whether an error says that shard 0 was away.
func passes(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && (e.Code == sqlerr.CodeRestart || e.Code == sqlerr.CodeUnknown || e.Code == sqlerr.CodeOverloaded)
}

func (s *Stream) pump(ctx context.Context, send func([]byte) error) error {
	flush := func(least int) (err error) {
		if len(s.unsent) < least {
			return nil
		}
		messages := s.unsent
		if s.unsent = s.unsent[:0]; s.speller != nil {
			resume := s.silence.suspend()
			messages, err = s.speller.Spell(ctx, messages)
			if resume(); err != nil {
				return err
			}
		}
		return send(messages)
	}
	var told wal.LSN
	for asked := true; ; {
		grown := s.feed.nextRound()
		behind, err := s.advance(ctx, flush)
		if err != nil {
			return err
		}
		at, silent := max(wal.LSN(s.read.Load()), s.from), s.silence.isHalfOver()
		if asked || silent || at > told && !behind {
			s.keepAlive(at, silent)
			told = at
		}
		if err := flush(1); err != nil {
			return err
		}
		pause := s.silence.checkEvery(time.Second)
		if behind {
			pause = 0
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.asked:
			asked = true
			continue
		case <-grown:
		case <-time.After(pause):
		}
		asked = false
	}
}

// advance encodes the next chunks of the log, and reports whether there are more.
func (s *Stream) advance(ctx context.Context, flush func(least int) error) (more bool, err error) {
	at := wal.LSN(s.read.Load())
	resume := s.silence.suspend()
	rows, err := s.feed.store.read(ctx, readSQL, int64(at), pieceBytes)
	if resume(); passes(err) || err == nil && number(rows[0][0]) <= at {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, chunk := range rows {
		if chunk[1] == nil || number(chunk[1]) != at {
			return false, s.lost()
		}
		entries, err := s.unpack(ctx, chunk[2], number(chunk[3]), int(number(chunk[4])))
		for err == nil && len(entries) > 0 {
			var next entry.Entry
			if next, entries, err = entry.Cut(entries); err == nil {
				err = s.encoder.Take(at, next)
			}
			if at += entry.Overhead + wal.LSN(len(next)); err == nil {
				s.read.Store(uint64(at))
				err = flush(sendBytes)
			}
		}
		if err != nil {
			return false, err
		}
	}
	return at < number(rows[0][0]), nil
}

func (s *Stream) lost() error {
	return sqlerr.New("55000", `can no longer get changes from replication slot "%s"`, s.slot)
}

// unpack reads the rest of the chunk that ends at beyond, and returns its entries.
func (s *Stream) unpack(ctx context.Context, packed []byte, beyond wal.LSN, size int) ([]byte, error) {
	defer s.silence.suspend()()
	for packed = slices.Clip(packed); len(packed) < size; {
		var rows [][][]byte
		err := persist(ctx, func() (err error) {
			rows, err = s.feed.store.read(ctx, "SELECT substr(entries, $2, $3) FROM sluice.feed_log WHERE beyond = $1", int64(beyond), len(packed)+1, pieceBytes)
			return err
		})
		if err != nil || len(rows) == 0 {
			return nil, cmp.Or(err, s.lost())
		}
		packed = append(slices.Grow(packed, size-len(packed)), rows[0][0]...)
	}
	return s2.Decode(nil, packed)
}

func appendNow(b []byte) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(time.Now().UnixMicro()-pgoutput.Epoch))
}

func (s *Stream) emit(at wal.LSN, message []byte) {
	b, start := pgwire.Begin(s.unsent, 'd')
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, 'w'), uint64(at)), uint64(at))
	s.unsent = pgwire.End(append(appendNow(b), message...), start)
}

func (s *Stream) keepAlive(at wal.LSN, wantsReply bool) {
	b, start := pgwire.Begin(s.unsent, 'd')
	b = append(appendNow(binary.BigEndian.AppendUint64(append(b, 'k'), uint64(at))), 0)
	if wantsReply {
		b[len(b)-1] = 1
	}
	s.unsent = pgwire.End(b, start)
}
