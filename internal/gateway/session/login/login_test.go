package login

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/sasl"
	"github.com/sluicedb/sluice/internal/secret"
)

// recording is a client that has said everything in advance.
type recording struct {
	net.Conn
	input io.Reader
}

func (r recording) Read(p []byte) (int, error)  { return r.input.Read(p) }
func (r recording) Write(p []byte) (int, error) { return len(p), nil }

func TestOptions(t *testing.T) {
	got, err := decodeOptions(` -c a=1  -cb=x\ y --c-d=\\=`)
	if want := []Setting{{"a", "1"}, {"b", "x y"}, {"c_d", `\=`}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range []string{"-c", "-c a", "-B 10", "a=1"} {
		if _, err := decodeOptions(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

// No recorded conversation can log in, because the server's nonce is new each time.
func FuzzLogin(f *testing.F) {
	gate, err := NewGate(Config{Secret: secret.Generate()})
	if err != nil {
		f.Fatal(err)
	}
	var input []byte
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.GSSEncRequest{},
		&pgproto3.StartupMessage{ProtocolVersion: 3<<16 | 2, Parameters: map[string]string{"user": "u", "options": "-c a=b", "_pq_.x": "1"}},
		&pgproto3.SASLInitialResponse{AuthMechanism: sasl.Mechanism, Data: []byte("n,,n=,r=abc")},
		&pgproto3.SASLResponse{Data: []byte("c=biws,r=abc,p=AAAA")},
	} {
		input, _ = m.Encode(input)
	}
	f.Add(input)
	f.Fuzz(func(t *testing.T, input []byte) {
		conn, startup, err := gate.Greet(recording{input: bytes.NewReader(input)})
		if err != nil || startup.Cancel != nil {
			return
		}
		if _, err := gate.Authenticate(conn, startup, func() string { return sasl.Mechanism + "$4096:AAAA$AAAA:AAAA" }); err == nil {
			t.Fatal("logged in")
		}
	})
}
