package login

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"

	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/secret"
)

// Gate holds what all of a gateway's logins share.
type Gate struct {
	tls        *tls.Config
	requireTLS bool
	// binding ties SCRAM to the certificate, where its signature algorithm allows that.
	binding scram.ChannelBinding
	secret  secret.Secret
}

// NewGate returns a Gate with the certificate in the given PEM files, or a self-signed one if both names are empty.
func NewGate(certFile, keyFile string, requireTLS bool, key secret.Secret) (*Gate, error) {
	load := func() (tls.Certificate, error) { return tls.LoadX509KeyPair(certFile, keyFile) }
	if certFile == "" && keyFile == "" {
		load = selfSigned
	}
	cert, err := load()
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate: %w", err)
	}
	g := &Gate{requireTLS: requireTLS, secret: key, tls: &tls.Config{
		Certificates:           []tls.Certificate{cert},
		MinVersion:             tls.VersionTLS12,
		NextProtos:             []string{"postgresql"},
		SessionTicketsDisabled: true,
	}}
	if binding, err := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}}); err == nil {
		g.binding = binding
	}
	return g, nil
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
