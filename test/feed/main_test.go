// Package feed_test reads the change feed as consumers do.
package feed_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 2, GatewayFlags: []string{"--max-slot-lag=16MiB"}})
}

// fresh returns a session, after dropping what earlier tests have made.
func fresh(t *testing.T) testcluster.Session {
	s := cluster.Session(t, 0)
	s.Await("0", "SELECT count(*) FROM pg_replication_slots WHERE active")
	s.Run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	s.RunEach("DROP PUBLICATION IF EXISTS p, q", "DROP SCHEMA public CASCADE", "CREATE SCHEMA public")
	return s
}

func replicating(dsn string) string {
	switch {
	case !strings.Contains(dsn, "://"):
		return dsn + " replication=database"
	case strings.Contains(dsn, "?"):
		return dsn + "&replication=database"
	}
	return dsn + "?replication=database"
}

// consumer is a replication connection.
type consumer struct {
	testcluster.Session
	// tables and types have what the stream has said of each OID.
	tables, types map[uint32]string
}

func dial(t testing.TB, dsn string) *consumer {
	return &consumer{testcluster.Dial(t, replicating(dsn)), map[uint32]string{}, map[uint32]string{}}
}

func (c *consumer) send(m pgproto3.FrontendMessage) {
	c.PgConn().Frontend().Send(m)
	testcluster.Check(c.T, c.PgConn().Frontend().Flush())
}

func (c *consumer) receive() (pgproto3.BackendMessage, error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), testcluster.Patience)
	defer cancel()
	m, err := c.PgConn().ReceiveMessage(ctx)
	if e, failed := m.(*pgproto3.ErrorResponse); failed {
		return nil, pgconn.ErrorResponseToPgError(e)
	}
	return m, err
}

func (c *consumer) start(slot string, from wal.LSN, publications string) *consumer {
	c.T.Helper()
	c.send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL %v (proto_version '1', publication_names '%s')", slot, from, publications)})
	_, err := c.receive()
	testcluster.Check(c.T, err)
	return c
}

// stop confirms a position, and leaves the stream.
func (c *consumer) stop(flushed wal.LSN) {
	c.T.Helper()
	status := append([]byte{'r'}, make([]byte, 33)...)
	binary.BigEndian.PutUint64(status[9:], uint64(flushed))
	c.send(&pgproto3.CopyData{Data: status})
	c.send(&pgproto3.CopyDone{})
	for ready := false; !ready; {
		m, err := c.receive()
		testcluster.Check(c.T, err)
		_, ready = m.(*pgproto3.ReadyForQuery)
	}
}

// transaction has its messages without OIDs: each says instead how its table was last described.
type transaction struct {
	end     wal.LSN
	changes []string
	// inserted has the table's OID for each new row.
	inserted []string
}

func lsn(t testing.TB, text string) wal.LSN {
	at, err := wal.ParseLSN(text)
	testcluster.Check(t, err)
	return at
}

func position(s testcluster.Session) wal.LSN { return lsn(s.T, s.Run("SELECT pg_current_wal_lsn()")) }

// readTo returns the transactions up to a position.
func (c *consumer) readTo(end wal.LSN) (all []transaction) {
	c.T.Helper()
	var open *transaction
	for at := wal.LSN(0); at < end || open != nil; {
		m, err := c.receive()
		testcluster.Check(c.T, err)
		data := m.(*pgproto3.CopyData).Data
		if at = wal.LSN(binary.BigEndian.Uint64(data[1:])); data[0] == 'k' {
			continue
		}
		switch kind, body := data[25], data[26:]; kind {
		case 'B':
			open = new(transaction)
		case 'C':
			open.end = at
			all, open = append(all, *open), nil
		case 'Y':
			c.types[oid(body)] = string(body[4:])
		case 'R':
			c.tables[oid(body)] = c.describe(body[4:])
		case 'T':
			for i := range oid(body) {
				open.changes = append(open.changes, fmt.Sprintf("T %s %d", c.tables[oid(body[5+4*i:])], body[4]))
			}
		default:
			if kind == 'I' {
				open.inserted = append(open.inserted, fmt.Sprint(oid(body)))
			}
			open.changes = append(open.changes, fmt.Sprintf("%c %s %q", kind, c.tables[oid(body)], body[4:]))
		}
	}
	return all
}

var oid = binary.BigEndian.Uint32

func (c *consumer) describe(relation []byte) string {
	fields := strings.SplitN(string(relation), "\x00", 3)
	words := []string{fields[0] + "." + fields[1], fields[2][:1]}
	for columns := fields[2][3:]; columns != ""; {
		name, rest, _ := strings.Cut(columns[1:], "\x00")
		kind, known := c.types[oid([]byte(rest))]
		if !known {
			kind = fmt.Sprint(oid([]byte(rest)))
		}
		words, columns = append(words, fmt.Sprintf("%d:%s:%q:%d", columns[0], name, kind, int32(oid([]byte(rest[4:]))))), rest[8:]
	}
	return strings.Join(words, " ")
}
