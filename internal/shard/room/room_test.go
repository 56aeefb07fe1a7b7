package room

import (
	"slices"
	"testing"
)

func TestShardsLevel(t *testing.T) {
	ample, short, spent := Disk{8 << 30, 1 << 30}, Disk{8 << 30, 100 << 20}, Disk{8 << 30, 60 << 20}
	for _, c := range []struct {
		primary  Disk
		standbys []Disk
		want     Level
	}{
		{ample, []Disk{spent, ample}, Ample},
		{ample, []Disk{spent, short}, Short},
		{ample, []Disk{spent, {}}, Spent},
		{spent, []Disk{ample, ample}, Short},
		{spent, nil, Spent},
		{spent, []Disk{{8 << 30, 30 << 20}, {}}, Gone},
		{Disk{}, []Disk{{}, {}}, Ample},
	} {
		if got := Judge(c.primary, c.standbys); got != c.want {
			t.Errorf("%v beside %v has level %d, want %d", c.primary, c.standbys, got, c.want)
		}
	}
}

func TestBudgetFitsItsDisk(t *testing.T) {
	for _, c := range []struct {
		disk Disk
		held int
		want Budget
	}{
		{Disk{100 << 30, 10 << 30}, 1024, Budget{WAL: 1024, KeptWAL: 5632, UnreadWAL: 11008, Sort: 2560}},
		{Disk{1 << 30, 596 << 20}, 100, Budget{WAL: 200, KeptWAL: 200, UnreadWAL: 672, Sort: 149}},
		{Disk{1 << 30, 96 << 20}, 600, Budget{WAL: 200, KeptWAL: 200, UnreadWAL: 672, Sort: 24}},
		{Disk{}, 0, Budget{WAL: 32, KeptWAL: 32, UnreadWAL: 32, Sort: 16}},
	} {
		if got := Share(c.disk, c.held, 1024); got != c.want {
			t.Errorf("%v with %d MiB of WAL gets %+v, want %+v", c.disk, c.held, got, c.want)
		}
	}
}

func TestLargestSortsGoFirst(t *testing.T) {
	sizes := map[int]int64{1: 1 << 20, 2: 10 << 20, 3: 60 << 20, 4: 100 << 20}
	for level, want := range map[Level][]int{Ample: nil, Short: {3, 4}, Spent: {2, 3, 4}} {
		if got := slices.Sorted(slices.Values(SortsToStop(sizes, level))); !slices.Equal(got, want) {
			t.Errorf("level %d stops %v, want %v", level, got, want)
		}
	}
}
