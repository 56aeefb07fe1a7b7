package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/feed"
	"github.com/sluicedb/sluice/internal/gateway/feed/command"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

// replication is what a session has if it was opened with replication=database. It then takes commands as well as SQL.
type replication struct {
	*feed.Consumer
	since time.Time
	// release gives up the snapshot of the last new slot.
	release func()
}

// snapshotName has a timestamp, and the version of a catalog from before it.
const snapshotName = "%X-%X-%d"

// mayReplicate refuses a role without REPLICATION.
func mayReplicate(role *catalog.Role, action string) error {
	if role != nil && role.Replicates {
		return nil
	}
	e := sqlerr.New("42501", "permission denied to %s", action)
	e.Detail = "Only roles with the REPLICATION attribute may do that."
	return e
}

func (r *replication) close() {
	if r != nil {
		r.release()
		r.Close()
	}
}

// ownSlotWait bounds a wait for the feed that may be one for the transaction itself. No search for deadlocks sees that.
const ownSlotWait = 10 * time.Second

// feedPosition returns a position from which the feed has every commit that the transaction's later reads may lack.
func (s *session) feedPosition() (wal.LSN, error) {
	ctx := s.env.Context
	if s.tx.position != 0 {
		e := sqlerr.New("55P03", "the change feed has not moved for %v", ownSlotWait)
		e.Hint = "It waits for a transaction that has made a slot. Make each slot in a transaction of its own."
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, ownSlotWait, e)
		defer cancel()
	}
	snapshot := s.tx.snapshot
	var err error
	if snapshot.IsZero() && s.started() {
		if snapshot, err = s.txn.Horizon(); err != nil {
			return 0, err
		}
	}
	at, err := s.server.feed.Position(ctx, snapshot)
	if err != nil {
		return 0, why(ctx, err)
	}
	s.tx.position = at
	return at, nil
}

// replicate runs the text of a Query message, if it is a replication command.
func (s *session) replicate(text string) (was bool, err error) {
	if !s.tx.open {
		s.replication.release()
	}
	c, err := command.Parse(text)
	if c == nil || err != nil {
		return err != nil, err
	}
	if s.open(); s.tx.failed {
		return true, errFailedBlock
	}
	s.showStatement(text, time.Time{})
	if err = s.confirmLogin(); err != nil {
		return true, err
	}
	if _, err = s.refresh(); err == nil {
		err = mayReplicate(s.env.Catalog.Role(s.user), "run replication commands")
	}
	if err == nil {
		err = s.runCommand(c)
	}
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Where != "" {
		e.Where = "" // which names Sluice's own functions
	}
	if err != nil {
		return true, why(s.env.Context, err)
	}
	s.complete(string(c.Verb))
	return true, s.sync()
}

func (s *session) runCommand(c *command.Command) error {
	switch c.Verb {
	case command.Identify:
		system, at, err := s.replication.Identify(s.env.Context)
		if err == nil && s.tx.queried {
			at, err = s.feedPosition()
		}
		if err != nil {
			return err
		}
		row := appendColumn(oneColumn("systemid", pgtype.TextOID), "timeline", pgtype.Int4OID)
		return s.giveRow(appendTexts(row, "xlogpos", "dbname"), system, 1, at.String(), database)
	case command.Create:
		return s.createSlot(c, s.env.Catalog)
	case command.Drop:
		return s.replication.DropSlot(s.env.Context, c.Slot, c.Wait)
	default:
		return s.stream(c)
	}
}

func appendTexts(row pgwire.Message, names ...string) pgwire.Message {
	for _, name := range names {
		row = appendColumn(row, name, pgtype.TextOID)
	}
	return row
}

func (s *session) giveRow(description pgwire.Message, values ...any) error {
	row, err := encodeRows(description, nil, [][]any{values})
	if err != nil {
		return err
	}
	return s.result(append(description, row...))
}

func (s *session) createSlot(c *command.Command, cat *catalog.Catalog) error {
	if c.Snapshot == command.Use {
		if err := s.mayTakeSnapshot("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use')"); err != nil {
			return err
		}
	} else if s.tx.queried {
		return sqlerr.New("25001", "CREATE_REPLICATION_SLOT must be called before any query")
	}
	slot, err := s.replication.CreateSlot(s.env.Context, c.Slot, c.Temporary)
	if err != nil {
		return err
	}
	s.replication.release()
	limit := time.AfterFunc(s.server.config.Limits.TransactionAge, slot.Release)
	s.replication.release = func() { limit.Stop(); slot.Release() }
	var name any
	switch c.Snapshot {
	case command.Use:
		s.takeSnapshot(slot.Snapshot, cat)
	case command.Export:
		name = fmt.Sprintf(snapshotName, slot.Snapshot.Tick, slot.Snapshot.Counter, cat.Version)
	case command.Nothing:
		s.replication.release()
	}
	return s.giveRow(appendTexts(nil, "slot_name", "consistent_point", "snapshot_name", "output_plugin"), c.Slot, slot.Position, name, "pgoutput")
}

func (s *session) mayTakeSnapshot(command string) error {
	switch {
	case !s.inBlock() || s.tx.queried || len(s.tx.savepoints) > 0:
		return sqlerr.New("25001", "%s must be called in a transaction block, before any query", command)
	case s.tx.isolation != repeatableRead && s.tx.isolation != serializable:
		return sqlerr.Unsupported("Begin it with ISOLATION LEVEL REPEATABLE READ.", "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ")
	}
	return nil
}

func (s *session) takeSnapshot(at timestamp.Timestamp, before *catalog.Catalog) {
	s.tx.snapshot, s.tx.first, s.tx.queried, s.tx.readOnly = at, before, true, true
}

// importSnapshot runs SET TRANSACTION SNAPSHOT.
func (s *session) importSnapshot(name string) error {
	if err := s.mayTakeSnapshot("SET TRANSACTION SNAPSHOT"); err != nil {
		return err
	}
	if _, err := s.refresh(); err != nil {
		return err
	}
	cat := s.env.Catalog
	now, err := s.server.config.Oracle.Tick(s.env.Context)
	if err != nil {
		return why(s.env.Context, err)
	}
	var at timestamp.Timestamp
	var version uint64
	// A timestamp that no survey has had could push the shards' clocks.
	if _, err := fmt.Sscanf(name, snapshotName, &at.Tick, &at.Counter, &version); err != nil || at.IsZero() || at.Tick >= now.Tick {
		return sqlerr.New("22023", `invalid snapshot identifier: "%s"`, name)
	}
	if err := mayReplicate(cat.RoleByOID(s.userOID), "use a slot's snapshot"); err != nil {
		return err
	}
	if version != cat.Version {
		return sqlerr.New("55000", "the schema has changed since the snapshot was exported")
	}
	s.takeSnapshot(at, cat)
	return nil
}

// stream runs START_REPLICATION. Meanwhile the session only reads, and the Output is the stream's.
func (s *session) stream(c *command.Command) error {
	if s.settings.Current.Charset != nil {
		return sqlerr.Unsupported("Set client_encoding to UTF8.", "changes cannot be sent in another encoding than UTF8")
	}
	if s.tx.block {
		return sqlerr.New("25001", "START_REPLICATION cannot run inside a transaction block")
	}
	stream, err := s.replication.Open(s.env.Context, c, s.asConsumer())
	if err != nil {
		return err
	}
	defer stream.Close()
	s.end() // or the limits on a transaction's age would apply
	s.showStatement(string(c.Verb), time.Time{})
	send := func(messages []byte) error { return cmp.Or(s.out.Result(messages), s.out.Flush()) }
	if err := cmp.Or(s.emit(), send(pgwire.AppendCopyResponse(nil, 'W', false, 0))); err != nil {
		return asFatal(err)
	}
	ctx, stop := context.WithCancel(s.env.Context)
	var running sync.WaitGroup
	running.Go(func() {
		stream.Run(ctx, send, func(err error) {
			if errors.Is(err, feed.ErrSilent) || errors.Is(err, feed.ErrStopped) {
				err = asFatal(err)
			}
			s.interrupt(err)
		})
	})
	err = s.hear(stream)
	stop()
	// A consumer that reads no more must not keep the session.
	limit := time.AfterFunc(loginTimeout, func() { s.interrupt(fatal{}) })
	if isFatal(err) {
		s.interrupt(err)
	}
	running.Wait()
	if limit.Stop(); !errors.Is(err, io.EOF) {
		return err
	}
	s.reply('c')
	s.complete("COPY 0")
	return nil
}

func (s *session) asConsumer() feed.Client {
	v := s.settings.Current
	c := feed.Client{User: s.user, Application: v.ApplicationName, Connected: s.replication.since, Settings: v.Backend, Timeout: v.SenderTimeout()}
	if tcp, ok := s.client.(*net.TCPAddr); ok {
		c.Address, c.Port = tcp.IP.String(), tcp.Port
	}
	return c
}

// hear passes the consumer's messages on. It returns io.EOF at its CopyDone.
func (s *session) hear(stream *feed.Stream) error {
	s.copying = true
	defer func() { s.copying = false }()
	for {
		m, err := s.receive()
		if err != nil {
			return err
		}
		switch m.Type() {
		case 'd':
			if err := stream.Hear(m.Body()); err != nil {
				return asFatal(err)
			}
		case 'c':
			return io.EOF
		case 'X':
			return fatal{}
		default:
			return fatalf(sqlerr.CodeProtocol, "unexpected message type 0x%02X during replication", m.Type())
		}
	}
}
