package session

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/test/testcluster"
)

// lossyProxy stands between drivers and a gateway. Like a pool, it sends a query of its own before each
// connection's first. In place of the first reply to a COMMIT, it closes the connection.
type lossyProxy struct {
	gateway string
	lost    atomic.Bool
}

func startLossyProxy(t *testing.T) (p *lossyProxy, dsn string) {
	u, err := url.Parse(cluster.DSNs()[0])
	testcluster.Check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p = &lossyProxy{gateway: u.Host}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.serve(client)
		}
	}()
	u.Host, u.RawQuery = listener.Addr().String(), "sslmode=disable"
	return p, u.String()
}

func (p *lossyProxy) serve(client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", p.gateway)
	if err != nil {
		return
	}
	defer server.Close()
	var hiding atomic.Bool
	go func() {
		defer server.Close()
		buffer, asked := make([]byte, 64<<10), false
		for n, err := client.Read(buffer); err == nil; n, err = client.Read(buffer) {
			if !asked && bytes.Contains(bytes.ToUpper(buffer[:n]), []byte("BEGIN")) {
				asked = true
				hiding.Store(true)
				_, _ = server.Write(pgwire.Append(nil, 'Q', []byte("SELECT oid FROM pg_type WHERE typname = 'jsonb'\x00")))
			}
			_, _ = server.Write(buffer[:n])
		}
	}()
	for m, err := readMessage(server); err == nil; m, err = readMessage(server) {
		switch {
		case hiding.Load():
			hiding.Store(m.Type() != 'Z')
		case m.Type() == 'C' && string(m.Body()) == "COMMIT\x00" && !p.lost.Swap(true):
			return
		default:
			_, _ = client.Write(m)
		}
	}
}

func readMessage(r io.Reader) (pgwire.Message, error) {
	m := make([]byte, pgwire.HeaderSize)
	if _, err := io.ReadFull(r, m); err != nil {
		return nil, err
	}
	m = append(m, make([]byte, pgwire.Size(m)-len(m))...)
	_, err := io.ReadFull(r, m[pgwire.HeaderSize:])
	return m, err
}

func TestExamplesPayOnceWhenTheReplyIsLost(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table accounts (id bigint primary key, balance bigint); select create_distributed_table('accounts', 'id')")
	defer c.Run("drop table accounts")
	proxy, dsn := startLossyProxy(t)
	for name, example := range examples(t, dsn) {
		t.Run(name, func(t *testing.T) {
			need(t, example.needs)
			c := connect(t, 0)
			c.Run("delete from accounts; insert into accounts values (1, 100), (2, 100)")
			proxy.lost.Store(false)
			out, err := command(t, append(example.args, "1", "2", "7")...).CombinedOutput()
			if err != nil || !proxy.lost.Load() {
				t.Fatalf("%v, and a reply was lost: %v\n%s", err, proxy.lost.Load(), out)
			}
			c.Want("{93,107}", "select array_agg(balance order by id) from accounts")
			c.Want("committed", "select sluice.transaction_outcome('%s')", strings.Fields(string(out))[1])
		})
	}
}
