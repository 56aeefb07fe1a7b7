// Package copyout makes the one stream that a client gets from COPY TO.
//
// A Join passes on what the shards' own COPY wrote. An Encoder writes rows that the gateway had
// to combine first. Both give whole messages, valid until the next call, and nil after the last.
// The package does no I/O of its own, and each value belongs to one goroutine.
package copyout

import "github.com/sluicedb/sluice/internal/pgwire"

// The types of message that pass through.
const (
	dataRow         = 'D'
	copyOutResponse = 'H'
	copyData        = 'd'
	copyDone        = 'c'
)

// What starts and ends COPY data in binary format.
const (
	binaryCopyHeader  = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	binaryCopyTrailer = "\xff\xff"
)

func appendCopyEnd(b []byte, isBinary, headed bool) []byte {
	switch {
	case isBinary && headed:
		b = pgwire.Append(b, copyData, []byte(binaryCopyTrailer))
	case isBinary:
		b = pgwire.Append(b, copyData, []byte(binaryCopyHeader+binaryCopyTrailer))
	}
	return pgwire.Append(b, copyDone, nil)
}
