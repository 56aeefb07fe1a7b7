package wal

import "encoding/binary"

// PageLSN returns where the last record of a data page ends, given the page's first 8 bytes or more.
func PageLSN(page []byte) LSN {
	return LSN(binary.NativeEndian.Uint32(page))<<32 | LSN(binary.NativeEndian.Uint32(page[4:]))
}
