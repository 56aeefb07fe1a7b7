// Package entry is the format of the change feed's log. A position in the log counts its bytes.
//
// A transaction is a Begin, its changes and a Commit. Each entry is its length, in four bytes, and
// its body, whose first byte tells the kind. A change's body is the line that its shard has captured.
package entry

import (
	"encoding/binary"
	"errors"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// Overhead is what an entry takes besides its body.
	Overhead   = 4
	beginSize  = Overhead + 1 + 8 + 8
	commitSize = Overhead + 1
)

// Transaction is what a Begin says.
type Transaction struct {
	// Commit is the position of its last entry.
	Commit wal.LSN
	// Time is when it committed, in Unix microseconds.
	Time int64
}

// End is the position after the transaction.
func (t Transaction) End() wal.LSN { return t.Commit + commitSize }

// Size returns the room for a transaction whose changes' lines have that many bytes in all.
func Size(changes, bytes int64) wal.LSN {
	return wal.LSN(beginSize + changes*Overhead + bytes + commitSize)
}

// AppendBegin starts a transaction that will reach up to end.
func AppendBegin(b []byte, end wal.LSN, time int64) []byte {
	b = append(binary.BigEndian.AppendUint32(b, beginSize-Overhead), 'B')
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(end-commitSize)), uint64(time))
}

// AppendChange adds a line.
func AppendChange(b, line []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(line))), line...)
}

// AppendCommit ends a transaction.
func AppendCommit(b []byte) []byte { return AppendChange(b, []byte{'C'}) }

// Entry is a body, which is never empty.
type Entry []byte

// ErrMalformed says that the log is not as a gateway writes it.
var ErrMalformed = errors.New("the change feed's log is malformed")

// Cut returns the first of some entries.
func Cut(entries []byte) (first Entry, rest []byte, err error) {
	if len(entries) < Overhead {
		return nil, nil, ErrMalformed
	}
	size, entries := int(binary.BigEndian.Uint32(entries)), entries[Overhead:]
	if size == 0 || size > len(entries) || entries[0] == 'B' && size != beginSize-Overhead {
		return nil, nil, ErrMalformed
	}
	return entries[:size], entries[size:], nil
}

// Begins returns the transaction, if e is a Begin.
func (e Entry) Begins() (Transaction, bool) {
	if e[0] != 'B' {
		return Transaction{}, false
	}
	return Transaction{wal.LSN(binary.BigEndian.Uint64(e[1:])), int64(binary.BigEndian.Uint64(e[9:]))}, true
}

// Commits reports whether e is a Commit.
func (e Entry) Commits() bool { return e[0] == 'C' }
