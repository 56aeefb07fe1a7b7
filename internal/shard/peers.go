package shard

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard/election"
)

const (
	kindElection link.Kind = 80
	dialTime               = 2 * time.Second
	redialPause            = 100 * time.Millisecond
)

// peers holds the stream to each other member. Each pair has a link of its
// own, dialled by the lower index, so heartbeats never queue behind other traffic.
type peers [election.MaxMembers]atomic.Pointer[link.Stream]

type envelope struct {
	Shard int
	election.Message
}

func (envelope) Kind() link.Kind { return kindElection }

func (e envelope) Append(b []byte) []byte {
	text, _ := json.Marshal(e) // numbers and booleans only
	return append(b, text...)
}

// peerLink receives one stream's messages.
type peerLink struct {
	node *node
	// stream and from are for the side that listens, which learns from the messages who dialled.
	stream *link.Stream
	from   int
}

func (n *node) acceptPeer(stream *link.Stream) link.Handler {
	return &peerLink{node: n, stream: stream, from: -1}
}

func (p *peerLink) Receive(_ link.Kind, payload []byte) {
	var e envelope
	if json.Unmarshal(payload, &e) != nil || e.Shard != p.node.Shard || e.From.Index < 0 || e.From.Index >= election.MaxMembers {
		return
	}
	// A member that was replaced may still run, and must not take its successor's place.
	if p.stream != nil && e.From.Incarnation >= p.node.peer(e.From.Index).Incarnation {
		p.from = e.From.Index
		p.node.peers[p.from].Store(p.stream)
	}
	p.node.handle(e.Message)
}

func (p *peerLink) Closed(error) {
	if p.stream != nil && p.from >= 0 && p.node.peers[p.from].CompareAndSwap(p.stream, nil) {
		p.node.lose(p.from)
	}
}

// lose follows the end of the link to the member at index.
func (n *node) lose(index int) {
	n.handle(election.Unreachable{Index: index})
	go n.noteIfGone(index)
}

func (n *node) noteIfGone(index int) {
	if peer := n.peer(index); n.isRefusedAt(peer.Addr) {
		n.handle(election.Gone{Index: index, Incarnation: peer.Incarnation})
	}
}

// isRefusedAt tries for as long as a lease lasts, since a process that dies closes its sockets one by one.
func (n *node) isRefusedAt(addr string) bool {
	ctx, cancel := context.WithTimeout(n.ctx, election.LeaseTime)
	defer cancel()
	for pause := time.Millisecond; ; pause *= 2 {
		conn, err := link.Dial(ctx, addr, n.Secret)
		if err == nil {
			conn.Close()
			return false
		}
		if refused := errors.Is(err, syscall.ECONNREFUSED); refused || !alarm.Sleep(ctx, pause) {
			return refused
		}
	}
}

// keepLink keeps a link to the member at index, wherever that moves.
func (n *node) keepLink(index int) {
	for n.ctx.Err() == nil {
		n.holdLink(index, n.peer(index).Addr)
		time.Sleep(redialPause)
	}
}

func (n *node) holdLink(index int, addr string) {
	ctx, cancel := context.WithTimeout(n.ctx, dialTime)
	defer cancel()
	conn, err := link.Dial(ctx, addr, n.Secret)
	if err != nil {
		return
	}
	defer conn.Close()
	stream, err := conn.Open(&peerLink{node: n})
	if err != nil {
		return
	}
	n.peers[index].Store(stream)
	defer n.lose(index)
	// The peer learns of the stream only from a message, and a content standby has none for the other.
	n.handle(election.Connected{Index: index})
	for {
		changed := n.topology.Changed()
		if n.peer(index).Addr != addr {
			return
		}
		select {
		case <-changed:
		case <-conn.Done():
			return
		case <-n.ctx.Done():
			return
		}
	}
}
