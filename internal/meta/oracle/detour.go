package oracle

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/sluicedb/sluice/internal/link"
)

// A beat needs a majority's answers, so a client that reaches fewer asks the others through a node that it does reach.
// That node only copies bytes. An answer names its sender and its question, so its way does not matter.
const (
	// detourAfter is how late a beat is by then, and spaces the attempts. A change of the holder is mostly over sooner.
	detourAfter = time.Second
	// directEvery is how often a client on a detour tries the direct way.
	directEvery = 2 * time.Second
)

// seekDetours dials each node that is silent through one that is not. It needs c.mu.
func (c *Client) seekDetours() {
	var relays []string
	for _, n := range c.nodes {
		if !n.silent() && n.detour == nil {
			relays = append(relays, n.addr)
		}
	}
	for _, n := range c.nodes {
		if len(relays) > 0 && n.silent() && !n.seeking {
			n.seeking = true
			go n.takeDetour(relays[rand.IntN(len(relays))])
		}
	}
}

// silent reports whether the node has answered no open beat, or has been lost since. It needs the client's lock.
func (n *node) silent() bool { return n.stream == nil || n.answer.Serial <= n.client.asker.Confirmed() }

func (n *node) takeDetour(relay string) {
	c := n.client
	conn, err := c.dialer.Through(context.Background(), relay, n.addr) // the handshake has its own limit
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.seeking = false; err != nil {
		return
	}
	if needed := c.users != 0 && c.detourAt != 0 && n.silent(); !needed || n.askOver(conn) != nil {
		conn.Close()
		return
	}
	n.detour = conn
	go n.endDetour(conn, relay)
}

// endDetour closes a detour once the node answers directly. The next question to it then dials.
func (n *node) endDetour(detour *link.Conn, relay string) {
	slog.Warn("reaching a meta node through another", "node", n.addr, "through", relay)
	defer detour.Close()
	for {
		select {
		case <-detour.Done():
			return
		case <-time.After(directEvery):
		}
		// A dial would prove nothing, since the dialer may still keep the link that was cut. The link limits the wait.
		if n.client.dialer.Call(context.Background(), n.addr, callLease, leaseRequest{}, &leaseReply{}) == nil {
			return
		}
	}
}
