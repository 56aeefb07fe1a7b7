package etcd

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/link"
)

const (
	nodesFile   = "nodes.json"
	answerLimit = 500 * time.Millisecond
)

// savedNodes remembers a replacement that the node's configuration does not show yet.
type savedNodes struct {
	Configured []string `json:"configured"`
	Current    []string `json:"current"`
}

// loadNodes prefers the configuration if it has changed since the file was written.
func loadNodes(root string, configured []string) []string {
	var saved savedNodes
	if datadir.ReadJSON(filepath.Join(root, nodesFile), &saved) == nil && slices.Equal(saved.Configured, configured) {
		return saved.Current
	}
	return configured
}

// followMembers takes etcd's members as the meta nodes whenever they are complete.
func (n *Node) followMembers(m *member) error {
	addrs := m.addrs()
	if len(addrs) != len(n.configured) || slices.Equal(addrs, n.Addrs()) || !slices.Contains(addrs, n.addr) {
		return nil
	}
	return n.setAddrs(addrs)
}

func (n *Node) setAddrs(addrs []string) error {
	if err := datadir.WriteJSON(filepath.Join(n.root, nodesFile), savedNodes{n.configured, addrs}, 0o600); err != nil {
		return err
	}
	n.addrs.Store(&addrs)
	return nil
}

// Addrs returns the link addresses of all meta nodes, sorted.
func (n *Node) Addrs() []string { return *n.addrs.Load() }

// answers reports whether a node of this cluster runs at addr. It opens a new
// link, since one that is open may lead to a machine that has just died.
func (n *Node) answers(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	conn, err := link.Dial(ctx, addr, n.key)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (n *Node) survey(ctx context.Context) survey {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	addrs := n.Addrs()
	states := make(survey, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			if n.dialer.Call(ctx, addr, callState, struct{}{}, &states[i]) != nil || states[i].Addr != addr {
				states[i] = state{Addr: addr}
			}
		})
	}
	asking.Wait()
	return states
}

func (n *Node) answerState(context.Context, struct{}) (state, error) {
	s := *n.state.Load()
	s.Addr, s.Nodes = n.addr, strings.Join(n.Addrs(), ",")
	if m := n.member.Load(); m != nil {
		s.Quorum = m.inQuorum()
		s.Leader = s.Quorum && m.Server.Leader() == m.Server.MemberID()
	}
	return s, nil
}
