package session

import (
	"io"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestACancelRequestReachesAnotherGatewaysSession(t *testing.T) {
	c, other := connect(t, 0), connect(t, 1)
	cancel := func(secret []byte) {
		conn, err := net.Dial("tcp", other.PgConn().Conn().RemoteAddr().String())
		testcluster.Check(t, err)
		defer func() { _ = conn.Close() }()
		request, _ := (&pgproto3.CancelRequest{ProcessID: c.PgConn().PID(), SecretKey: secret}).Encode(nil)
		_, err = conn.Write(request)
		testcluster.Check(t, err)
		_, _ = io.Copy(io.Discard, conn) // it ends once the request has been served
	}
	wrong := slices.Clone(c.PgConn().SecretKey())
	wrong[0]++
	for want, secret := range map[string][]byte{"": wrong, "57014": c.PgConn().SecretKey()} {
		other.Run("begin; select pg_advisory_xact_lock(5701)")
		ended := make(chan error)
		go func() {
			_, err := c.Try("select pg_advisory_xact_lock(5701)")
			ended <- err
		}()
		connect(t, 0).Await("active", "select state from sluice.sessions where pid = %d", c.PgConn().PID())
		cancel(secret)
		other.Run("rollback")
		if got := testcluster.SQLState(<-ended); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
