package drive

import (
	"strings"
	"testing"
)

func TestStallsAreSummedAndBlamed(t *testing.T) {
	var r Report
	for _, late := range [][2]int64{{0, 1}, {10, 50}, {250, 0}, {0, 2}, {0, 10}} {
		r.Seconds = append(r.Seconds, Second{SingleShard: Lateness{1000, late[0]}, MultiShard: Lateness{100, late[1]}})
	}
	r.Late = []Reading{
		{1, []Wait{{waitKey: waitKey{Shard: "0", Name: "link"}, LateTransactions: 1}}},
		{2, []Wait{{waitKey: waitKey{Shard: "3", Name: "failover"}, LateTransactions: 60}}},
		{4, []Wait{{waitKey: waitKey{Shard: "3", Name: "admission"}, LateTransactions: 250}}},
	}
	var text strings.Builder
	r.printStalls(&text)
	const want = `late: 5.20% of single-shard, 12.60% of multi-shard; 0.85 s worth in 2 stalls, 0.03 s outside
late from 1 to 3 s: 0.75 s worth; admission (250), failover (60); shard 3 (310)
late from 4 to 5 s: 0.10 s worth
`
	if text.String() != want {
		t.Errorf("got\n%swant\n%s", &text, want)
	}
}
