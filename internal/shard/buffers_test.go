package shard

import (
	"testing"

	"github.com/sluicedb/sluice/internal/meta/topology"
)

func TestMembersShareAQuarterOfTheMemory(t *testing.T) {
	for _, c := range []struct {
		gibibytes uint64
		members   int
		want      string
	}{{16, 1, "4096MB"}, {16, 0, "4096MB"}, {16, 12, "341MB"}, {1, 12, "32MB"}, {0, 1, "32MB"}, {512, 3, "8192MB"}} {
		if got := buffersFor(c.gibibytes<<30, c.members); got != c.want {
			t.Errorf("%d members get %s of %d GiB, want %s", c.members, got, c.gibibytes, c.want)
		}
	}
}

func TestOnlyMembersOnTheSameMachineCount(t *testing.T) {
	layout := &topology.Map{Shards: []topology.Shard{
		{Members: []topology.Member{{Addr: "a:1"}, {Addr: "b:1"}, {Addr: "c:1"}}},
		{Members: []topology.Member{{Addr: "b:2"}, {Addr: "a:2"}}},
	}}
	if got := listedBeside("a:1", layout); got != 2 {
		t.Errorf("%d members count, want 2", got)
	}
}
