package login

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Config says how clients may connect.
type Config struct {
	// CertFile and KeyFile are PEM files. If both are empty, the certificate is self-signed.
	CertFile, KeyFile string
	RequireTLS        bool
	// Proxies are the networks whose connections begin with a header of the PROXY protocol.
	Proxies []net.IPNet
	Secret  secret.Secret
	// Unready, if set, says why the gateway cannot serve now. Clients are then refused, so that they try another.
	Unready func() error
}

// ErrStarting is PostgreSQL's refusal by a server that is not up yet.
var ErrStarting = sqlerr.New(codeCannotConnect, "the database system is starting up")

const codeCannotConnect = "57P03"

// unready returns a refusal, or nil. Drivers go on to another host only if it comes before the login.
func (g *Gate) unready() error {
	if g.config.Unready == nil {
		return nil
	}
	if err := g.config.Unready(); err != nil {
		return sqlerr.New(codeCannotConnect, "%v", err)
	}
	return nil
}

// Gate holds what all of a gateway's logins share.
type Gate struct {
	config Config
	tls    atomic.Pointer[identity]
}

// identity is what a certificate decides. One login must use the same from its handshake on.
type identity struct {
	*tls.Config
	// binding ties SCRAM to the certificate, where its signature algorithm allows that.
	binding scram.ChannelBinding
}

// NewGate returns a Gate that has loaded its certificate.
func NewGate(config Config) (*Gate, error) {
	g := &Gate{config: config}
	return g, g.Reload()
}

// Reload gives later logins the certificate that the files now hold. After an error they keep the old one.
func (g *Gate) Reload() error {
	load := func() (tls.Certificate, error) { return tls.LoadX509KeyPair(g.config.CertFile, g.config.KeyFile) }
	if g.config.CertFile == "" && g.config.KeyFile == "" {
		load = selfSigned
	}
	cert, err := load()
	if err != nil {
		return fmt.Errorf("load the TLS certificate: %w", err)
	}
	id := &identity{Config: &tls.Config{
		Certificates:           []tls.Certificate{cert},
		MinVersion:             tls.VersionTLS12,
		NextProtos:             []string{"postgresql"},
		SessionTicketsDisabled: true,
	}}
	if binding, err := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}}); err == nil {
		id.binding = binding
	}
	g.tls.Store(id)
	return nil
}

func selfSigned() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "sluice"},
		DNSNames:  []string{"localhost"},
		NotBefore: time.Now().AddDate(0, 0, -1),
		NotAfter:  time.Now().AddDate(10, 0, 0),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
