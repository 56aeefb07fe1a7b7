package wal

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

// testLog begins a few pages before the end of a segment.
type testLog struct {
	bytes []byte
	// ends has each record's, and padding the offsets of the bytes that replay never looks at.
	ends    []LSN
	padding map[int]bool
	last    LSN
	// needed is where its server's recovery would begin.
	needed LSN
}

const (
	testStart   = SegmentSize - 4*PageSize
	testVersion = 17
)

var testHistory = History{System: 77, Timeline: 5, Forks: []Fork{{Timeline: 2, At: SegmentSize + PageSize + 800}}}

func (l *testLog) end() LSN { return testStart + LSN(len(l.bytes)) }

func (l *testLog) add(random *rand.Rand, length int) {
	record := make([]byte, aligned(length))
	for i := range length {
		record[i] = byte(random.Uint32())
	}
	record[recordManager] |= 1
	l.put(record, length)
}

func (l *testLog) switchSegment() {
	record := make([]byte, recordHeader)
	record[recordInfo] = switchesSegment
	l.put(record, recordHeader)
	l.bytes = append(l.bytes, make([]byte, -l.end()%SegmentSize)...)
}

func (l *testLog) put(record []byte, length int) {
	order.PutUint32(record, uint32(length))
	order.PutUint64(record[recordPrevious:], uint64(l.last))
	order.PutUint32(record[recordChecksum:], crc32.Update(crc32.Checksum(record[recordHeader:length], castagnoli), castagnoli, record[:recordChecksum]))
	if l.padding == nil {
		l.padding = map[int]bool{}
	}
	for i, b := range record {
		if l.end()%PageSize == 0 {
			l.beginPage(min(i, 1) * (length - i))
		}
		if i == 0 {
			l.last = l.end()
		} else if i >= length {
			l.padding[len(l.bytes)] = true
		}
		l.bytes = append(l.bytes, b)
	}
	l.ends = append(l.ends, l.end())
}

func (l *testLog) beginPage(continued int) {
	header, flags := make([]byte, pageHeader, segmentHeader), uint16(min(continued, continuesRecord))
	if l.end()%SegmentSize == 0 {
		header, flags = header[:segmentHeader], flags|beginsSegment
		order.PutUint64(header[pageSystem:], testHistory.System)
		order.PutUint32(header[pageSegmentSize:], SegmentSize)
		order.PutUint32(header[pagePageSize:], PageSize)
	}
	order.PutUint16(header, magics[testVersion])
	order.PutUint16(header[pageFlags:], flags)
	order.PutUint32(header[pageTimeline:], uint32(testHistory.TimelineAt(l.end())))
	order.PutUint64(header[pageAddress:], uint64(l.end()))
	order.PutUint32(header[pageContinued:], uint32(continued))
	for i := pageContinued + 4; i < pageHeader; i++ {
		l.padding[len(l.bytes)+i] = true
	}
	l.bytes = append(l.bytes, header...)
}

func (l *testLog) open() *Log {
	return &Log{
		History: testHistory, Version: testVersion, Needs: func(at LSN) bool { return at >= l.needed },
		ReadAt: func(p []byte, from LSN) error {
			if from < max(testStart, l.needed) || from >= l.end() || from/SegmentSize != (from+LSN(len(p))-1)/SegmentSize {
				return &Fault{from, "is missing"}
			}
			clear(p[copy(p, l.bytes[from-testStart:]):])
			return nil
		},
	}
}

// randomLog reaches into the second segment.
func randomLog(random *rand.Rand) *testLog {
	log := new(testLog)
	for log.end() < SegmentSize+3*PageSize {
		log.add(random, recordHeader+random.IntN([]int{1, 100, PageSize, 5 * PageSize}[random.IntN(4)]))
	}
	return log
}

// readAll returns what the reader gives out, in pieces of any size, while the log is flushed bit by bit.
func (l *testLog) readAll(t *testing.T, r *Reader, random *rand.Rand) (given []byte, err error) {
	t.Helper()
	buffer := make([]byte, 8*PageSize)
	for flushed := r.At(); ; {
		from, p := r.At(), buffer[:PageSize+random.IntN(7*PageSize)]
		n, err := r.Read(p, flushed)
		if given = append(given, p[:n]...); err != nil || n == 0 && flushed == l.end() {
			return given, err
		}
		if n == 0 {
			if flushed = min(l.end(), flushed+LSN(aligned(random.IntN(4*PageSize)))); flushed < l.end() && random.IntN(2) == 0 {
				flushed = max(r.At(), flushed-flushed%PageSize)
			}
			continue
		}
		record, isEnd := slices.BinarySearch(l.ends, r.At())
		if r.At() > flushed || from/SegmentSize != (r.At()-1)/SegmentSize {
			t.Fatalf("a piece goes from %v to %v, with %v flushed", from, r.At(), flushed)
		}
		if isUnused := !slices.ContainsFunc(p[:n], func(b byte) bool { return b != 0 }); l.ends != nil && !isUnused &&
			(l.ends[record] > flushed || !isEnd && r.At()%PageSize != 0) {
			t.Fatalf("a piece ends at %v, in a record that ends at %v, with %v flushed", r.At(), l.ends[record], flushed)
		}
	}
}

func TestReaderGivesOutASoundLogWhole(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(random)
		if seed%50 == 0 {
			log.switchSegment()
			log.add(random, 100)
		}
		from := []LSN{testStart, SegmentSize, log.ends[0]}[seed%3]
		r := log.open().Reader(from)
		if given, err := log.readAll(t, r, random); err != nil || !bytes.Equal(given, log.bytes[from-testStart:]) || r.Unverified() != 0 {
			t.Fatalf("seed %d: from %v to %v, it got to %v: %v", seed, from, log.end(), r.At(), err)
		}
	}
}

func TestReaderGivesOutNoFlippedBit(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(random)
		from := []LSN{testStart, SegmentSize}[random.IntN(2)]
		at := int(from-testStart) + random.IntN(int(log.end()-from))
		if seed%2 == 0 {
			at = min(at-at%PageSize+random.IntN(segmentHeader), len(log.bytes)-1)
		}
		sound, bit := slices.Clone(log.bytes), byte(1)<<random.IntN(8)
		if log.padding[at] || at%PageSize == pageFlags && bit&(removableImages|abandonsRecord) != 0 {
			continue
		}
		log.bytes[at] ^= bit
		// A length that has grown shows only once the log goes on.
		log.add(random, 2*PageSize)
		given, err := log.readAll(t, log.open().Reader(from), random)
		if _, isFault := errors.AsType[*Fault](err); !isFault || !bytes.HasPrefix(sound[from-testStart:], given) {
			t.Fatalf("seed %d: with a flip at %v, it gave out up to %v: %v", seed, testStart+LSN(at), from+LSN(len(given)), err)
		}
	}
}

func TestReaderNoticesDamageBetweenTwoReadings(t *testing.T) {
	var log testLog
	log.add(rand.New(rand.NewPCG(1, 0)), 3*PageSize)
	r, p := log.open().Reader(testStart), make([]byte, PageSize)
	if n, err := r.Read(p, log.end()); n != PageSize {
		t.Fatalf("read %d bytes: %v", n, err)
	}
	log.bytes[PageSize+100]++
	if n, err := r.Read(p, log.end()); n != 0 || err == nil {
		t.Errorf("read %d bytes: %v", n, err)
	}
}

func TestWALThatRecoveryDoesNotNeedIsGoneAndNoDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	log := testLog{needed: SegmentSize}
	log.add(random, 6*PageSize)
	log.add(random, 100)
	if _, err := log.readAll(t, log.open().Reader(testStart), random); !errors.Is(err, ErrGone) {
		t.Errorf("a removed segment gave %v", err)
	}
	r := log.open().Reader(SegmentSize)
	if given, err := log.readAll(t, r, random); err != nil || !bytes.Equal(given, log.bytes[SegmentSize-testStart:]) || r.Unverified() != log.ends[0] {
		t.Errorf("the next got to %v, unverified up to %v: %v", r.At(), r.Unverified(), err)
	}
}

func TestGoesOnTellsDamageFromTheEnd(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(random)
		if log.open().GoesOn(log.end(), false) {
			t.Fatalf("seed %d: a sound log goes on", seed)
		}
		last := random.IntN(len(log.ends) - 1)
		end, next := log.ends[last], log.ends[last+1]
		if cut := (next - 1) / PageSize * PageSize; seed%2 == 0 && cut > end {
			if log.bytes = log.bytes[:cut-testStart]; log.open().GoesOn(end, false) {
				t.Fatalf("seed %d: a log goes on whose last record is unfinished", seed)
			}
			continue
		}
		at := int(end-testStart) + random.IntN(int(next-end))
		if log.padding[at] || at%PageSize < segmentHeader || last+2 == len(log.ends) && at-int(end-testStart) < recordHeader {
			continue
		}
		if log.bytes[at] ^= 1 << random.IntN(8); !log.open().GoesOn(end, false) {
			t.Fatalf("seed %d: a log ends at %v, with a flip at %v", seed, end, testStart+LSN(at))
		}
	}
}

func TestAHoleInAPrimarysLastPageIsItsEnd(t *testing.T) {
	var log testLog
	random := rand.New(rand.NewPCG(1, 0))
	for range 3 {
		log.add(random, 100)
	}
	clear(log.bytes[log.ends[0]-testStart : log.ends[1]-testStart])
	if log.open().GoesOn(log.ends[0], true) {
		t.Error("the log goes on")
	}
	if log.add(random, PageSize); !log.open().GoesOn(log.ends[0], true) {
		t.Error("a later page did not count")
	}
}

// FuzzReader writes over a sound log. What is given out then must be sound, or have a valid checksum of its own.
func FuzzReader(f *testing.F) {
	f.Add(uint64(1), uint16(0), []byte{0xff})
	f.Add(uint64(2), uint16(4*PageSize), make([]byte, PageSize))
	f.Add(uint64(3), uint16(4*PageSize+pageContinued), []byte{0xff, 0xff, 0xff, 0x3f})
	f.Add(uint64(4), uint16(PageSize+pageFlags), []byte{abandonsRecord, 0})
	f.Fuzz(func(t *testing.T, seed uint64, at uint16, damage []byte) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(random)
		sound := slices.Clone(log.bytes)
		copy(log.bytes[int(at)%len(sound):], damage)
		from := []LSN{testStart, SegmentSize}[seed%2]
		log.ends = nil
		given, _ := log.readAll(t, log.open().Reader(from), random)
		for i, b := range given {
			if i += int(from - testStart); b != sound[i] && !log.padding[i] && i%PageSize != pageFlags {
				t.Fatalf("it gave out a wrong byte at %v", testStart+LSN(i))
			}
		}
		end := log.open().End(from)
		if log.open().GoesOn(end, false); end < from {
			t.Errorf("the log ends at %v", end)
		}
	})
}
