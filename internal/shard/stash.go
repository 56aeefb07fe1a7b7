package shard

import (
	"errors"

	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/stash"
)

// stashDisk returns where gateways may put rows. Another member's directory may be in the middle of a copy.
func (n *node) stashDisk() (stash.Disk, error) {
	if status, _ := n.current(); status.Task != election.Lead {
		return nil, errors.New("it is not the primary")
	}
	return n.postgres, nil
}
