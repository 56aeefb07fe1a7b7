package session

import (
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/test/testcluster"
)

// wire speaks the protocol message by message, in the notation of testdata/protocol.txt.
type wire struct {
	t        testing.TB
	conn     net.Conn
	frontend *pgproto3.Frontend
	pid      uint32
	// id is the latest value of the parameter status sluice.transaction_id.
	id string
}

func dial(t testing.TB, dsn string) *wire {
	t.Helper()
	c := testcluster.Dial(t, dsn)
	// After a slow write pgconn leaves a goroutine reading, which would take the first reply.
	if err := c.PgConn().SyncConn(t.Context()); err != nil {
		t.Fatal(err)
	}
	hijacked, err := c.PgConn().Hijack()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = hijacked.Conn.Close() })
	return &wire{t, hijacked.Conn, pgproto3.NewFrontend(hijacked.Conn, nil), hijacked.PID, hijacked.ParameterStatuses["sluice.transaction_id"]}
}

func encode(b []byte, line string) ([]byte, error) {
	verb, rest, _ := strings.Cut(line, " ")
	words := append(strings.Fields(rest), "", "")
	name := func(i int) string { return strings.TrimPrefix(words[i], "-") }
	var m pgproto3.FrontendMessage
	switch verb {
	case "Q":
		m = &pgproto3.Query{String: rest}
	case "P":
		m = &pgproto3.Parse{Name: name(0), Query: rest[len(words[0])+1:]}
	case "B", "b":
		bind := &pgproto3.Bind{DestinationPortal: name(0), PreparedStatement: name(1)}
		for _, value := range words[2 : len(words)-2] {
			bind.Parameters = append(bind.Parameters, []byte(value))
		}
		if verb == "b" {
			bind.ResultFormatCodes = []int16{1}
		}
		m = bind
	case "DS", "DP":
		m = &pgproto3.Describe{ObjectType: verb[1], Name: name(0)}
	case "CS", "CP":
		m = &pgproto3.Close{ObjectType: verb[1], Name: name(0)}
	case "E":
		rows, _ := strconv.Atoi(words[1]) // none means all
		m = &pgproto3.Execute{Portal: name(0), MaxRows: uint32(rows)}
	case "X":
		return encodeAll(b, "P - "+rest, "B - -", "DP -", "E -")
	case "S", "H", "c":
		return pgwire.Append(b, verb[0], nil), nil
	case "d":
		return pgwire.Append(b, 'd', []byte(rest+"\n")), nil
	case "f":
		m = &pgproto3.CopyFail{Message: "as scripted"}
	case "R":
		body, err := hex.DecodeString(words[1])
		return pgwire.Append(b, words[0][0], body), err
	default:
		return nil, fmt.Errorf("cannot read the line %q", line)
	}
	return m.Encode(b)
}

func encodeAll(b []byte, lines ...string) (_ []byte, err error) {
	for i := 0; i < len(lines) && err == nil; i++ {
		b, err = encode(b, lines[i])
	}
	return b, err
}

// send sends the lines' messages in one write.
func (w *wire) send(lines ...string) {
	w.t.Helper()
	b, err := encodeAll(nil, lines...)
	if err == nil {
		_, err = w.conn.Write(b)
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// until returns the messages up to and including the first whose text starts with one of the prefixes.
func (w *wire) until(prefixes ...string) (got []string) {
	w.t.Helper()
	_ = w.conn.SetReadDeadline(time.Now().Add(testcluster.Patience))
	for {
		m, err := w.frontend.Receive()
		if err != nil {
			w.t.Fatalf("waiting for %q: %v, after %q", prefixes, err, got[max(0, len(got)-20):])
		}
		if status, ok := m.(*pgproto3.ParameterStatus); ok && status.Name == "sluice.transaction_id" {
			w.id = status.Value
			continue
		}
		text := show(m)
		got = append(got, text)
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) }) {
			return got
		}
	}
}

// expect reads as many batches as want ends, and compares. An error or a RowDescription may be given by its start.
func (w *wire) expect(want ...string) {
	w.t.Helper()
	var got []string
	for _, line := range want {
		if line[0] == 'Z' {
			got = append(got, w.until("Z")...)
		}
	}
	if !slices.EqualFunc(got, want, func(g, w string) bool { return g == w || strings.ContainsAny(w[:1], "ET") && strings.HasPrefix(g, w) }) {
		w.t.Fatalf("got  %.200q\nwant %q", got, want)
	}
}

// show returns a message's type and all that must be the same on any PostgreSQL.
func show(m pgproto3.BackendMessage) string {
	switch m := m.(type) {
	case *pgproto3.RowDescription:
		text := "T"
		for _, f := range m.Fields {
			text += fmt.Sprintf(" %s:%d:%d:%d:%d:%d", f.Name, f.TableAttributeNumber, f.DataTypeOID, f.DataTypeSize, f.TypeModifier, f.Format)
		}
		return text
	case *pgproto3.DataRow:
		text := "D"
		for _, value := range m.Values {
			if value == nil {
				value = []byte("NULL")
			}
			text += " " + string(value)
		}
		return text
	case *pgproto3.ErrorResponse:
		return fmt.Sprintf("E %s %s: %s at %d", m.Code, m.Severity, m.Message, m.Position)
	case *pgproto3.NoticeResponse:
		return fmt.Sprintf("N %s %s: %s", m.Code, m.Severity, m.Message)
	case *pgproto3.CommandComplete:
		return "C " + string(m.CommandTag)
	}
	raw, _ := m.Encode(nil) // it has just been decoded
	return strings.TrimSpace(string(raw[:1]) + " " + string(raw[pgwire.HeaderSize:]))
}
