package secret

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"time"
)

// CertificateName is the only name in a node's certificate. Peers verify the
// authority, which only holders of the secret can sign for, and not the host.
const CertificateName = "sluice"

// CertificateFiles are the paths of PEM files for mutual TLS between nodes.
type CertificateFiles struct {
	Authority, Certificate, Key string
}

// WriteCertificates writes ca.crt, node.crt and node.key into dir, readable by
// their owner only. The certificate serves clients and servers. Nodes accept
// each other's if they derived them from the same secret for the same purpose.
func (s Secret) WriteCertificates(dir, purpose string) (CertificateFiles, error) {
	authorityKey, nodeKey := s.key("authority "+purpose), s.key("node "+purpose)
	authority := template(1, "sluice "+purpose+" authority")
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	node := template(2, CertificateName)
	node.DNSNames, node.KeyUsage = []string{CertificateName}, x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

	authorityDER, err1 := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	nodeDER, err2 := x509.CreateCertificate(rand.Reader, node, authority, nodeKey.Public(), authorityKey)
	keyDER, err3 := x509.MarshalPKCS8PrivateKey(nodeKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return CertificateFiles{}, err
	}
	files := CertificateFiles{
		Authority:   filepath.Join(dir, "ca.crt"),
		Certificate: filepath.Join(dir, "node.crt"),
		Key:         filepath.Join(dir, "node.key"),
	}
	return files, errors.Join(
		writePEM(files.Authority, "CERTIFICATE", authorityDER),
		writePEM(files.Certificate, "CERTIFICATE", nodeDER),
		writePEM(files.Key, "PRIVATE KEY", keyDER),
	)
}

// key is on P-256 because PostgreSQL cannot bind SCRAM to an Ed25519 certificate.
func (s Secret) key(purpose string) *ecdsa.PrivateKey {
	for ; ; purpose += "+" { // one value in 2^32 is not a valid key
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), s.Derive("key "+purpose)); err == nil {
			return key
		}
	}
}

// template is valid at all times, so a wrong wall clock cannot cut a node off.
func template(serial int64, name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serial),
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func writePEM(path, kind string, der []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
}
