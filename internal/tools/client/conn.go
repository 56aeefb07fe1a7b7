// Package client is the PostgreSQL client of the tools that judge Sluice.
//
// A load generator shares its cores with the servers, so after pgconn has
// logged in, a Conn speaks the protocol itself: one write for each batch, and
// no allocation or decoding for a row until a column is asked for. It also
// keeps the rows that came before an error, which drivers throw away.
//
// A Conn or Session belongs to one goroutine at a time.
package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	idParameter = "sluice.transaction_id"

	firstBuffer  = 2 << 10
	streamBuffer = 256 << 10
	maxMessage   = 64 << 20
)

// ErrLost marks an error after which the connection is gone, and with it any answer still due.
var ErrLost = errors.New("connection lost")

// Conn is one connection.
type Conn struct {
	// Literal sends statements as text in a Query message instead of preparing them.
	Literal bool
	// Timeout, unless zero, gives up the connection after a silence of one to two times this long.
	Timeout time.Duration
	// Trips counts the times that it has waited for the server.
	Trips int

	socket   net.Conn
	lost     bool
	deadline time.Time
	status   byte
	id       []byte

	out      []byte
	prepared []bool
	parsing  []int // statements whose Parse awaits its reply

	in         []byte
	start, end int // the unread part of in
	rows       []Row
	claimed    int // how many of rows belong to results
	results    []Result
}

// Connect logs in.
func Connect(ctx context.Context, config *pgconn.Config) (*Conn, error) {
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if conn.ParameterStatus(idParameter) == "" { // the first answer brings it
		if err := conn.Ping(ctx); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
	}
	// After a slow write pgconn leaves a goroutine reading, which would take the first reply.
	if err := conn.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return &Conn{socket: raw.Conn, status: raw.TxStatus, id: []byte(raw.ParameterStatuses[idParameter]), in: make([]byte, firstBuffer)}, nil
}

// Close logs out.
func (c *Conn) Close() {
	if !c.lost {
		_, _ = c.socket.Write([]byte{'X', 0, 0, 0, 4})
		_ = c.lose(nil)
	}
}

// Interrupt breaks the connection. Unlike the other methods, it may be called from any goroutine.
func (c *Conn) Interrupt() { _ = c.socket.Close() }

// Lost reports whether the connection is gone.
func (c *Conn) Lost() bool { return c.lost }

// TransactionID returns the id of the open transaction, or of the next that begins a block or writes.
// It is empty unless the server is Sluice. It is valid until the connection sends again.
func (c *Conn) TransactionID() []byte { return c.id }

// Add appends a statement to the batch that Send will send.
func (c *Conn) Add(s *Statement, args ...int64) {
	if c.Literal {
		if len(c.out) == 0 {
			c.out, _ = pgwire.Begin(c.out, 'Q')
		} else {
			c.out = append(c.out, ';')
		}
		c.out = s.appendLiteral(c.out, args)
		return
	}
	for len(c.prepared) <= s.number {
		c.prepared = append(c.prepared, false)
	}
	if !c.prepared[s.number] {
		c.prepared[s.number] = true
		c.parsing = append(c.parsing, s.number)
		c.out = s.appendParse(c.out)
	}
	c.out = s.appendExecute(c.out, args)
}

// Send sends the batch and returns a result for each statement. With an error, it returns those that came first.
func (c *Conn) Send() ([]Result, error) { return c.SendEach(nil) }

// SendEach is Send, but hands the rows to each as they arrive, unless each is
// nil. An error from each gives up the connection and is returned as it is.
func (c *Conn) SendEach(each func(Row) error) ([]Result, error) {
	if c.Literal {
		c.out = pgwire.End(append(c.out, 0), 0)
	} else {
		c.Sync()
	}
	return c.exchange(each, nil)
}

// Prepared reports whether the server has parsed s.
func (c *Conn) Prepared(s *Statement) bool { return s.number < len(c.prepared) && c.prepared[s.number] }

// Sync ends a batch of statements that are Prepared, without sending it. Each Sync needs one Receive.
func (c *Conn) Sync() { c.out = append(c.out, 'S', 0, 0, 0, 4) }

// Receive sends any batches that are waiting, and returns the results of the first that is unanswered.
func (c *Conn) Receive() ([]Result, error) { return c.exchange(nil, nil) }

// Do sends a batch that ends with s, and returns the last result.
func (c *Conn) Do(s *Statement, args ...int64) (Result, error) {
	c.Add(s, args...)
	return last(c.Send())
}

// Query sends sql as it stands, and returns the last result.
func (c *Conn) Query(sql string) (Result, error) { return c.Stream(sql, nil) }

// Stream is Query, with rows handed over as in SendEach.
func (c *Conn) Stream(sql string, each func(Row) error) (Result, error) {
	c.out = pgwire.Append(c.out, 'Q', pgwire.AppendString(nil, sql))
	return last(c.exchange(each, nil))
}

// CopyIn runs a COPY FROM STDIN. fill appends more input to its argument, and nothing at the end.
func (c *Conn) CopyIn(sql string, fill func([]byte) []byte) (Result, error) {
	c.out = pgwire.Append(c.out, 'Q', pgwire.AppendString(nil, sql))
	return last(c.exchange(nil, fill))
}

// Rollback ends the open transaction, if there is one.
func (c *Conn) Rollback() error {
	if c.lost || c.status == 'I' {
		return nil
	}
	_, err := c.Query("ROLLBACK")
	return err
}

func last(results []Result, err error) (Result, error) {
	if len(results) == 0 {
		return Result{}, err
	}
	return results[len(results)-1], err
}

func (c *Conn) exchange(each func(Row) error, fill func([]byte) []byte) ([]Result, error) {
	c.Trips++
	c.rows, c.claimed, c.results = c.rows[:0], 0, c.results[:0]
	if c.start == c.end {
		c.start, c.end = 0, 0
	}
	err := c.flush()
	if err == nil {
		err = c.receive(each, fill)
	}
	// The server skips what follows an error, Parse messages included.
	for _, number := range c.parsing {
		c.prepared[number] = false
	}
	c.parsing = c.parsing[:0]
	if len(c.rows) > c.claimed {
		c.results = append(c.results, Result{Rows: c.rows[c.claimed:]})
	}
	return c.results, err
}

// receive reads up to ReadyForQuery.
func (c *Conn) receive(each func(Row) error, fill func([]byte) []byte) (failure error) {
	for {
		m, err := c.next(each != nil)
		if err != nil {
			return c.lose(errors.Join(failure, err))
		}
		switch body := m.Body(); m.Type() {
		case 'D', 'd':
			row := Row{body, m.Type() == 'd'}
			if each == nil {
				c.rows = append(c.rows, row)
			} else if err := each(row); err != nil {
				_ = c.lose(nil)
				return err
			}
		case 'C':
			c.complete(bytes.TrimSuffix(body, []byte{0}))
		case '1':
			if len(c.parsing) == 0 {
				_ = c.lose(nil)
				return errors.New("the server answered a Parse twice")
			}
			c.parsing = c.parsing[1:]
		case 'S':
			if id, ok := bytes.CutPrefix(body, []byte(idParameter+"\x00")); ok {
				c.id = append(c.id[:0], bytes.TrimSuffix(id, []byte{0})...)
			}
		case 'E':
			failure = sqlerr.Decode(body)
		case 'G':
			if err := c.copyIn(fill); err != nil {
				return err
			}
		case 'Z':
			c.status = m[len(m)-1]
			return failure
		}
	}
}

func (c *Conn) complete(tag []byte) {
	count := max(0, parseInt(tag[bytes.LastIndexByte(tag, ' ')+1:]))
	c.results = append(c.results, Result{Rows: c.rows[c.claimed:], Count: count, Complete: true})
	c.claimed = len(c.rows)
}

func (c *Conn) copyIn(fill func([]byte) []byte) error {
	for fill != nil {
		c.out, _ = pgwire.Begin(c.out, 'd')
		if c.out = fill(c.out); len(c.out) == pgwire.HeaderSize {
			break
		}
		c.out = pgwire.End(c.out, 0)
		if err := c.flush(); err != nil {
			return err
		}
	}
	c.out = pgwire.Append(c.out[:0], 'c', nil)
	return c.flush()
}

func (c *Conn) flush() error {
	c.extendDeadline()
	_, err := c.socket.Write(c.out)
	c.out = c.out[:0]
	if err != nil {
		return c.lose(err)
	}
	return nil
}

// extendDeadline moves the deadline only now and then, because each move costs a timer update.
func (c *Conn) extendDeadline() {
	if c.Timeout > 0 && time.Until(c.deadline) < c.Timeout {
		c.deadline = time.Now().Add(2 * c.Timeout)
		_ = c.socket.SetDeadline(c.deadline)
	}
}

// next returns the next message. Unless streaming, earlier messages of the batch stay valid.
func (c *Conn) next(streaming bool) (pgwire.Message, error) {
	for {
		unread := c.in[c.start:c.end]
		if m, _ := pgwire.Cut(unread); m != nil {
			c.start += len(m)
			return m, nil
		}
		if len(unread) >= pgwire.HeaderSize && (pgwire.Size(unread) < pgwire.HeaderSize || pgwire.Size(unread) > maxMessage) {
			return nil, fmt.Errorf("message of %d bytes", pgwire.Size(unread))
		}
		if c.end == len(c.in) {
			if !streaming || len(c.in) < streamBuffer || c.start == 0 {
				c.in = make([]byte, max(min(2*len(c.in), streamBuffer), 2*len(unread)))
			}
			c.start, c.end = 0, copy(c.in, unread)
		}
		c.extendDeadline()
		n, err := c.socket.Read(c.in[c.end:])
		if c.end += n; n == 0 && err != nil {
			return nil, err
		}
	}
}

func (c *Conn) lose(cause error) error {
	c.lost = true
	_ = c.socket.Close()
	return fmt.Errorf("%w: %w", ErrLost, cause)
}
