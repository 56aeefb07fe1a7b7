package archive

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sluicedb/sluice/internal/wal"
)

// A file in walDir is a series of pieces, each a length and a Zstandard frame with its checksum.
// Together they are the start of a segment. Several terms may each have written the same one.
const (
	walDir     = "wal"
	lengthSize = 4
	// decoderSlack is room beyond the end of its output, without which the decoder copies all of that.
	decoderSlack = 4 << 10
)

// These are made when first used, and their options are valid.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, quick...)
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(4*wal.SegmentSize))
		return d
	})
	quick = []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)}
)

func encodePiece(data []byte) []byte {
	piece := encoder().EncodeAll(data, make([]byte, lengthSize))
	binary.BigEndian.PutUint32(piece, uint32(len(piece)-lengthSize))
	return piece
}

// decodePieces returns what a file holds before its first piece that is cut short or damaged.
func decodePieces(file []byte) []byte { return appendPieces(nil, file) }

func appendPieces(data, file []byte) []byte {
	for len(file) > lengthSize && len(data) < wal.SegmentSize {
		end := lengthSize + int(binary.BigEndian.Uint32(file))
		if end == lengthSize || end > len(file) {
			break
		}
		more, err := decoder().DecodeAll(file[lengthSize:end], data)
		if err != nil {
			break
		}
		data, file = more, file[end:]
	}
	return data
}

// Segment is a WAL segment that is being archived.
type Segment struct {
	Written
	file growing
}

// NewSegment begins a copy of the segment that starts at a position of a history.
func (s Shard) NewSegment(history wal.History, start wal.LSN) *Segment {
	name := unique(history.SegmentName(start))
	return &Segment{Written{Name: name, Start: start, End: start}, s.store.grow(s.path(walDir, name))}
}

// Add durably adds the segment's next bytes. After an error it may be called again.
func (s *Segment) Add(data []byte) error {
	if err := s.file.add(encodePiece(data)); err != nil {
		return err
	}
	s.End += wal.LSN(len(data))
	s.Mark = s.file.mark()
	return nil
}

// Log reads a stretch of the WAL that a shard had archived when the Log was made.
type Log struct {
	shard Shard
	files []string
}

// Log lists the segments of a history from that of start to that of end.
func (s Shard) Log(history wal.History, start, end wal.LSN) (Log, error) {
	log, last := Log{shard: s}, history.SegmentName(end)+"/"
	err := s.store.walk(s.path(walDir), history.SegmentName(start), func(name string) string {
		if name > last {
			return stop
		}
		log.files = append(log.files, name)
		return name
	})
	return log, err
}

// splitSegment takes a file in walDir. If that holds a segment, it returns the two parts of the segment's name.
func splitSegment(file string) (timeline, number string, ok bool) {
	const timelineDigits, digits = 8, 24
	if segment, _, _ := strings.Cut(file, "."); len(segment) == digits {
		return segment[:timelineDigits], segment[timelineDigits:], true
	}
	return "", "", false
}

// pastTimeline sorts after all of a timeline's files. Its history sorts first among them.
func pastTimeline(timeline string) string { return timeline + "G" }

// copies returns the files that hold a segment.
func (l Log) copies(name string) []string {
	first, _ := slices.BinarySearch(l.files, name+".")
	end, _ := slices.BinarySearch(l.files, name+"/") // which sorts right after the dot
	return l.files[first:end]
}

// Missing names a segment of a history that has no file, if there is one from that of start to the last that lies wholly before end.
func (l Log) Missing(history wal.History, start, end wal.LSN) string {
	for at := start; at/wal.SegmentSize < end/wal.SegmentSize; at += wal.SegmentSize {
		if name := history.SegmentName(at); len(l.copies(name)) == 0 {
			return name
		}
	}
	return ""
}

// Read returns the first size bytes of a segment, from any copy that has them.
func (l Log) Read(name string, size int) ([]byte, error) {
	problem := fmt.Errorf("WAL segment %s is missing", l.shard.path(walDir, name))
	for _, copyName := range l.copies(name) {
		path := l.shard.path(walDir, copyName)
		file, err := l.shard.store.readGrown(path)
		if err != nil {
			problem = err
			continue
		}
		data := appendPieces(make([]byte, 0, size+decoderSlack), file)
		if len(data) >= size {
			return data[:size], nil
		}
		problem = fmt.Errorf("WAL segment %s is damaged or cut short: it has %d sound bytes of %d", path, len(data), size)
	}
	return nil, problem
}
