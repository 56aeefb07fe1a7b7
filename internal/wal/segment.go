package wal

import "fmt"

const (
	// SegmentSize is small because a promotion copies, and a standby fetches again, one whole segment.
	SegmentSize = 4 << 20
	// PageSize is that of the log's pages, each of which begins with a header.
	PageSize = 8 << 10

	pageHeader, segmentHeader = 24, 40
)

// SegmentName returns the name of the file that holds a position.
func SegmentName(timeline uint64, at LSN) string {
	return fmt.Sprintf("%08X%08X%08X", timeline, uint32(at>>32), uint32(at)/SegmentSize)
}

// SegmentName returns the name of the file that holds a position of this history.
// The segment in which a timeline begins is that timeline's from its first byte.
func (h *History) SegmentName(at LSN) string {
	for _, f := range h.Forks {
		if at/SegmentSize < f.At/SegmentSize {
			return SegmentName(f.Timeline, at)
		}
	}
	return SegmentName(h.Timeline, at)
}

// EndBefore returns where the last record ends, given where the next will begin.
func EndBefore(next LSN) LSN {
	if offset := next % PageSize; offset == pageHeader || next%SegmentSize == segmentHeader {
		return next - offset
	}
	return next
}
