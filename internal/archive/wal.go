package archive

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sluicedb/sluice/internal/wal"
)

// A file in walDir is a series of pieces, each a length and a Zstandard frame with its checksum.
// Together they are the start of a segment. Several terms may each have written the same one.
const (
	walDir     = "wal"
	lengthSize = 4
)

// These are made when first used, and their options are valid.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, quick...)
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*wal.SegmentSize))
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
func decodePieces(file []byte) (data []byte) {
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
type Segment struct{ file growing }

// NewSegment begins a copy of the named segment.
func (s Shard) NewSegment(name string) *Segment {
	return &Segment{s.store.grow(s.path(walDir, unique(name)))}
}

// Add durably adds the segment's next bytes. After an error it may be called again.
func (s *Segment) Add(data []byte) error { return s.file.add(encodePiece(data)) }

func historyName(timeline uint64) string { return fmt.Sprintf("%08X.history", timeline) }

// PutHistory stores a timeline's history.
func (s Shard) PutHistory(history wal.History) error {
	text, _ := json.Marshal(history)
	return s.store.replace(s.path(walDir, historyName(history.Timeline)), encodePiece(text))
}

// History reads a timeline's history.
func (s Shard) History(timeline uint64) (history wal.History, err error) {
	path := s.path(walDir, historyName(timeline))
	file, err := s.store.read(path)
	if err == nil && (json.Unmarshal(decodePieces(file), &history) != nil || history.Timeline != timeline) {
		err = fmt.Errorf("%s is damaged", path)
	}
	return history, err
}

// Log reads the WAL that a shard had archived when the Log was made.
type Log struct {
	shard Shard
	files []string
}

// Log lists the shard's WAL.
func (s Shard) Log() (Log, error) {
	files, err := s.store.names(s.path(walDir))
	return Log{s, files}, err
}

// copies returns the files that hold a segment.
func (l Log) copies(name string) []string {
	first, _ := slices.BinarySearch(l.files, name+".")
	end, _ := slices.BinarySearch(l.files, name+"/") // which sorts right after the dot
	return l.files[first:end]
}

// Spans reports whether there is a file for each segment of a history that lies wholly before end, from that of start on.
func (l Log) Spans(history wal.History, start, end wal.LSN) bool {
	for at := start; at/wal.SegmentSize < end/wal.SegmentSize; at += wal.SegmentSize {
		if len(l.copies(history.SegmentName(at))) == 0 {
			return false
		}
	}
	return true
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
		data := decodePieces(file)
		if len(data) >= size {
			return data[:size], nil
		}
		problem = fmt.Errorf("WAL segment %s is damaged or cut short: it has %d sound bytes of %d", path, len(data), size)
	}
	return nil, problem
}
