package replicate

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// maxReport is above the size of any message that a receiver sends.
const maxReport = 256

// sender is one standby's connection, once it streams.
type sender struct {
	stream *Stream
	member int
	conn   net.Conn
	end    context.CancelCauseFunc
	wake   chan struct{}
	// offered is how far it may send, and sent how far it has begun to.
	offered, sent atomic.Uint64
	// unverified is the Reader's.
	unverified atomic.Uint64
	pinged     atomic.Bool
}

func (k *sender) offer(upTo wal.LSN) {
	k.offered.Store(uint64(upTo))
	signal(k.wake)
}

// Serve answers a receiver's START_REPLICATION on the Stream's timeline. It
// returns when the connection is of no more use. A refusal is the error's text, for the receiver's log.
func (s *Stream) Serve(conn net.Conn, slot string, start wal.LSN) error {
	ctx, end := context.WithCancelCause(s.ctx)
	defer end(nil)
	k := &sender{stream: s, conn: conn, end: end, wake: make(chan struct{}, 1)}
	k.sent.Store(uint64(start))
	flushed, err := s.poll(ctx)
	if err != nil {
		return err
	}
	if start > flushed {
		return fmt.Errorf("requested starting point %s is ahead of the WAL flush position of this server %s", start, flushed)
	}
	if err := s.attach(k, slot, start); err != nil {
		return err
	}
	defer s.detach(k)
	// Text mode, and no columns.
	if _, err := conn.Write(pgwire.Append(nil, 'W', []byte{0, 0, 0})); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	go func() { end(k.listen()) }()
	return k.send(ctx)
}

func (s *Stream) attach(k *sender, slot string, start wal.LSN) (err error) {
	s.change(func() {
		k.member = s.admitted(slot)
		if k.member < 0 {
			err = fmt.Errorf("replication slot %q does not exist", slot)
			return
		}
		place := &s.places[k.member]
		if place.sender != nil {
			place.sender.end(errors.New("the standby has connected again"))
		}
		place.sender = k
		s.schedule.attach(k.member, start)
	})
	return err
}

func (s *Stream) detach(k *sender) {
	s.change(func() {
		if place := &s.places[k.member]; place.sender == k {
			place.sender = nil
			place.leftBehind = uint64(s.schedule.flushed-s.schedule.standbys[k.member].Flushed) > s.config.KeptBytes/2
			s.schedule.detach(k.member)
		}
	})
}

// send writes what is offered. It alone blocks on a slow standby.
func (k *sender) send(ctx context.Context) error {
	log := k.stream.Reader(wal.LSN(k.sent.Load()))
	defer log.Close()
	buffer := make([]byte, 0, MessageSize)
	for {
		offered := wal.LSN(k.offered.Load())
		message, err := log.AppendMessage(buffer, offered, offered)
		if err != nil {
			return err
		}
		k.unverified.Store(uint64(log.log.Unverified()))
		k.sent.Store(uint64(log.At()))
		switch {
		case len(message) > 0:
		case k.pinged.Swap(false):
			message = appendKeepalive(buffer, log.At())
		default:
			// A flush may end within a record, and somebody may wait for that position.
			if log.At() < offered {
				k.stream.Want(offered + 1)
			}
			select {
			case <-k.wake:
				continue
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if _, err := k.conn.Write(message); err != nil {
			return err
		}
	}
}

// listen takes the standby's reports.
func (k *sender) listen() error {
	in := bufio.NewReaderSize(k.conn, 4*maxReport)
	var last Progress
	for {
		message, err := peekMessage(in)
		if err != nil {
			return err
		}
		report, ping, err := decodeReport(message)
		if err != nil {
			return err
		}
		_, _ = in.Discard(len(message))
		if ping {
			k.pinged.Store(true)
			signal(k.wake)
		}
		sent := wal.LSN(k.sent.Load())
		report = Progress{Flushed: min(report.Flushed, sent), Replayed: min(report.Replayed, sent)}
		// Only replay can vouch for those bytes, and so for any behind them.
		if report.Replayed < wal.LSN(k.unverified.Load()) {
			report.Flushed = min(report.Flushed, report.Replayed)
		}
		if report.Flushed <= last.Flushed && report.Replayed <= last.Replayed {
			continue
		}
		last = report
		k.acknowledge(report)
	}
}

func (k *sender) acknowledge(report Progress) {
	s := k.stream
	s.advance(func() {
		if s.places[k.member].sender == k {
			s.schedule.acknowledge(alarm.Now(), k.member, report)
		}
	})
}

func peekMessage(in *bufio.Reader) (pgwire.Message, error) {
	header, err := in.Peek(pgwire.HeaderSize)
	if err != nil {
		return nil, err
	}
	size := pgwire.Size(header)
	if size < pgwire.HeaderSize || size > maxReport {
		return nil, fmt.Errorf("a standby sent a message of %d bytes", size)
	}
	return in.Peek(size)
}

// decodeReport reads a receiver's message. One that tells of no progress gives the zero Progress.
func decodeReport(m pgwire.Message) (report Progress, ping bool, err error) {
	const statusSize = 34
	body := m.Body()
	switch {
	case m.Type() != 'd':
		return report, false, io.EOF // CopyDone or Terminate
	case len(body) > 0 && body[0] == 'h': // feedback, which is off
		return report, false, nil
	case len(body) != statusSize || body[0] != 'r':
		return report, false, errors.New("a standby sent a malformed report")
	}
	report.Flushed = wal.LSN(binary.BigEndian.Uint64(body[9:]))
	report.Replayed = wal.LSN(binary.BigEndian.Uint64(body[17:]))
	return report, body[33] != 0, nil
}

func appendKeepalive(b []byte, end wal.LSN) []byte {
	b, start := pgwire.Begin(b, 'd')
	b = binary.BigEndian.AppendUint64(append(b, 'k'), uint64(end))
	b = binary.BigEndian.AppendUint64(b, 0)
	return pgwire.End(append(b, 0), start)
}
