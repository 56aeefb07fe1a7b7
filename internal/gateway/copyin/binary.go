package copyin

import (
	"bytes"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	// binaryHeaderSize counts the signature, the flags and the length of the extension.
	binaryHeaderSize = len(binarySignature) + 8
)

// malformed stands for input that PostgreSQL is sure to reject. It goes to one shard, which words the error.
func malformed(b []byte) row { return row{size: len(b), final: true} }

func incomplete(b []byte, eof bool) row {
	if eof {
		return malformed(b)
	}
	return row{}
}

func binaryHeader(b []byte, eof bool) row {
	if len(b) < binaryHeaderSize {
		return incomplete(b, eof)
	}
	extension := int(int32(binary.BigEndian.Uint32(b[binaryHeaderSize-4:])))
	if !bytes.HasPrefix(b, []byte(binarySignature)) || extension < 0 {
		return malformed(b)
	}
	if size := binaryHeaderSize + extension; size <= len(b) {
		return row{size: size, body: size}
	}
	return incomplete(b, eof)
}

// binaryRow returns the row that starts b, which should have so many columns.
func binaryRow(b []byte, columns int, eof bool) (row, error) {
	if len(b) < 2 {
		return incomplete(b, eof), nil
	}
	switch count := int(int16(binary.BigEndian.Uint16(b))); {
	case count == -1 && len(b) > 2:
		return malformed(b), sqlerr.New(codeBadFormat, "received copy data after EOF marker")
	case count == -1:
		return incomplete(b, eof), nil
	case count != columns:
		return malformed(b), sqlerr.New(codeBadFormat, "row field count is %d, expected %d", count, columns)
	}
	size := 2
	for range columns {
		if size+4 > len(b) {
			return incomplete(b, eof), nil
		}
		length := int(int32(binary.BigEndian.Uint32(b[size:])))
		if length < -1 {
			return malformed(b), nil
		}
		size += 4 + max(length, 0)
	}
	if size > len(b) {
		return incomplete(b, eof), nil
	}
	return row{size: size, body: size}, nil
}

// binaryField returns field n of a row that binaryRow has checked.
func binaryField(b []byte, n int) (f field, ok bool) {
	if len(b) == 0 {
		return f, false
	}
	for f.end = 2; n >= 0; n-- {
		length := int(int32(binary.BigEndian.Uint32(b[f.end:])))
		f.start, f.end, f.value = f.end, f.end+4+max(length, 0), nil
		if length >= 0 {
			f.value = b[f.start+4 : f.end]
		}
	}
	return f, true
}
