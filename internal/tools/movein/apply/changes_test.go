package apply

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func printed(rows []values) (texts []string) {
	for _, r := range rows {
		texts = append(texts, fmt.Sprintf("%#v", r))
	}
	slices.Sort(texts)
	return texts
}

// change makes a random one to rows of a key and a large value, and tells it as a stream would.
func change(random *rand.Rand, rows []values, c *changes) []values {
	row := values{{byte(random.IntN(6))}, [][]byte{nil, {}, {1}, {2}}[random.IntN(4)]}
	at := random.IntN(len(rows) + 1)
	taken := slices.IndexFunc(rows, func(other values) bool { return c.keyOf(other) == c.keyOf(row) })
	if c.Keyed && taken >= 0 && taken != at {
		return rows
	}
	sent := newRow{values: slices.Clone(row)}
	if at == len(rows) {
		c.insert(sent)
		return append(rows, row)
	}
	old := slices.Clone(rows[at])
	if c.Keyed {
		old[1] = nil
	}
	switch random.IntN(4) {
	case 0:
		c.remove(old)
		return slices.Delete(rows, at, at+1)
	case 1, 2:
		row[1], sent.values[1], sent.unchanged = rows[at][1], nil, []int{1}
	}
	c.update(old, sent)
	rows[at] = row
	return rows
}

func TestABatchHasTheEffectOfItsChanges(t *testing.T) {
	for seed := range uint64(500) {
		random, keyed := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		table := &Table{Keyed: keyed, Columns: []Column{{Key: true}, {Key: !keyed}}}
		var leader, follower []values
		for range 10 {
			c := newChanges(table)
			for range random.IntN(20) {
				leader = change(random, leader, c)
			}
			stays := func(v values) bool { return c.gone[c.keyOf(v)] == nil }
			added, err := c.finish(slices.DeleteFunc(slices.Clone(follower), stays), false)
			follower = append(slices.DeleteFunc(follower, func(v values) bool { return !stays(v) }), added...)
			if err != nil || !slices.Equal(printed(follower), printed(leader)) {
				t.Fatalf("seed %d: got %v and %v, want %v", seed, follower, err, leader)
			}
		}
	}
}
