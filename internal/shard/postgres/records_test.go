package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestMembersGetNoLargerTLSRecordsThanPostgreSQLSends(t *testing.T) {
	o := options(t)
	o.Encrypt = true
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)

	config := must(pgconn.ParseConfig(endpoint(a.Listen) + " sslmode=require password=" + a.password()))
	conn := must(must(pgconn.ConnectConfig(a.ctx, config)).Hijack()).Conn
	defer conn.Close()
	const size = 4 << 20
	must(conn.Write(must((&pgproto3.Query{String: "SELECT repeat('x', 4 << 20)"}).Encode(nil))))
	buffer := make([]byte, 1<<16)
	for read := 0; read < size; {
		// A Read returns no more than one record.
		n := must(conn.Read(buffer))
		if read += n; n > 8<<10 {
			t.Fatalf("a record had %d bytes", n)
		}
	}
}
