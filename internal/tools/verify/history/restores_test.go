package history

import (
	"slices"
	"testing"
)

func TestRestoresAreJudged(t *testing.T) {
	type lists = map[int64][]int64
	transfer := &Txn{N: 1, Keys: []int64{0, 1}, Start: 10, LastSent: 20, End: 100, Outcome: Committed}
	whole := lists{0: {1}, 1: {1}}
	for name, c := range map[string]struct {
		restore Restore
		want    []Check
	}{
		"a commit under way is in":    {Restore{Moment: 30, Point: 30, Lists: whole}, nil},
		"a commit under way is out":   {Restore{Moment: 30, Point: 30}, nil},
		"half of it is in":            {Restore{Moment: 30, Point: 30, Lists: lists{0: {1}}}, []Check{LostWrite}},
		"it is in before it was sent": {Restore{Moment: 30, Point: 15, Lists: whole}, []Check{RealTime}},
		"it is out after it was seen": {Restore{Moment: 70, Point: 70}, []Check{Snapshot}},
		"it is out after its end":     {Restore{Moment: 110, Point: 110}, []Check{RealTime, Snapshot}},
		"the point is too late":       {Restore{Moment: 25, Point: 30}, []Check{RealTime}},
		"a write is made up":          {Restore{Moment: 30, Point: 30, Lists: lists{2: {7}}}, []Check{DirtyRead}},
		"copies differ":               {Restore{Moment: 30, Point: 30, Copies: []lists{{}, {5: {1}}}}, []Check{Copies}},
	} {
		h := History{Txns: []*Txn{transfer, reader(2, 50, Cell{0, 1, 1})}, Final: whole, Restores: []Restore{c.restore}}
		var got []Check
		for _, violation := range h.Check().Violations {
			got = append(got, violation.Check)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: broke %v, not %v", name, got, c.want)
		}
	}
}
