package login

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"slices"

	"github.com/pires/go-proxyproto"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxProxyHeader leaves room for the extensions that cloud load balancers add.
const maxProxyHeader = 4096

// ClientAddr returns the address of a new connection's client. If the connection comes from a
// proxy, it reads the proxy's header, which the protocol requires to be sent in one piece.
func (g *Gate) ClientAddr(conn net.Conn) (net.Addr, error) {
	peer, ok := conn.RemoteAddr().(*net.TCPAddr)
	if !ok || !slices.ContainsFunc(g.config.Proxies, func(n net.IPNet) bool { return n.Contains(peer.IP) }) {
		return conn.RemoteAddr(), nil
	}
	// The library reads ahead, so it gets a copy.
	input := peek(conn, maxProxyHeader)
	if len(input) == 0 {
		return peer, io.EOF
	}
	reader := bufio.NewReaderSize(bytes.NewReader(input), maxProxyHeader)
	header, err := proxyproto.Read(reader)
	if err != nil {
		return peer, sqlerr.New(sqlerr.CodeProtocol, "connections from %s must begin with a PROXY header: %v", peer.IP, err)
	}
	if _, err := io.ReadFull(conn, input[:len(input)-reader.Buffered()]); err != nil {
		return peer, err
	}
	if header.SourceAddr == nil || header.Command.IsLocal() { // the proxy's own health check
		return peer, nil
	}
	return header.SourceAddr, nil
}
