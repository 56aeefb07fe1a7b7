package copyin

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
)

// Stage keeps rows, first in and first out, until the input has ended.
type Stage interface {
	Append(p []byte) error
	io.ReaderAt
	Len() int64
	Discard(n int64)
}

// stage is send for later.
func (r *Router) stage(hash uint64, data, original []byte, found row, line int64) error {
	var draws, changed uint64
	if original != nil {
		changed = 1
	}
	if found.draws {
		draws = 1
	}
	for _, n := range [...]uint64{hash, uint64(line), uint64(found.newlines), uint64(found.returns), draws, changed, uint64(len(original)), uint64(len(data))} {
		r.records = binary.AppendUvarint(r.records, n)
	}
	if r.records = append(append(r.records, original...), data...); len(r.records) < chunkSize {
		return nil
	}
	records := r.records
	r.records = r.records[:0]
	return r.config.Stage.Append(records)
}

// unstage sends the staged rows.
func (r *Router) unstage() (err error) {
	if r.config.Stage == nil {
		return nil
	}
	if err := r.config.Stage.Append(r.records); err != nil {
		return err
	}
	stage := r.config.Stage
	r.config.Stage = nil
	records := bufio.NewReaderSize(drain{stage}, chunkSize)
	var data []byte
	for stage.Len() > 0 || records.Buffered() > 0 {
		var hash, line, newlines, returns, draws, changed, head, size uint64
		for _, n := range [...]*uint64{&hash, &line, &newlines, &returns, &draws, &changed, &head, &size} {
			if *n, err = binary.ReadUvarint(records); err != nil {
				return err
			}
		}
		data = slices.Grow(data[:0], int(head+size))[:head+size]
		if _, err := io.ReadFull(records, data); err != nil {
			return err
		}
		var original []byte
		if changed != 0 {
			original = data[:head]
		}
		if err := r.send(hash, data[head:], original, row{newlines: int(newlines), returns: int(returns), draws: draws != 0}, int64(line)); err != nil {
			return err
		}
	}
	return nil
}

// drain frees what it has read.
type drain struct{ Stage }

func (d drain) Read(p []byte) (int, error) {
	if d.Len() == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := d.ReadAt(p[:min(int64(len(p)), d.Len())], 0)
	d.Discard(int64(n))
	return n, err
}
