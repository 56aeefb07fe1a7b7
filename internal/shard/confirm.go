package shard

import (
	"context"

	"github.com/sluicedb/sluice/internal/confirm"
)

// startRounds lets this member have its standbys confirm that it leads a term, until ctx ends.
func (n *node) startRounds(ctx context.Context, term uint64) *confirm.Asker {
	return confirm.Start(ctx, confirm.Config{
		Dialer: n.dialer,
		Peers: func() (addrs []string) {
			for i := range n.size {
				if i != n.id.Index {
					addrs = append(addrs, n.peer(i).Addr)
				}
			}
			return addrs
		},
		Claim: func() []byte {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.member == nil {
				return nil
			}
			return n.member.Claim(term)
		},
	})
}

func (n *node) upholds(claim []byte) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member != nil && n.member.Upholds(claim)
}
