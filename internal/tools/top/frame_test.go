package top

import (
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/tools/health"
)

func TestFrame(t *testing.T) {
	at := func(second, statements, quick, slow, conflicts int64) gateway {
		return gateway{
			at: time.Unix(second, 0), stats: map[string]int64{"committed_statements": statements},
			restarts: []restarts{{"conflict", conflicts, 0}}, latency: []bucket{{new(1.0), quick}, {new(50.0), slow}, {nil, 0}},
		}
	}
	before := sample{gateways: map[string]gateway{"a": at(0, 100, 10, 0, 2), "b": at(0, 0, 0, 0, 0), "restarted": at(0, 900, 90, 9, 9)}}
	now := sample{
		gateways:  map[string]gateway{"a": at(2, 2100, 190, 20, 26), "b": at(4, 400, 0, 0, 4), "restarted": at(2, 5, 5, 0, 0), "new": at(2, 1e6, 1e6, 0, 0)},
		primaries: map[string]shardwire.Activity{"s-a": {HotRows: []shardwire.HotRow{{Collisions: 30, SQL: "UPDATE\n\tt", Params: []string{"\x1b[2J7"}}}}},
		report: health.Report{Nodes: []health.Node{
			{Name: "s-a", Healthy: true, Member: &health.Member{Primary: true}}, {Name: "s-b", State: "down", Member: &health.Member{}},
		}},
	}
	got := strings.Join(strings.Fields(strings.Join(frame(before, now), " ")), " ")
	for _, want := range []string{
		"1,100 statements/s 100 transactions/s", "p50 <1 ms p99 <50 ms", "silent retries/s 13 ", "NOT HEALTHY (1): s-b", "0 30 [2J7 UPDATE t", "s-a*, s-b (down)",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in %q", want, got)
		}
	}
}
