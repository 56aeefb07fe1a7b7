package ddl

import "testing"

func TestPolitenessEndsOnceNewHoldersKeepComing(t *testing.T) {
	for name, c := range map[string]struct {
		busy  [][]int
		waits int
	}{
		"three old holders": {[][]int{{1, 4, 9}, {4, 9}, {9}, nil}, 3},
		"a hot shard":       {[][]int{{5}, {2, 5}, {2}}, 1},
		"a busy cluster":    {[][]int{{0, 1, 2, 3, 4, 5, 6, 7, 8}}, 0},
		"ever later shards": {[][]int{{1}, {2}, {3}, {4}, {5}}, politeRounds},
	} {
		var p politeness
		for i := 0; p.allows(c.busy[i]); {
			i++
		}
		if p.rounds != c.waits {
			t.Errorf("%s: %d waits on one shard, want %d", name, p.rounds, c.waits)
		}
	}
}
