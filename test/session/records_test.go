package session

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// tap keeps all that is read from a connection.
type tap struct {
	net.Conn
	read []byte
}

func (c *tap) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read = append(c.read, p[:n]...)
	return n, err
}

// libpq may leave the end of a record over 8 KiB in OpenSSL, and then waits for the socket for ever.
func TestTLSRecordsAreNoLargerThanPostgreSQLs(t *testing.T) {
	const header, largest = 5, 8<<10 + 17 // with TLS 1.3's overhead
	config, err := pgconn.ParseConfig(cluster.DSNs()[0] + "?sslmode=require")
	testcluster.Check(t, err)
	var socket tap
	config.DialFunc = func(_ context.Context, network, addr string) (_ net.Conn, err error) {
		socket.Conn, err = net.Dial(network, addr)
		return &socket, err
	}
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), "select repeat('x', n * 1000) from generate_series(1, 100) n").ReadAll()
	testcluster.Check(t, err)
	for rest := socket.read[len("S"):]; len(rest) > 0; {
		size := int(binary.BigEndian.Uint16(rest[3:]))
		if size > largest {
			t.Fatalf("a record has %d bytes", size)
		}
		rest = rest[header+size:]
	}
}

//test:search
func TestResultsOfEverySizeReachPsycopg(t *testing.T) {
	need(t, "/usr/lib/python3/dist-packages/psycopg")
	const shares = 16
	var readers sync.WaitGroup
	for share := range shares {
		readers.Go(func() {
			reader := command(t, python, drivers+"sizes.py", cluster.DSNs()[0]+"?sslmode=require", fmt.Sprint(share), fmt.Sprint(shares))
			if out, err := reader.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
	readers.Wait()
}
