package postgres

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/sluicedb/sluice/internal/wal"
)

func segmentFile(timeline uint64, at wal.LSN) string {
	return walDir + "/" + wal.SegmentName(timeline, at)
}

// dropTornRecord makes a fenced standby give up a record whose rest would lie in a segment that it lacks.
//
// Recovery waits for that segment for good, and would ask the next primary for it. That is beyond the
// fork, so the primary refuses or, worse, streams from there and has a log with a hole acknowledged.
// An empty segment that continues no record sends recovery back to where the record began.
func (s *soundness) dropTornRecord(ctx context.Context, at wal.Position) error {
	p := s.running.Load()
	before, _ := p.log.current()
	start := before.awaited - before.awaited%wal.SegmentSize
	if start <= at.LSN || before.awaited == start || before.awaited > start+wal.PageSize {
		return nil
	}
	segment, err := s.root.ReadFile(segmentFile(at.Timeline, at.LSN))
	if err != nil {
		return err
	}
	if len(segment) != wal.SegmentSize {
		return fmt.Errorf("%w: a WAL segment has %d bytes", ErrDamaged, len(segment))
	}
	// The offsets are those of XLogLongPageHeaderData, the same in 15 to 18.
	const flags, timeline, address, continued, headerSize, longHeader = 2, 4, 8, 16, 40, 0x0002
	clear(segment[headerSize:])
	binary.NativeEndian.PutUint16(segment[flags:], longHeader)
	binary.NativeEndian.PutUint32(segment[timeline:], uint32(at.Timeline))
	binary.NativeEndian.PutUint64(segment[address:], uint64(start))
	binary.NativeEndian.PutUint32(segment[continued:], 0)
	if err := s.write(segmentFile(at.Timeline, start), string(segment), true); err != nil {
		return err
	}
	ctx, cancel := p.watch(ctx)
	defer cancel(nil)
	written, _ := p.log.current()
	p.wakeRecovery()
	const tries = 5
	_, err = p.log.await(ctx, func(state progress) bool { return state.awaited <= start || state.waits > written.waits+tries })
	return err
}
