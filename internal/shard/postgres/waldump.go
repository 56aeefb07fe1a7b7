package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/wal"
)

// searchWAL is damage.Server's SearchWAL.
func (s *storage) searchWAL(ctx context.Context, since wal.LSN, options []string, found func(records string) bool) (reaches bool, err error) {
	segments, err := s.segmentsSince(since)
	if err != nil {
		return false, err
	}
	for _, at := range slices.Backward(segments) {
		if records, err := s.describeSegment(ctx, at, since, options); err != nil || found(records) {
			return true, err
		}
	}
	return len(segments) > 0 && segments[0].LSN <= since && s.exists(segmentFile(segments[0].Timeline, since)), nil
}

// segmentsSince returns the starts of the segments, of any timeline, that hold WAL from the given position on.
func (s *storage) segmentsSince(since wal.LSN) ([]wal.Position, error) {
	files, err := s.listWAL()
	if err != nil {
		return nil, err
	}
	var segments []wal.Position
	for timeline, names := range files.names {
		for _, name := range names {
			var high, low wal.LSN
			if _, err := fmt.Sscanf(name[8:], "%08X%08X", &high, &low); err != nil {
				continue // a history file
			}
			start := high<<32 + low*wal.SegmentSize
			if start+wal.SegmentSize <= since {
				continue
			}
			if begun, err := s.isBegun(name, start); err != nil {
				return nil, err
			} else if begun {
				segments = append(segments, wal.Position{Timeline: timeline, LSN: start})
			}
		}
	}
	slices.SortFunc(segments, func(a, b wal.Position) int { return cmp.Compare(a.LSN, b.LSN) })
	return segments, nil
}

// isBegun reports whether a segment holds the WAL that its name says. PostgreSQL renames an old one and overwrites it.
func (s *storage) isBegun(name string, start wal.LSN) (bool, error) {
	const addressOffset = 8 // in the header of a page
	var address [8]byte
	file, err := s.root.Open(walDir + "/" + name)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(address[:], addressOffset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return false, nil
	}
	return wal.LSN(binary.NativeEndian.Uint64(address[:])) == start, err
}

// describeSegment returns a line for each record that begins in a segment, and perhaps for later ones.
func (s *storage) describeSegment(ctx context.Context, segment wal.Position, since wal.LSN, options []string) (string, error) {
	args := slices.Clone(options)
	if since > segment.LSN {
		args = append(args, "--start="+since.String())
	}
	args = append(args, inherited+segmentFile(segment.Timeline, segment.LSN))
	if last := s.lastSegmentOf(segment); last != segment.LSN {
		args = append(args, inherited+segmentFile(segment.Timeline, last))
	}
	runtime.LockOSThread() // for Pdeathsig
	defer runtime.UnlockOSThread()
	out, err := s.command(ctx, syscall.SIGKILL, "pg_waldump", args...).Output()
	// It takes the end of the WAL for an error.
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 && !hardship.Match(exit.Stderr) {
		err = nil
	}
	return string(out), err
}

// lastSegmentOf returns a segment by which a segment's last record has ended. A commit's can fill many.
func (s *storage) lastSegmentOf(segment wal.Position) wal.LSN {
	const restOffset = 16 // in a page's header, of the length that an unfinished record has left
	last := segment.LSN
	for {
		file, err := s.root.Open(segmentFile(segment.Timeline, last+wal.SegmentSize))
		if err != nil {
			return last
		}
		var rest [4]byte
		_, err = file.ReadAt(rest[:], restOffset)
		_ = file.Close()
		// The pages' headers take the remainder.
		if last += wal.SegmentSize; err != nil || binary.NativeEndian.Uint32(rest[:]) < wal.SegmentSize-wal.SegmentSize/100 {
			return last
		}
	}
}
