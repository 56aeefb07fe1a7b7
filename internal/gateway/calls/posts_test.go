package calls

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Parts tell of skipped rows as pg_sluice.count_written does. Each row that is left must then be found in its own place.
func TestPlacesFollowSkippedRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owners := rapid.SliceOf(rapid.IntRange(0, 2)).Draw(t, "owners")
		places := NewPlaces([]int{0, 1, 2}, owners)
		var came, written [3]int
		var kept [3][]int
		for row, part := range owners {
			if came[part]++; rapid.Bool().Draw(t, "skipped") {
				continue
			}
			if came[part] > written[part]+1 {
				places.Skip(part, written[part], came[part])
			}
			written[part], kept[part] = came[part], append(kept[part], row)
		}
		for part, rows := range kept {
			var got []int
			for n := range rows {
				got = append(got, places.Of(part, n+1))
			}
			if !slices.Equal(got, rows) {
				t.Fatalf("part %d has the rows %v, and not %v", part, got, rows)
			}
		}
	})
}
