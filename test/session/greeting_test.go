package session

import (
	"io"
	"net"
	"net/url"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/test/testcluster"
)

// startGreeter returns the DSN of a proxy that greets every client with one id, as PgBouncer does.
func startGreeter(t *testing.T, id string) string {
	u, err := url.Parse(cluster.DSNs()[0])
	testcluster.Check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	const name = "sluice.transaction_id\x00"
	relay := func(client net.Conn, gateway string) {
		defer client.Close()
		server, err := net.Dial("tcp", gateway)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, client)
			_ = server.Close()
		}()
		greeted := false
		for m, err := readMessage(server); err == nil; m, err = readMessage(server) {
			if !greeted && m.Type() == 'S' && strings.HasPrefix(string(m.Body()), name) {
				m, greeted = pgwire.Append(nil, 'S', []byte(name+id+"\x00")), true
			}
			_, _ = client.Write(m)
		}
	}
	go func(gateway string) {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client, gateway)
		}
	}(u.Host)
	u.Host, u.RawQuery = listener.Addr().String(), "sslmode=disable"
	return u.String()
}

func TestExamplesKnowTheirIDBehindAPooler(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table accounts (id bigint, balance bigint); select create_distributed_table('accounts', 'id')")
	defer c.Run("drop table accounts")
	for name, example := range examples(t, startGreeter(t, connect(t, 0).ID())) {
		t.Run(name, func(t *testing.T) {
			need(t, example.needs)
			out, err := command(t, append(example.args, "1", "2", "7")...).Output()
			testcluster.Check(t, err)
			connect(t, 0).Want("committed", "select sluice.transaction_outcome('%s')", strings.Fields(string(out))[1])
		})
	}
}

func TestALookupOfTheGreetingsIDBehindAPooler(t *testing.T) {
	first := connect(t, 0)
	shared := first.ID()
	first.Run("select sluice.transaction_id()")
	second := testcluster.Dial(t, startGreeter(t, shared))
	noted := second.ID()
	second.Run("begin; select sluice.transaction_id(); rollback")
	testcluster.KnownBug(t, "pooler-gives-anothers-id", first.Outcome(noted) == "committed")
}
