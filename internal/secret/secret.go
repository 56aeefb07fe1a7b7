// Package secret holds the one secret that a cluster's nodes share. Every key,
// certificate and internal password derives from it.
//
// Nodes derive them independently, so a purpose's spelling must never change.
package secret

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"
)

// Secret is a cluster's root secret.
type Secret [32]byte

// Generate returns a new random secret.
func Generate() Secret {
	var s Secret
	_, _ = rand.Read(s[:]) // documented never to fail
	return s
}

// Load reads a secret from a file that holds its Text.
func Load(path string) (Secret, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, fmt.Errorf("read the cluster secret: %w", err)
	}
	raw, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(raw) != len(Secret{}) {
		return Secret{}, fmt.Errorf("%s is not a cluster secret: want 64 hexadecimal digits", path)
	}
	return Secret(raw), nil
}

// Text returns the secret as it is stored in a file.
func (s Secret) Text() string { return hex.EncodeToString(s[:]) + "\n" }

// Derive returns 32 bytes that depend on the secret and on purpose.
func (s Secret) Derive(purpose string) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Password returns a printable password for purpose.
func (s Secret) Password(purpose string) string {
	return hex.EncodeToString(s.Derive("password " + purpose)[:16])
}

// Save writes the secret to a new file that only its owner can read.
func (s Secret) Save(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("write the cluster secret: %w", err)
	}
	_, err = f.WriteString(s.Text())
	return errors.Join(err, f.Sync(), f.Close())
}
