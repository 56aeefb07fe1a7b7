package takeover

import (
	"encoding/binary"
	"errors"
)

// This file reads a row from its page, by PostgreSQL's bufpage.h, htup_details.h and varatt.h, on a little-endian machine.

// ErrGone says that a version is no longer on its page.
var ErrGone = errors.New("a row's version has been removed")

// Column is as in pg_attribute. Dropped ones count too.
type Column struct {
	// Size is -1 if it varies.
	Size, Alignment int
	// Missing says that rows from before the column take a default that they do not store.
	Missing bool
}

type value struct {
	form  form
	bytes []byte
}

type form byte

const (
	null form = iota
	plain
	// hidden bytes stand for a value that is compressed or kept elsewhere. Other bytes may stand for the same.
	hidden
)

var order = binary.LittleEndian

// tupleAt returns the bytes of a version, if that is still the one which its transaction has made or ended.
func tupleAt(page []byte, v version) []byte {
	const pageHeader, lowerAt, normal = 24, 12, 1
	const xmaxAt, infomaskAt, tupleHeader, xmaxIsMulti = 4, 20, 23, 0x1000
	pointer := pageHeader + 4*(int(v.Item)-1)
	if v.Item == 0 || len(page) < pointer+4 || int(order.Uint16(page[lowerAt:])) < pointer+4 {
		return nil
	}
	item := order.Uint32(page[pointer:])
	from, state, size := int(item&0x7fff), item>>15&3, int(item>>17)
	if state != normal || size < tupleHeader || from+size > len(page) {
		return nil
	}
	tuple := page[from : from+size]
	made, ended := order.Uint32(tuple) == v.xid, order.Uint32(tuple[xmaxAt:]) == v.xid || order.Uint16(tuple[infomaskAt:])&xmaxIsMulti != 0
	if v.made && made || !v.made && ended {
		return tuple
	}
	return nil
}

func readRow(page []byte, v version, columns []Column) ([]value, error) {
	const countAt, infomaskAt, dataAt, nullsAt = 18, 20, 22, 23
	const countMask, hasNulls = 0x07ff, 0x0001
	tuple := tupleAt(page, v)
	if tuple == nil {
		return nil, ErrGone
	}
	count, at := int(order.Uint16(tuple[countAt:])&countMask), int(tuple[dataAt])
	nullable := order.Uint16(tuple[infomaskAt:])&hasNulls != 0
	if nullable && nullsAt+(count+7)/8 > len(tuple) {
		return nil, ErrGone
	}
	row := make([]value, len(columns))
	for i, c := range columns {
		switch {
		case i >= count && c.Missing:
			row[i].form = hidden
		case i >= count || nullable && tuple[nullsAt+i/8]>>(i%8)&1 == 0:
		default:
			if row[i], at = readValue(tuple, at, c); at < 0 {
				return nil, ErrGone
			}
		}
	}
	return row, nil
}

// readValue returns the position of the next one too, or -1 if the tuple is too short.
func readValue(tuple []byte, at int, c Column) (v value, next int) {
	const external, pointerSize = 1, 18
	if c.Size >= 0 || at >= len(tuple) || tuple[at] == 0 { // one with a short header is not aligned
		at = (at + c.Alignment - 1) / c.Alignment * c.Alignment
	}
	header, size := 0, c.Size
	v.form = plain
	switch rest := tuple[min(at, len(tuple)):]; {
	case c.Size >= 0:
	case len(rest) > 0 && rest[0] == external:
		v.form, size = hidden, pointerSize
	case len(rest) > 0 && rest[0]&1 != 0:
		header, size = 1, int(rest[0]>>1)
	case len(rest) >= 4:
		if header, size = 4, int(order.Uint32(rest)>>2); rest[0]&2 != 0 {
			v.form = hidden
		}
	}
	if size < header || at+size > len(tuple) {
		return v, -1
	}
	v.bytes = tuple[at+header : at+size]
	return v, at + size
}
