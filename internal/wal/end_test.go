package wal

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestEndIsThatOfTheLastWholeRecord(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var log testLog
		add := func() {
			log.add(random, 2*recordHeader+random.IntN([]int{100, PageSize, 3 * PageSize}[random.IntN(3)]))
		}
		for range 1 + random.IntN(12) {
			add()
		}
		want := log.end()
		known := testStart + 2*pageHeader + LSN(random.IntN(len(log.bytes)-2*pageHeader+1))
		if seed%2 == 0 {
			add()
			if log.bytes[len(log.bytes)-recordAlignment]++; seed%4 == 0 {
				log.bytes = log.bytes[:int(want-testStart)+random.IntN(int(log.end()-want)-2*recordAlignment)]
			}
		}
		if got := log.open().End(known); got != want {
			t.Fatalf("seed %d: the log from %v on ends at %v, want %v", seed, known, got, want)
		}
	}
}

func TestEndIgnoresThePagesOfARecycledSegment(t *testing.T) {
	var log testLog
	random := rand.New(rand.NewPCG(1, 0))
	for range 2 {
		log.add(random, PageSize-pageHeader)
	}
	binary.NativeEndian.PutUint64(log.bytes[PageSize+pageAddress:], PageSize)
	if got := log.open().End(testStart + 100); got != testStart+PageSize {
		t.Errorf("the log ends at %v", got)
	}
}
