package bounds

import (
	"math/rand/v2"
	"testing"
)

func TestEveryProcessorMixesAlike(t *testing.T) {
	page := make([]byte, PageSize+1)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(page)
	for rows := 1; rows <= PageSize/row; rows++ {
		got, want := lanes, lanes
		mix(&got, page[1:][:rows*row])
		if mixPlainly(&want, page[1:][:rows*row]); got != want {
			t.Fatalf("the sums of %d rows differ", rows)
		}
	}
}
