package wal

import (
	"slices"
	"testing"
)

var history = History{System: 9, Timeline: 7, Forks: []Fork{{1, 0x100}, {2, 0x1_00000200}, {5, 0x1_00000300}}}

func TestContains(t *testing.T) {
	for position, want := range map[Position]bool{
		{9, 1, 0x100}: true, {9, 1, 0x101}: false, {9, 2, 0x1_00000200}: true, {9, 2, 0x1_00000208}: false,
		{9, 3, 0x50}: false, {9, 7, 1 << 60}: true, {9, 8, 0x50}: false, {8, 1, 0x50}: false, {}: false,
	} {
		if history.Contains(position) != want {
			t.Errorf("Contains(%+v) is not %v", position, want)
		}
	}
}

func TestOnlyAncestorsGetAHistory(t *testing.T) {
	for timeline, ancestors := range map[uint64]int{2: 1, 3: 0, 5: 2, 6: 0, 7: 3, 8: 0} {
		forks, err := ParseForks(history.File(timeline))
		if err != nil || !slices.Equal(forks, history.Forks[:ancestors]) {
			t.Errorf("timeline %d has forks %v, error %v", timeline, forks, err)
		}
	}
}

func FuzzParseForks(f *testing.F) {
	f.Add("1\t0/901140\tno recovery target specified\n\n2\t1/1C45E38\treason\n# comment\n")
	f.Fuzz(func(t *testing.T, file string) {
		forks, err := ParseForks(file)
		const last = 1 << 40
		if err != nil || slices.ContainsFunc(forks, func(f Fork) bool { return f.Timeline == last }) {
			return
		}
		if again, err := ParseForks((&History{Timeline: last, Forks: forks}).File(last)); err != nil || !slices.Equal(again, forks) {
			t.Errorf("%v came back as %v, error %v", forks, again, err)
		}
	})
}
