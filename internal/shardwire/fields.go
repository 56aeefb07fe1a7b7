package shardwire

import (
	"encoding/binary"
	"unsafe"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendText[T ~string | ~[]byte](b []byte, s T) []byte {
	return append(appendNumbers(b, uint64(len(s))), s...)
}

// appendKnown appends a text's number on the link or, if it has none, zero and the text.
func appendKnown(b []byte, text string, texts *link.Texts) []byte {
	n := texts.Number(text)
	b = appendNumbers(b, uint64(n))
	if n == 0 {
		b = appendText(b, text)
	}
	return b
}

func appendList[T ~uint32 | ~uint64](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, n := range list {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func appendTimestamps(b []byte, timestamps ...timestamp.Timestamp) []byte {
	for _, t := range timestamps {
		b = appendNumbers(b, t.Tick, t.Counter)
	}
	return b
}

func pack(bits []*bool) (packed uint64) {
	for i, set := range bits {
		packed |= bit(*set) << i
	}
	return packed
}

func unpack(bits []*bool, packed uint64) {
	for i, set := range bits {
		*set = packed>>i&1 != 0
	}
}

func appendAttempt(b []byte, a txid.Attempt) []byte {
	return appendNumbers(b, a.Session, a.Seq, uint64(a.Issued), uint64(a.N))
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// decoder returns zeros after its first error, so callers check once, at the end.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// count reads a length, which cannot exceed the bytes left.
func (d *decoder) count() int {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte {
	n := d.count()
	if n == 0 {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) known(texts link.Heard) string {
	n := d.number()
	switch {
	case n == 0:
		b := d.bytes()
		return unsafe.String(unsafe.SliceData(b), len(b))
	case n > uint64(len(texts)):
		d.rest, d.bad = nil, true
		return ""
	}
	return texts[n-1]
}

func (d *decoder) timestamp() timestamp.Timestamp {
	return timestamp.Timestamp{Tick: d.number(), Counter: d.number()}
}

func (d *decoder) attempt() txid.Attempt {
	key := txid.Key{Session: d.number(), Seq: d.number()}
	return txid.Attempt{ID: txid.ID{Key: key, Issued: uint32(d.number())}, N: uint32(d.number())}
}

func decodeList[T ~uint32 | ~uint64](d *decoder) []T {
	n := d.count()
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = T(d.number())
	}
	return list
}

func (d *decoder) finish() error {
	if d.bad || len(d.rest) > 0 {
		return ErrMalformed
	}
	return nil
}
