package login

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	mechanism      = "SCRAM-SHA-256"
	boundMechanism = mechanism + "-PLUS"
)

// Authenticate has the client prove that it knows the password behind verifier, which is
// in the form of pg_authid.rolpassword. With any other verifier, the exchange looks
// the same and fails. On success it returns the messages that must start the next write.
// It calls verifier only once the client has answered, so finding it can take that long for free.
func (g *Gate) Authenticate(conn net.Conn, startup Startup, verifier func() string) ([]byte, error) {
	user, binding := startup.User, startup.identity.binding
	usable := false
	server, err := scram.SHA256.NewServer(func(string) (credentials scram.StoredCredentials, _ error) {
		if credentials, usable = parseVerifier(verifier()); !usable {
			decoy := g.config.Secret.Derive("decoy verifier " + user)
			credentials = scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(decoy[:16]), Iters: 4096}, StoredKey: decoy, ServerKey: decoy}
		}
		return credentials, nil
	})
	if err != nil {
		return nil, err
	}
	offer, conversation := mechanism+"\x00\x00", server.NewConversation()
	if _, encrypted := conn.(*tls.Conn); encrypted && binding.IsSupported() {
		offer, conversation = boundMechanism+"\x00"+offer, server.NewConversationWithChannelBinding(binding)
	}

	body, err := exchange(conn, pgproto3.AuthTypeSASL, offer)
	if err != nil {
		return nil, err
	}
	var first pgproto3.SASLInitialResponse
	if first.Decode(body) != nil || first.AuthMechanism != mechanism && first.AuthMechanism != boundMechanism {
		return nil, sqlerr.New(sqlerr.CodeProtocol, "client selected an invalid SASL authentication mechanism")
	}
	challenge, err := conversation.Step(string(first.Data))
	if err != nil {
		return nil, sqlerr.New(sqlerr.CodeProtocol, "malformed SCRAM message: %v", err)
	}
	if body, err = exchange(conn, pgproto3.AuthTypeSASLContinue, challenge); err != nil {
		return nil, err
	}
	signature, err := conversation.Step(string(body))
	if err != nil || !conversation.Valid() || !usable {
		return nil, sqlerr.New("28P01", `password authentication failed for user "%s"`, user)
	}
	return appendAuth(appendAuth(nil, pgproto3.AuthTypeSASLFinal, signature), pgproto3.AuthTypeOk, ""), nil
}

func appendAuth(b []byte, step uint32, data string) []byte {
	b, start := pgwire.Begin(b, 'R')
	return pgwire.End(append(binary.BigEndian.AppendUint32(b, step), data...), start)
}

// exchange sends an authentication request and returns the body of the answer.
func exchange(conn net.Conn, step uint32, data string) ([]byte, error) {
	if _, err := conn.Write(appendAuth(nil, step, data)); err != nil {
		return nil, err
	}
	var kind [1]byte
	if _, err := io.ReadFull(conn, kind[:]); err != nil {
		return nil, err
	}
	if kind[0] != 'p' {
		return nil, sqlerr.New(sqlerr.CodeProtocol, "expected SASL response, got message type %d", kind[0])
	}
	return readPacket(conn)
}

// parseVerifier reads "SCRAM-SHA-256$iterations:salt$stored key:server key".
func parseVerifier(verifier string) (scram.StoredCredentials, bool) {
	parts := strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
	if len(parts) != 5 || parts[0] != mechanism {
		return scram.StoredCredentials{}, false
	}
	iterations, err := strconv.Atoi(parts[1])
	var raw [3][]byte
	for i := 0; i < len(raw) && err == nil; i++ {
		raw[i], err = base64.StdEncoding.DecodeString(parts[2+i])
	}
	factors := scram.KeyFactors{Salt: string(raw[0]), Iters: iterations}
	return scram.StoredCredentials{KeyFactors: factors, StoredKey: raw[1], ServerKey: raw[2]}, err == nil
}
