package session

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestDirectTLS(t *testing.T) {
	conn := testcluster.Dial(t, cluster.DSNs()[0]+"?sslmode=require&sslnegotiation=direct&channel_binding=require")
	conn.Want("1", "select 1")

	config, err := pgconn.ParseConfig(cluster.DSNs()[0] + "?sslmode=disable")
	testcluster.Check(t, err)
	config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, network, addr)
	}
	if _, err := pgconn.ConnectConfig(t.Context(), config); err == nil {
		t.Error("a client that named no protocol was served")
	}
}
