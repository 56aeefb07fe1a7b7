package session

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func writeCertificate(t *testing.T) (certFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certFile, keyFile = filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	if err := errors.Join(certErr, keyErr,
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600)); err != nil {
		t.Fatal(err)
	}
	return certFile, keyFile
}

func TestGivenCertificate(t *testing.T) {
	cert, key := writeCertificate(t)
	dsn := restartGateway(t, "--tls-cert="+cert, "--tls-key="+key, "--require-tls=true")
	verified := "?sslmode=verify-full&channel_binding=require&sslrootcert=" + cert
	if _, err := pgconn.Connect(t.Context(), cluster.DSNs()[0]+verified); err == nil {
		t.Error("a gateway without the certificate passed for one with it")
	}
	c := testcluster.Dial(t, dsn+verified)
	done := make(chan error)
	go func() {
		_, err := c.Try("select pg_sleep(100)")
		done <- err
	}()
	testcluster.Dial(t, dsn+verified).Await("active", "select state from sluice.sessions where pid = %d", c.PgConn().PID())
	if err := c.PgConn().CancelRequest(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := <-done; testcluster.SQLState(err) != "57014" {
		t.Errorf("after a cancel request: %v", err)
	}
	c.Want("1", "select 1")
}
