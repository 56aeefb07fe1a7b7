package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

type admitRequest struct {
	Addr string `json:"addr"`
	// Nodes are all meta nodes as the newcomer knows them. It replaces a member that is not among them.
	Nodes []string `json:"nodes"`
}

// learnerPatience is how long a newcomer waits for an earlier one, whose start fails if the members change under it.
const learnerPatience = time.Second

// admit makes the caller a learner in place of its old member, and returns the other members.
func (n *Node) admit(ctx context.Context, r admitRequest) (others []string, err error) {
	m := n.member.Load()
	if m == nil || !m.inQuorum() {
		return nil, errUnavailable
	}
	if len(r.Nodes) != len(n.Addrs()) || !slices.Contains(r.Nodes, n.addr) || r.Addr == n.addr {
		return nil, fmt.Errorf("the meta nodes are %v, not %v", n.Addrs(), r.Nodes)
	}
	m.admitMu.Lock()
	defer m.admitMu.Unlock()
	isOtherLearner := func(peer *membership.Member) bool { return peer.IsLearner && linkAddr(peer) != r.Addr }
	for began := time.Now(); time.Since(began) < learnerPatience && slices.ContainsFunc(m.Server.Cluster().Members(), isOtherLearner); {
		time.Sleep(pollInterval)
	}
	if _, err := m.get(ctx, "any"); err != nil { // brings the list of members up to date
		return nil, err
	}
	ctx, cancel := m.untilLeaderChanges(ctx)
	defer cancel()

	if err := m.vouch(ctx); err != nil {
		return nil, err
	}
	var leaving []*membership.Member
	for _, peer := range m.Server.Cluster().Members() {
		addr := linkAddr(peer)
		switch {
		case addr != r.Addr && slices.Contains(r.Nodes, addr):
			others = append(others, addr)
		case addr != r.Addr && n.answers(ctx, addr):
			return nil, fmt.Errorf("the meta node at %s is running; stop it before you replace it", addr)
		default:
			leaving = append(leaving, peer)
		}
	}
	for _, peer := range leaving {
		if !peer.IsLearner && m.voters()-1 <= len(r.Nodes)/2 {
			return nil, errors.New("too few members would remain")
		}
		if _, err := m.Server.RemoveMember(ctx, uint64(peer.ID)); err != nil {
			return nil, err
		}
	}
	newcomer := membership.NewMemberAsLearner("", types.URLs{peerURL(r.Addr)}, "", nil)
	newcomer.ID = types.ID(rand.Uint64()) // etcd's own would repeat within a second, or after a clock jump
	_, err = m.Server.AddMember(ctx, *newcomer)
	return others, err
}
