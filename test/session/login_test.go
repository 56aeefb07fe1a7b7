package session

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/pires/go-proxyproto"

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

func TestHangupReloadsTheCertificate(t *testing.T) {
	cert, key := writeCertificate(t)
	dsn := restartGateway(t, "--tls-cert="+cert, "--tls-key="+key) + "?sslmode=verify-full&channel_binding=require&sslrootcert=" + cert
	hangUp := func(logged string) {
		testcluster.Check(t, syscall.Kill(cluster.PID("gateway-1"), syscall.SIGHUP))
		testcluster.Eventually(t, "the gateway logs "+logged, func() bool {
			log, err := os.ReadFile(cluster.LogFile("gateway-1"))
			return err == nil && bytes.Contains(log, []byte(logged))
		})
	}
	open := testcluster.Dial(t, dsn)

	testcluster.Check(t, os.WriteFile(key, []byte("half written"), 0o600))
	hangUp("keeping the old certificate")
	testcluster.Dial(t, dsn).Want("1", "select 1")

	newCert, newKey := writeCertificate(t)
	testcluster.Check(t, errors.Join(os.Rename(newCert, cert), os.Rename(newKey, key)))
	if _, err := pgconn.Connect(t.Context(), dsn); err == nil {
		t.Error("the old certificate passed for the new one")
	}
	hangUp("reloaded the certificate")
	testcluster.Dial(t, dsn).Want("1", "select 1")
	open.Want("1", "select 1")
}

func TestProxyProtocol(t *testing.T) {
	dsn := restartGateway(t, "--proxies=127.0.0.0/8")
	client := &net.TCPAddr{IP: net.IPv4(203, 0, 113, 7), Port: 4711}
	through := func(dsn string, version byte) (*pgx.Conn, error) {
		config, err := pgx.ParseConfig(dsn)
		testcluster.Check(t, err)
		config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err == nil {
				_, err = proxyproto.HeaderProxyFromAddrs(version, client, conn.RemoteAddr()).WriteTo(conn)
			}
			return conn, err
		}
		return pgx.ConnectConfig(t.Context(), config)
	}
	for _, version := range []byte{1, 2} {
		for _, options := range []string{"?sslmode=disable", "?sslmode=require", "?sslmode=require&sslnegotiation=direct"} {
			conn, err := through(dsn+options, version)
			testcluster.Check(t, err)
			testcluster.Session{Conn: conn, T: t}.Want(client.String(), "select client_addr from sluice.sessions where pid = pg_backend_pid()")
			testcluster.Check(t, conn.Close(t.Context()))
		}
	}
	wantRefusal(t, "08P01", dsn+"?sslmode=disable")
	if _, err := through(cluster.DSNs()[0], 1); err == nil {
		t.Error("a gateway took the header from an address that is no proxy's")
	}
}
