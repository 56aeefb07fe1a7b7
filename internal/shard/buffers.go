package shard

import (
	"fmt"
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
)

// sharedBuffers returns the operator's size, or else one that suits the machine.
func (n *node) sharedBuffers(layout *topology.Map) string {
	if n.SharedBuffers != "" {
		return n.SharedBuffers
	}
	// Members that are down are only listed, and those of a new cluster only run.
	members := max(listedBeside(n.Addr, layout), runningMembers())
	size := buffersFor(machineMemory(), members)
	slog.Info("sized PostgreSQL's shared buffers", "size", size, "members", members)
	return size
}

// buffersFor shares out a quarter of the memory. Every DROP and TRUNCATE walks all the buffers, hence the upper limit.
func buffersFor(memory uint64, members int) string {
	const leastMB, mostMB = 32, 8 << 10
	share := memory >> 20 / 4 / uint64(max(members, 1))
	return fmt.Sprint(min(max(share, leastMB), mostMB), "MB")
}

func machineMemory() uint64 {
	memory, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(memory, limit)
	}
	return memory
}

// listedBeside counts the cluster's members on an address's machine.
func listedBeside(addr string, layout *topology.Map) (count int) {
	for _, shard := range layout.Shards {
		for _, m := range shard.Members {
			if placement.SiteOf(m.Addr, "") == placement.SiteOf(addr, "") {
				count++
			}
		}
	}
	return count
}

// runningMembers counts the shard nodes, of any cluster, that this process can see.
func runningMembers() (count int) {
	processes, _ := procfs.AllProcs()
	for _, p := range processes {
		if args, _ := p.CmdLine(); len(args) > 1 && args[1] == "shard" {
			count++
		}
	}
	return count
}
