// Package login takes a new connection through TLS, the startup message and SCRAM.
//
// It reads no byte beyond what each step needs, so nothing sent in the clear
// can be mistaken for encrypted input, and the session finds the stream intact.
// The caller owns the connection and its deadline.
package login

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sasl"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	codeCancel = 80877102
	codeTLS    = 80877103
	codeGSS    = 80877104

	// maxName is where PostgreSQL cuts the name of a role.
	maxName = 63
)

// Key is what a client needs to cancel a session's statement.
type Key struct{ PID, Secret uint32 }

// Setting is a name and value from the startup message.
type Setting struct{ Name, Value string }

// Startup is what a client asks for when it connects.
type Startup struct {
	// Cancel, if set, is all that the client wants.
	Cancel         *Key
	User, Database string
	// Replication asks for logical replication's commands.
	Replication bool
	// Settings are in the order in which they apply.
	Settings []Setting

	identity *identity
}

// Greet negotiates encryption and reads the startup message. It returns the
// connection to use from then on, also with an error.
func (g *Gate) Greet(conn net.Conn) (net.Conn, Startup, error) {
	var encrypted, refusedGSS bool
	id := g.tls.Load()
	if bytes.Equal(peek(conn, 1), []byte{tlsHandshake}) {
		var err error
		if conn, err = directTLS(conn, id.Config); err != nil {
			return conn, Startup{}, err
		}
		encrypted = true
	}
	for {
		packet, err := sasl.ReadPacket(conn)
		if err != nil {
			return conn, Startup{}, err
		}
		code := binary.BigEndian.Uint32(packet)
		// A request for GSSAPI is refused too, which is how `sluice status` asks.
		if err := g.unready(); err != nil && code != codeTLS && code != codeCancel {
			return conn, Startup{}, err
		}
		switch {
		case code == codeTLS && !encrypted:
			_, err = conn.Write([]byte{'S'})
			conn, encrypted = tls.Server(conn, id.Config), true
		case code == codeGSS && !refusedGSS:
			_, err = conn.Write([]byte{'N'})
			refusedGSS = true
		case code == codeCancel && len(packet) == 12:
			return conn, Startup{Cancel: &Key{binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[8:])}}, nil
		case code>>16 != 3:
			err = sqlerr.New(sqlerr.CodeUnsupported, "unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", code>>16, code&0xffff)
		case g.config.RequireTLS && !encrypted:
			err = sqlerr.New("28000", "this gateway accepts only encrypted connections")
		default:
			startup, extensions, err := decodeStartup(packet[4:])
			if err == nil && (code&0xffff != 0 || len(extensions) > 0) {
				_, err = conn.Write(negotiation(extensions))
			}
			startup.identity = id
			return conn, startup, err
		}
		if err != nil {
			return conn, Startup{}, err
		}
	}
}

// negotiation tells a client that asked for more that it gets protocol 3.0 without extensions.
func negotiation(extensions []string) []byte {
	b, start := pgwire.Begin(nil, 'v')
	b = binary.BigEndian.AppendUint32(b, 3<<16)
	b = binary.BigEndian.AppendUint32(b, uint32(len(extensions)))
	for _, name := range extensions {
		b = pgwire.AppendString(b, name)
	}
	return pgwire.End(b, start)
}

func decodeStartup(body []byte) (s Startup, extensions []string, err error) {
	fields := strings.Split(string(body), "\x00")
	n := len(fields) - 2
	if n < 0 || n%2 != 0 || fields[n] != "" || fields[n+1] != "" {
		return s, nil, sqlerr.New(sqlerr.CodeProtocol, "invalid startup packet layout: expected terminator as last byte")
	}
	var options []Setting
	for i := 0; i < n && err == nil; i += 2 {
		switch name, value := fields[i], strings.Clone(fields[i+1]); {
		case name == "user":
			s.User = value[:min(len(value), maxName)]
		case name == "database":
			s.Database = value
		case name == "options":
			options, err = decodeOptions(value)
		case name == "replication":
			if s.Replication = value == "database"; !s.Replication && value != "false" && value != "off" && value != "no" && value != "0" {
				err = sqlerr.Unsupported("Use replication=database for the change feed, and pg_dump or sluice backup for a copy.", "physical replication is not supported")
			}
		case strings.HasPrefix(name, "_pq_."):
			extensions = append(extensions, name)
		default:
			s.Settings = append(s.Settings, Setting{strings.Clone(name), value})
		}
	}
	if err == nil && s.User == "" {
		err = sqlerr.New("28000", "no PostgreSQL user name specified in startup packet")
	}
	if s.Database == "" {
		s.Database = s.User
	}
	s.Settings = append(options, s.Settings...)
	return s, extensions, err
}

// decodeOptions reads "-c name=value", "-cname=value" and "--name=value" switches.
func decodeOptions(options string) ([]Setting, error) {
	var settings []Setting
	for words := splitOptions(options); len(words) > 0; words = words[1:] {
		var assignment string
		switch word := words[0]; {
		case word == "-c" && len(words) > 1:
			words = words[1:]
			assignment = words[0]
		case strings.HasPrefix(word, "-c") || strings.HasPrefix(word, "--"):
			assignment = word[2:]
		default:
			return nil, sqlerr.New("42601", "invalid command-line argument for server process: %s", word)
		}
		name, value, ok := strings.Cut(assignment, "=")
		if !ok {
			return nil, sqlerr.New("42601", "-c %s requires a value", name)
		}
		settings = append(settings, Setting{strings.ReplaceAll(name, "-", "_"), value})
	}
	return settings, nil
}

// splitOptions splits at white space. A backslash makes the next byte an ordinary one.
func splitOptions(options string) []string {
	var words []string
	var word []byte
	escaped := false
	for _, c := range []byte(options + " ") {
		switch {
		case !escaped && c == '\\':
			escaped = true
		case escaped || !strings.ContainsRune(" \t\n\r\v\f", rune(c)):
			word, escaped = append(word, c), false
		case len(word) > 0:
			words, word = append(words, string(word)), nil
		}
	}
	return words
}
