package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"strings"

	"github.com/sluicedb/sluice/internal/secret"
)

// A handshake ends with a route, behind its length. It is empty for a link to whoever listens. A Named
// address without the host asks for the listener by its name, and any other for a relay: the listener then makes
// a handshake with the node there, and from then on only copies. Pings therefore test the whole way.
// The listener accepts a route with the version of the whole way, and refuses it by hanging up.

var errNoRoute = errors.New("the node there is not the one that was asked for, or cannot relay to it")

// Named returns an address that reaches only the node whose Mux has that name. Another node may take over a plain one.
func Named(name, addr string) string { return name + "@" + addr }

// SplitNamed undoes Named. The name of a plain address is empty.
func SplitNamed(named string) (name, addr string) {
	at := strings.LastIndexByte(named, '@')
	return named[:max(at, 0)], named[at+1:]
}

func askRoute(conn *agreed, route string) error {
	if len(route) > math.MaxUint16 {
		return errNoRoute
	}
	_, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(route))), route...))
	if err == nil && route != "" {
		err = binary.Read(conn, binary.BigEndian, &conn.version)
	}
	if errors.Is(err, io.EOF) || conn.version < OldestVersion {
		return errNoRoute
	}
	return err
}

// route reads a route, and returns the onward connection if it asks for one.
func (m *Mux) route(ctx context.Context, conn *agreed, key secret.Secret) (onward *agreed, err error) {
	var size [2]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil || size == [2]byte{} {
		return nil, err
	}
	route := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(conn, route); err != nil {
		return nil, err
	}
	if string(route) != Named(m.Name, "") {
		if m.Relays == nil || !m.Relays(string(route)) {
			return nil, errNoRoute
		}
		if onward, err = connect(ctx, string(route), "", key, conn.version); err != nil {
			return nil, errNoRoute
		}
		conn.version = onward.version
	}
	_, err = conn.Write([]byte{conn.version})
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
