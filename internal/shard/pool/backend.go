// Package pool owns a shard's connections to PostgreSQL and speaks its
// extended protocol on raw bytes.
//
// A Backend has one user from when it is granted until Put. It cannot be made to forget
// all that a session has done on it, so its history decides who else may have it (history.go).
//
// Users' functions run on these backends and can replace any prepared statement
// whose name they know. Names are therefore random, and ordinary roles cannot list them.
package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/procfile"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxMessage is the largest row that can be relayed.
	MaxMessage = link.MaxPayload - 1<<20

	smallBuffer = 16 << 10
	bulkBuffer  = 256 << 10
	// inlineWrite fits a socket's buffer. A larger write could block while
	// PostgreSQL waits for its own output to be read.
	inlineWrite = 64 << 10
)

// ErrTooLarge reports a message above MaxMessage.
var ErrTooLarge = errors.New("a row is larger than the 511 MiB that Sluice relays")

// Server is one run of PostgreSQL.
type Server struct {
	Dial     func(context.Context) (net.Conn, error)
	DataDir  string
	Database string

	imports imports
	costly  costly
	drawers drawers
	// examined is the last schema version whose declarations were read.
	examined atomic.Uint64
	declared atomic.Pointer[declarations]
}

// Backend is one connection to PostgreSQL.
type Backend struct {
	conn   *socket.Local
	server *Server
	role   string
	pid    int
	guest  *cores.Guest // nil until it has logged in

	in         []byte
	start, end int // the unread part of in
	out        []byte
	unsent     bool // Send has left out for the next read to write
	status     byte // from the last ReadyForQuery
	broken     bool
	gate       Gate

	statements statements
	literals   literals
	history    history
	loan       loan
	// lasting has the settings that it has between transactions.
	lasting *Profile
	// folded are the settings that its plans may hold, once it is no longer unfolding.
	folded    string
	unfolding bool
	// discards counts the DISCARD PLANS in this pipeline that have yet to complete.
	discards int
	// stretch is the one whose values currval gives, and nextStretch the one after what is queued (draws.go).
	stretch, nextStretch uint64

	importFile *importFile
	// io is nil until PagesRead is called.
	io *procfile.File

	// These belong to the pool.
	epoch     uint64
	idleSince time.Time
	// loans counts up to seasoned.
	loans int
}

// Superuser is the role of the node's own work.
const Superuser = "postgres"

// Connect logs in as role. Settings given here outrank the role's own defaults and survive RESET ALL.
func (s *Server) Connect(ctx context.Context, role string, settings map[string]string) (*Backend, error) {
	dialled, err := s.Dial(ctx)
	if err != nil {
		return nil, err
	}
	conn, err := socket.TakeLocal(dialled)
	if err != nil {
		return nil, err
	}
	b := &Backend{conn: conn, server: s, role: role, lasting: plain, in: make([]byte, smallBuffer)}
	b.statements.reset()
	startup := pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersionNumber,
		Parameters:      map[string]string{"user": role, "database": s.Database},
	}
	maps.Copy(startup.Parameters, settings)
	if role == Superuser { // users may have namesakes of built-in functions and operators in any other schema
		startup.Parameters["search_path"] = "pg_catalog, pg_temp"
	}
	if b.out, err = startup.Encode(nil); err == nil {
		defer context.AfterFunc(ctx, b.Disconnect)()
		b.Send()
		_, err = b.Await()
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.guest = cores.Invite(b.pid)
	return b, nil
}

// Close ends the connection, which rolls back its transaction.
func (b *Backend) Close() {
	b.broken = true
	_ = b.conn.Close()
	if b.guest != nil {
		b.guest.Leave()
	}
	if b.io != nil {
		b.io.Close()
		b.io = nil
	}
	if b.importFile != nil {
		b.importFile.remove()
		b.importFile = nil
	}
}

// Disconnect makes the backend's user fail. Any goroutine may call it.
func (b *Backend) Disconnect() { _ = b.conn.Close() }

// PID returns the backend's process id.
func (b *Backend) PID() int { return b.pid }

// PagesRead returns how many the backend has had from the disk, and not from any cache. It is zero if Linux does not tell.
func (b *Backend) PagesRead() int {
	const pageSize = 8 << 10
	if b.broken {
		return 0
	}
	if b.io == nil {
		b.io = new(procfile.Open(fmt.Sprintf("/proc/%d/io", b.pid)))
	}
	_, count, _ := strings.Cut(b.io.Read(make([]byte, 256)), "\nread_bytes:")
	return int(procfile.Field(count, 0) / pageSize)
}

// InTransaction reports whether the last ReadyForQuery left a transaction block open.
func (b *Backend) InTransaction() bool { return b.status != 'I' }

// CanCommit reports whether the last ReadyForQuery left a transaction that has not failed.
func (b *Backend) CanCommit() bool { return b.status == 'T' }

// Broken reports whether the connection is lost.
func (b *Backend) Broken() bool { return b.broken }

// Interrupt cancels the running statement, if there is one. Any goroutine may
// call it. The signal is pending when it returns, and PostgreSQL drops it on
// reading its next message, so it cannot hit anything sent later.
func (b *Backend) Interrupt() { _ = syscall.Kill(b.pid, syscall.SIGINT) }

// Roam lets the backend run on any processor until the next Send. Any goroutine may call it.
func (b *Backend) Roam() { b.guest.Free() }

// Favour gives the backend more of a crowded machine for a moment.
func (b *Backend) Favour() { b.guest.Favour() }

// QueueSync ends a pipeline.
func (b *Backend) QueueSync() { b.out = pgwire.Append(b.out, 'S', nil) }

// QueueFlush asks for the replies so far.
func (b *Backend) QueueFlush() { b.out = pgwire.Append(b.out, 'H', nil) }

// Detach returns what is queued, for the caller to Write.
func (b *Backend) Detach() []byte {
	out := b.out
	b.out = nil
	return out
}

// Write sends raw messages. Another goroutine may be reading. A failure shows up in Next.
func (b *Backend) Write(messages []byte) {
	if _, err := b.conn.Write(messages); err != nil {
		_ = b.conn.Close()
	}
}

// Send has the backend run what is queued, beside the node. That begins only with the next call of Next or Push.
func (b *Backend) Send() {
	if b.guest != nil {
		b.guest.Call()
	}
	if len(b.out) > inlineWrite {
		go b.Write(b.Detach())
		return
	}
	b.unsent = len(b.out) > 0
}

// Push writes what Send has left, for a caller that is about to wait for something else.
func (b *Backend) Push() {
	if b.unsent {
		b.Write(b.takeUnsent())
	}
}

func (b *Backend) takeUnsent() (messages []byte) {
	if b.unsent {
		messages, b.out, b.unsent = b.out, b.out[:0], false
	}
	return messages
}

// Buffered reports whether Next can return without reading.
func (b *Backend) Buffered() bool {
	return b.end-b.start >= pgwire.HeaderSize && b.end-b.start >= pgwire.Size(b.in[b.start:])
}

// Next returns the next message, which is valid until the next call.
func (b *Backend) Next() (pgwire.Message, error) {
	for {
		if m, err := b.next(); err != nil || !tellsSecrets(m) {
			return m, err
		}
	}
}

func (b *Backend) next() (pgwire.Message, error) {
	for !b.Buffered() {
		if err := b.fill(); err != nil {
			b.Close()
			return nil, err
		}
	}
	size := pgwire.Size(b.in[b.start:])
	m := pgwire.Message(b.in[b.start : b.start+size])
	b.start += size
	switch m.Type() {
	case '1':
		b.statements.parsed()
	case 'S': // ParameterStatus, such as TimeZone or DateStyle
		b.statements.suspect = b.statements.suspect || b.loan.traced
	case 'C':
		b.completed(m.Body())
	case 'E':
		b.failed(m.Body())
	case 'K':
		b.pid = int(binary.BigEndian.Uint32(m.Body()))
	case 'Z':
		b.status = m.Body()[0]
		b.nextStretch, b.discards = b.stretch, 0
		b.statements.synced()
		b.judgeLiterals()
	}
	return m, nil
}

func (b *Backend) fill() error {
	unread := b.in[b.start:b.end]
	need := smallBuffer
	if b.end == len(b.in) {
		need = bulkBuffer
	}
	if len(unread) >= pgwire.HeaderSize {
		need = max(need, pgwire.Size(unread))
	}
	switch {
	case need > MaxMessage:
		return ErrTooLarge
	case need > len(b.in) || len(b.in) > bulkBuffer && len(unread) == 0:
		if !b.passGate(unread, need) {
			return b.skip(need - len(unread))
		}
		b.in = append(make([]byte, 0, need), unread...)[:need]
	case b.start > 0:
		copy(b.in, unread)
	}
	if b.gate != nil && b.nearsEnd(len(unread)) {
		b.gate.AwaitEnd()
	}
	n, err := b.conn.Ask(b.takeUnsent(), b.in[len(unread):])
	b.start, b.end = 0, len(unread)+n
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Reply sums up the answers to a pipeline of the node's own statements.
type Reply struct {
	// Completed counts the statements that ran to their end.
	Completed int
	// Value is the first column of the last row, or nil.
	Value []byte
	// Warnings holds the text of notices.
	Warnings []string
}

// Run ends the queued pipeline, sends it and awaits it.
func (b *Backend) Run() (Reply, error) {
	b.QueueSync()
	b.Send()
	return b.Await()
}

// Await reads up to ReadyForQuery. PostgreSQL's errors come as *sqlerr.Error.
func (b *Backend) Await() (Reply, error) {
	var reply Reply
	var failure error
	for {
		m, err := b.Next()
		if err != nil {
			return reply, errors.Join(failure, err)
		}
		switch m.Type() {
		case 'C':
			reply.Completed++
		case 'D':
			reply.Value = append(reply.Value[:0], pgwire.FirstValue(m)...)
		case 'N':
			reply.Warnings = append(reply.Warnings, sqlerr.Decode(m.Body()).Message)
		case 'E':
			failure = sqlerr.Decode(m.Body())
		case 'Z':
			return reply, failure
		}
	}
}
