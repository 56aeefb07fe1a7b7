package link

import (
	"context"
	"errors"
	"io"
	"math"
	"net"

	"github.com/sluicedb/sluice/internal/secret"
)

// A handshake ends with a route: an address behind its length, which is zero for a link to the
// listener itself. Otherwise the listener makes a handshake with the node there, sends one byte,
// and from then on only copies. Pings therefore test the whole way.

var errNoRoute = errors.New("the node cannot relay to that address")

func askRoute(conn net.Conn, onward string) error {
	if len(onward) > math.MaxUint8 {
		return errNoRoute
	}
	_, err := conn.Write(append([]byte{byte(len(onward))}, onward...))
	if err == nil && onward != "" {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	return err
}

// route reads a route, and returns the onward connection if it names one.
func (m *Mux) route(ctx context.Context, conn net.Conn, key secret.Secret) (net.Conn, error) {
	var size [1]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil || size[0] == 0 {
		return nil, err
	}
	addr := make([]byte, size[0])
	if _, err := io.ReadFull(conn, addr); err != nil {
		return nil, err
	}
	if m.Relays == nil || !m.Relays(string(addr)) {
		return nil, errNoRoute
	}
	onward, err := connect(ctx, string(addr), "", key)
	if err != nil {
		return nil, errNoRoute
	}
	_, err = conn.Write(size[:])
	return onward, err
}

// splice copies both ways until either side or ctx ends, and closes from.
func splice(ctx context.Context, from, onward net.Conn) {
	defer from.Close()
	ctx, end := context.WithCancel(ctx)
	for _, way := range [][2]net.Conn{{from, onward}, {onward, from}} {
		go func() {
			defer end()
			_, _ = io.Copy(way[0], way[1])
		}()
	}
	<-ctx.Done()
	end()
}
