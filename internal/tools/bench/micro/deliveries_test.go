package micro

import (
	"strings"
	"testing"
	"time"
)

func TestDeliveriesAreChecked(t *testing.T) {
	const first = 3<<countBits + 1
	for _, c := range []struct {
		name     string
		arrivals []int64
		want     string
	}{
		{"right", []int64{first}, ""},
		{"lost", nil, "had not arrived"},
		{"doubled", []int64{first, first}, "came twice"},
		{"changed", []int64{first + 1}, "in place of"},
		{"made up", []int64{1}, "nobody sent"},
	} {
		d := newDeliveries()
		s, message := d.newMessage(3)
		var err error
		for _, arrival := range c.arrivals {
			err = d.arrive(arrival)
		}
		if err == nil {
			err = d.await(s, message, time.Millisecond)
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}
