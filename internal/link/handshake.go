package link

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/socket"
)

// ErrTooOld says that a peer runs a release which cannot work beside this one.
var ErrTooOld = errors.New("the peer speaks link version")

// Version is the newest format of what nodes send each other and store, and OldestVersion the oldest that this program
// can still work with. A link has the lower Version of its two ends. internal/shardwire/testdata has samples of each.
const (
	Version       = 9
	OldestVersion = 9
)

const (
	magic            = "sluice"
	nonceSize        = 16
	handshakeTimeout = 5 * time.Second
	// acceptPause is the wait for a file descriptor to come free.
	acceptPause = 100 * time.Millisecond
)

// Dial opens a link to addr, which may be Named.
func Dial(ctx context.Context, addr string, key secret.Secret) (*Conn, error) {
	return DialThrough(ctx, addr, "", key)
}

// DialThrough opens a link to the node at relay or, unless onward is empty, through it to the node there.
func DialThrough(ctx context.Context, relay, onward string, key secret.Secret) (*Conn, error) {
	conn, err := connect(ctx, relay, onward, key, Version)
	if err != nil {
		return nil, err
	}
	return start(conn.Conn, nil, conn.version), nil
}

// agreed is a connection whose ends have agreed on a version.
type agreed struct {
	net.Conn
	version byte
}

func connect(ctx context.Context, addr, onward string, key secret.Secret, offer byte) (*agreed, error) {
	name, addr := SplitNamed(addr)
	if onward == "" && name != "" {
		onward = Named(name, "")
	}
	raw, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	return establish(ctx, raw, key, false, offer, func(_ context.Context, conn *agreed) error { return askRoute(conn, onward) })
}

// Serve accepts links until ctx ends, then closes the listener and the links.
func Serve(ctx context.Context, listener net.Listener, key secret.Secret, mux *Mux) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			slog.Warn("link refused", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		if err != nil {
			return err
		}
		go accept(ctx, conn, key, mux)
	}
}

func accept(ctx context.Context, raw net.Conn, key secret.Secret, mux *Mux) {
	var onward *agreed
	conn, err := establish(ctx, raw, key, true, Version, func(ctx context.Context, conn *agreed) (err error) {
		onward, err = mux.route(ctx, conn, key)
		return err
	})
	if onward != nil {
		defer onward.Close()
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, errNoRoute):
	case err != nil:
		slog.Warn("link refused", "error", err)
	case onward != nil:
		splice(ctx, conn.Conn, onward.Conn)
	default:
		c := start(conn.Conn, mux, conn.version)
		defer context.AfterFunc(ctx, c.Close)()
		<-c.Done()
	}
}

// establish makes the handshake, whose last step is route.
func establish(ctx context.Context, raw net.Conn, key secret.Secret, listening bool, offer byte, route func(context.Context, *agreed) error) (_ *agreed, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := new(agreed)
	conn.Conn, err = encrypt(socket.Wrap(raw), key, listening)
	if err == nil {
		conn.version, err = authenticate(conn, key, listening, offer)
	}
	if err == nil {
		err = route(ctx, conn)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("%w: %s: %w", ErrBroken, raw.RemoteAddr(), err)
	}
	return conn, nil
}

// encrypt adds TLS off loopback. Both ends hold the same key pair, derived from
// the secret, and accept no other, so neither names nor clocks matter.
func encrypt(raw net.Conn, key secret.Secret, listening bool) (net.Conn, error) {
	if peer, ok := raw.RemoteAddr().(*net.TCPAddr); ok && peer.IP.IsLoopback() {
		return raw, nil
	}
	private := ed25519.NewKeyFromSeed(key.Derive("link"))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, //nolint:gosec // VerifyConnection pins the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if !private.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongSecret
			}
			return nil
		},
	}
	if listening {
		return tls.Server(raw, config), nil
	}
	return tls.Client(raw, config), nil
}

var errWrongSecret = errors.New("the peer has another cluster secret")

// authenticate has each side prove that it knows the secret, and returns the lower of the two versions offered.
// Only the later program can know whether it works with the earlier, so that one decides.
func authenticate(conn net.Conn, key secret.Secret, listening bool, offer byte) (version byte, err error) {
	ours := append([]byte(magic), offer)
	ours = append(ours, rand.Text()[:nonceSize]...)
	theirs, err := exchange(conn, ours, listening)
	switch {
	case err != nil:
		return 0, err
	case string(theirs[:len(magic)]) != magic:
		return 0, errors.New("the peer is not a Sluice node")
	case theirs[len(magic)] < OldestVersion:
		return 0, fmt.Errorf("%w %d, and this node none before %d", ErrTooOld, theirs[len(magic)], OldestVersion)
	}
	proof, err := exchange(conn, key.Derive(fmt.Sprintf("link proof %v %v %v", listening, ours, theirs)), listening)
	if err == nil && !hmac.Equal(proof, key.Derive(fmt.Sprintf("link proof %v %v %v", !listening, theirs, ours))) {
		return 0, errWrongSecret
	}
	return min(offer, theirs[len(magic)]), err
}

// exchange swaps two messages of one size. The dialling side speaks first.
func exchange(conn net.Conn, ours []byte, listening bool) ([]byte, error) {
	if !listening {
		if _, err := conn.Write(ours); err != nil {
			return nil, err
		}
	}
	theirs := make([]byte, len(ours))
	_, err := io.ReadFull(conn, theirs)
	if err == nil && listening {
		_, err = conn.Write(ours)
	}
	return theirs, err
}
