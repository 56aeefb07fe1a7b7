// Package follow reads a logical slot with pgoutput, from PostgreSQL or from a gateway.
package follow

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	statusEvery = time.Second
	// silenceLimit is how long a server may leave the requests for a keepalive unanswered.
	silenceLimit = time.Minute
	// readAhead is how many events may wait for their reader.
	readAhead = 256
)

// ErrSilent ends a stream whose server has not answered for a minute.
var ErrSilent = errors.New("the replication stream has gone silent")

// LSN is a position in a stream.
type LSN = pglogrepl.LSN

// Connect opens a replication connection.
func Connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	config = config.Copy()
	config.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, config)
}

// Event is a message of pgoutput's or, without one, a keepalive.
type Event struct {
	Message pglogrepl.Message
	// Through, unless zero, comes between transactions, and says that all which end up to there have been given.
	Through LSN
}

// Stream is a slot that is being read.
type Stream struct {
	// Events is closed when the stream has failed. Close then says why.
	Events    <-chan Event
	confirmed atomic.Uint64
	cancel    context.CancelFunc
	err       error
}

// Open starts a Stream, which must be closed. The slot and its publication have the same name, which needs no quotes.
func Open(ctx context.Context, config *pgconn.Config, name string, from LSN) *Stream {
	ctx, cancel := context.WithCancel(ctx)
	events := make(chan Event, readAhead)
	s := &Stream{Events: events, cancel: cancel}
	go func() {
		defer close(events)
		var conn *pgconn.PgConn
		if conn, s.err = Connect(ctx, config); s.err != nil {
			return
		}
		options := []string{"proto_version '1'", "publication_names '" + name + "'"}
		if s.err = pglogrepl.StartReplication(ctx, conn, name, from, pglogrepl.StartReplicationOptions{PluginArgs: options}); s.err == nil {
			s.err = s.read(ctx, conn, events)
		}
		_ = conn.Close(ctx)
	}()
	return s
}

// Confirm lets the server forget all up to a position.
func (s *Stream) Confirm(at LSN) { s.confirmed.Store(uint64(at)) }

// Close ends the stream, and returns its error.
func (s *Stream) Close() error {
	s.cancel()
	for open := true; open; {
		_, open = <-s.Events
	}
	return s.err
}

func (s *Stream) read(ctx context.Context, conn *pgconn.PgConn, events chan<- Event) error {
	var waiting *Event
	var d decoder
	for heard := time.Now(); time.Since(heard) < silenceLimit; {
		period, cancel := context.WithTimeout(ctx, statusEvery)
		var err error
		for err == nil && period.Err() == nil {
			if waiting == nil {
				waiting, err = d.next(period, conn)
				continue
			}
			select {
			case events <- *waiting:
				waiting = nil
			case <-period.Done():
			}
			heard = time.Now()
		}
		if cancel(); ctx.Err() != nil || err != nil && !pgconn.Timeout(err) {
			return errors.Join(ctx.Err(), err)
		}
		status := pglogrepl.StandbyStatusUpdate{WALWritePosition: LSN(s.confirmed.Load()), ReplyRequested: waiting == nil}
		if err := pglogrepl.SendStandbyStatusUpdate(ctx, conn, status); err != nil {
			return err
		}
	}
	return ErrSilent
}

type decoder struct{ inTransaction bool }

// next returns nil for a message that is no event.
func (d *decoder) next(ctx context.Context, conn *pgconn.PgConn) (*Event, error) {
	received, err := conn.ReceiveMessage(ctx)
	if e, failed := received.(*pgproto3.ErrorResponse); failed {
		return nil, pgconn.ErrorResponseToPgError(e)
	}
	copied, ok := received.(*pgproto3.CopyData)
	if !ok || len(copied.Data) == 0 {
		return nil, err
	}
	if copied.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(copied.Data[1:])
		if d.inTransaction {
			return new(Event), err
		}
		return &Event{Through: keepalive.ServerWALEnd}, err
	}
	data, err := pglogrepl.ParseXLogData(bytes.Clone(copied.Data[1:]))
	if err != nil {
		return nil, err
	}
	var e Event
	switch e.Message, err = pglogrepl.Parse(data.WALData); m := e.Message.(type) {
	case *pglogrepl.BeginMessage:
		d.inTransaction = true
	case *pglogrepl.CommitMessage:
		d.inTransaction, e.Through = false, m.TransactionEndLSN
	}
	return &e, err
}
