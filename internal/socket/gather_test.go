package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

// More writers than there are buffers send pieces of all sizes through TLS.
func TestWriteAllKeepsBytesAndReturnsBuffers(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, InsecureSkipVerify: true} //nolint:gosec // its own listener
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	data := make([]byte, 3*gatherBytes)
	_, _ = rand.Read(data)
	var group errgroup.Group
	for i := range gatherers + 8 {
		group.Go(func() error {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			secured := tls.Server(Wrap(conn), config)
			defer secured.Close()
			if err := WriteAll(secured, data[:i+1]); err != nil {
				return err
			}
			return WriteAll(secured, slices.Collect(slices.Chunk(data[i+1:], 1000+i*i*400))...)
		})
		group.Go(func() error {
			conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", listener.Addr().String())
			if err != nil {
				return err
			}
			defer conn.Close()
			got, err := io.ReadAll(conn)
			if !bytes.Equal(got, data) {
				t.Errorf("read %d bytes that are not the %d written", len(got), len(data))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || len(gatherBuffers) != gatherers {
		t.Errorf("%d buffers came back: %v", len(gatherBuffers), err)
	}
}
