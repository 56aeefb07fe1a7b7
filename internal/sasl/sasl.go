// Package sasl is the server's side of a SCRAM login in PostgreSQL's protocol, for clients and for a shard's other members.
package sasl

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// Mechanism is the only one, with or without channel binding.
	Mechanism      = "SCRAM-SHA-256"
	boundMechanism = Mechanism + "-PLUS"

	maxPacket = 10000
)

// ErrRefused means that the peer has not proved that it knows the password.
var ErrRefused = errors.New("password authentication failed")

// Converse leads a peer through a conversation, and offers channel binding if bound.
// On success it returns the message that must start the next write.
func Converse(conn io.ReadWriter, conversation *scram.ServerConversation, bound bool) ([]byte, error) {
	offer := Mechanism + "\x00\x00"
	if bound {
		offer = boundMechanism + "\x00" + offer
	}
	body, err := exchange(conn, pgproto3.AuthTypeSASL, offer)
	if err != nil {
		return nil, err
	}
	var first pgproto3.SASLInitialResponse
	if first.Decode(body) != nil || first.AuthMechanism != Mechanism && first.AuthMechanism != boundMechanism {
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
	if err != nil || !conversation.Valid() {
		return nil, ErrRefused
	}
	return AppendStep(nil, pgproto3.AuthTypeSASLFinal, signature), nil
}

// AppendStep appends an authentication message.
func AppendStep(b []byte, step uint32, data string) []byte {
	b, start := pgwire.Begin(b, 'R')
	return pgwire.End(append(binary.BigEndian.AppendUint32(b, step), data...), start)
}

// exchange sends an authentication request and returns the body of the answer.
func exchange(conn io.ReadWriter, step uint32, data string) ([]byte, error) {
	if _, err := conn.Write(AppendStep(nil, step, data)); err != nil {
		return nil, err
	}
	var kind [1]byte
	if _, err := io.ReadFull(conn, kind[:]); err != nil {
		return nil, err
	}
	if kind[0] != 'p' {
		return nil, sqlerr.New(sqlerr.CodeProtocol, "expected SASL response, got message type %d", kind[0])
	}
	return ReadPacket(conn)
}

// ReadPacket reads a length that counts itself, and at least four bytes behind it.
func ReadPacket(conn io.Reader) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil {
		return nil, err
	}
	n := binary.BigEndian.Uint32(length[:])
	if n < 8 || n > maxPacket {
		return nil, sqlerr.New(sqlerr.CodeProtocol, "invalid length of startup packet")
	}
	packet := make([]byte, n-4)
	_, err := io.ReadFull(conn, packet)
	return packet, err
}
