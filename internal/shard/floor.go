package shard

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/floor"
)

// floorMemory carries a member's floor from one run of its node to the next.
type floorMemory struct {
	floor *floor.Floor
	file  *floor.File // nil if none can be kept
	found floor.Record
}

// recallFloor looks for what the last run left. Without a file the member only needs longer to count again.
func (n *node) recallFloor(f *floor.Floor, origin topology.Origin, size int) *floorMemory {
	m := &floorMemory{floor: f}
	if size == 1 {
		return m
	}
	go floor.Sweep(floor.Memory) // another member's disk may hang
	dir, err := filepath.Abs(n.Dir)
	if err == nil {
		// Each attempt at a split makes the shard anew.
		name := n.Secret.Derive(fmt.Sprintf("floor of %q in shard %d, attempt %d, at %q", n.Name, n.Shard, origin.Attempt, dir))
		m.file, m.found, err = floor.OpenFile(floor.Memory, hex.EncodeToString(name[:16]), dir)
	}
	if err != nil {
		slog.Warn("after a restart this member will count only once it has caught up with a primary", "error", err)
	}
	return m
}

func (m *floorMemory) begin(incarnation uint64) {
	if m.file != nil {
		m.floor.Begin(incarnation, m.found, m.file.Save)
	}
}

func (m *floorMemory) close() {
	if m.floor.End(); m.file != nil {
		m.file.Close()
	}
}
