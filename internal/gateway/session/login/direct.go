package login

import (
	"crypto/tls"
	"errors"
	"net"
)

// tlsHandshake begins a TLS record. No startup packet is so long that its length begins with it.
const tlsHandshake = 0x16

// directTLS serves a client that begins with the handshake. As in PostgreSQL, it must name
// the protocol, so that a connection meant for another service cannot be turned on this one.
func directTLS(conn net.Conn, config *tls.Config) (net.Conn, error) {
	secure := tls.Server(conn, config)
	if err := secure.Handshake(); err != nil {
		return secure, err
	}
	if secure.ConnectionState().NegotiatedProtocol == "" {
		return secure, errors.New("a direct TLS connection must ask for protocol postgresql by ALPN")
	}
	return secure, nil
}
