package oracle

import (
	"context"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
)

// node is one address of a meta node. The client's lock guards it.
type node struct {
	client  *Client
	addr    string
	dialing bool
	stream  *link.Stream
	// detour is the stream's link, if another meta node passes that on. One is being dialed while seeking.
	detour  *link.Conn
	seeking bool
	// answer is the last that came from there.
	answer beat.Answer
}

// learn forgets no address: one that was replaced only costs a dial at each failover. It and the methods below need c.mu.
func (c *Client) learn(addrs []string) {
	for _, addr := range addrs {
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.addr == addr }) {
			c.nodes = append(c.nodes, &node{client: c, addr: addr})
		}
	}
}

// ask sends the last question to the quorum or, if one of those has no stream, to everyone.
func (c *Client) ask(everyone bool) {
	quorum := c.asker.Quorum()
	for _, name := range quorum {
		everyone = everyone || !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.stream != nil && n.answer.Node == name })
	}
	if everyone && c.metas != nil {
		c.learn(c.metas())
	}
	for _, n := range c.nodes {
		switch {
		case !everyone && !slices.Contains(quorum, n.answer.Node):
		case n.stream != nil:
			n.stream.Send(&c.question)
		case everyone && !n.dialing:
			n.dialing = true
			go n.dial()
		}
	}
}

// hangUp closes the streams, since an open one costs pings.
func (c *Client) hangUp() {
	for _, n := range c.nodes {
		n.hangUp()
	}
}

func (n *node) hangUp() {
	if n.stream != nil {
		n.stream.Close()
	}
	if n.detour != nil {
		n.detour.Close()
	}
	n.stream, n.detour = nil, nil
}

// askOver moves the node's stream to conn, and repeats the last question there.
func (n *node) askOver(conn *link.Conn) (err error) {
	h := &answers{node: n}
	if h.stream, err = conn.Open(h); err == nil {
		n.hangUp()
		n.stream = h.stream
		n.stream.Send(&n.client.question)
	}
	return err
}

func (n *node) dial() {
	c := n.client
	conn, err := c.dialer.Conn(context.Background(), n.addr) // the handshake has its own limit
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.dialing = false; err == nil && c.users != 0 {
		_ = n.askOver(conn) // the next question dials again
	}
}

// answers handles one stream, which may have been replaced since.
type answers struct {
	*node
	stream *link.Stream
}

func (h *answers) Receive(kind link.Kind, payload []byte) {
	c := h.client
	c.mu.Lock()
	members := h.answer.Members
	if kind != beat.KindAnswer || !h.answer.Decode(payload) {
		c.mu.Unlock()
		return
	}
	if h.answer.Members != members {
		c.learn(strings.Split(h.answer.Members, ","))
	}
	c.hear(&h.answer)
}

func (h *answers) Closed(error) {
	c := h.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.node.stream == h.stream {
		h.hangUp()
	}
}
