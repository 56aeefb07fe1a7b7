package gateway

import "testing"

func TestCollectionsThatComeTooOftenGetRoom(t *testing.T) {
	const needed, garbage = 400 << 20, 25 << 20 // the latter at each check
	var h headroom
	var cycles, used uint64
	run := func(checks int, garbage uint64) (collections uint64) {
		before := cycles
		for range checks {
			room := needed/64 + h.fit(cycles, needed) // fragments have taken the rest
			used += garbage
			cycles, used = cycles+used/room, used%room
		}
		return cycles - before
	}
	run(40, garbage)
	if n := run(400, garbage); n > 400/hastyChecks || h.bytes > needed/2 {
		t.Errorf("400 checks saw %d collections, with %d MB of headroom", n, h.bytes>>20)
	}
	if run(400, needed*10); h.bytes > 2*needed {
		t.Errorf("the headroom has grown to %d MB", h.bytes>>20)
	}
	if run(400, 0); h.bytes != 0 {
		t.Errorf("an idle gateway keeps %d MB of headroom", h.bytes>>20)
	}
}
