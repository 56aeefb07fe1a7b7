package login

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/sasl"
	"github.com/sluicedb/sluice/internal/sqlerr"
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
	_, encrypted := conn.(*tls.Conn)
	bound, conversation := encrypted && binding.IsSupported(), server.NewConversation()
	if bound {
		conversation = server.NewConversationWithChannelBinding(binding)
	}
	final, err := sasl.Converse(conn, conversation, bound)
	if errors.Is(err, sasl.ErrRefused) || err == nil && !usable {
		return nil, sqlerr.New("28P01", `password authentication failed for user "%s"`, user)
	} else if err != nil {
		return nil, err
	}
	return sasl.AppendStep(final, pgproto3.AuthTypeOk, ""), nil
}

// parseVerifier reads "SCRAM-SHA-256$iterations:salt$stored key:server key".
func parseVerifier(verifier string) (scram.StoredCredentials, bool) {
	parts := strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
	if len(parts) != 5 || parts[0] != sasl.Mechanism {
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
