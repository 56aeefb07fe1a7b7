package wal

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

// testLog begins a few pages before the end of a segment.
type testLog struct{ bytes []byte }

const testStart = SegmentSize - 4*PageSize

func (l *testLog) end() LSN { return testStart + LSN(len(l.bytes)) }

func (l *testLog) add(random *rand.Rand, length int) {
	record := make([]byte, aligned(length))
	for i := range length {
		record[i] = byte(random.Uint32())
	}
	binary.NativeEndian.PutUint32(record, uint32(length))
	record[recordManager] |= 1
	sum := crc32.Update(crc32.Checksum(record[recordHeader:length], castagnoli), castagnoli, record[:recordChecksum])
	binary.NativeEndian.PutUint32(record[recordChecksum:], sum)
	for i, b := range record {
		if l.end()%PageSize == 0 {
			header := make([]byte, pageHeader, segmentHeader)
			if l.end()%SegmentSize == 0 {
				header = header[:segmentHeader]
			}
			binary.NativeEndian.PutUint64(header[pageAddress:], uint64(l.end()))
			if i > 0 {
				binary.NativeEndian.PutUint32(header[pageContinued:], uint32(length-i))
			}
			l.bytes = append(l.bytes, header...)
		}
		l.bytes = append(l.bytes, b)
	}
}

func (l *testLog) page(start LSN) []byte {
	if start < testStart || start >= l.end() {
		return nil
	}
	page := make([]byte, PageSize)
	copy(page, l.bytes[start-testStart:])
	return page
}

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
		if got := End(log.page, known); got != want {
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
	if got := End(log.page, testStart+100); got != testStart+PageSize {
		t.Errorf("the log ends at %v", got)
	}
}
