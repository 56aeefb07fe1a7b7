// Package stash puts files on a shard's disk for its PostgreSQL to read. They hold the rows that a
// step needs, when those are too many for parameters.
//
// A file lives as long as the stream that brought it, so a cancel, a retry or a gateway's crash leaves none.
// PostgreSQL removes those that a crash of the shard's node has left, as it does its own temporary files.
// Whoever knows a file's Name can read it.
package stash

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/sluicedb/sluice/internal/link"
)

// The sender opens a stream with the Name, and goes on with pieces. The node answers each piece as
// written, or else ends the stream with one of the two failures, which hold a text.
const (
	kindOpen link.Kind = 120 + iota
	kindPiece
	kindWritten
	kindFull
	kindFailed
)

const (
	// maxPiece is short enough not to hold up the link's other streams.
	maxPiece = 128 << 10
	// window is how many pieces may await their answers.
	window = 8
)

type message struct {
	kind link.Kind
	body []byte
}

func (m message) Kind() link.Kind        { return m.kind }
func (m message) Append(b []byte) []byte { return append(b, m.body...) }

// Name names a file.
type Name [16]byte

// NewName returns one that nobody can guess.
func NewName() (n Name) {
	rand.Read(n[:])
	return n
}

// Halves returns the first two arguments of sluice.read_stash.
func (n Name) Halves() (high, low int64) {
	return int64(binary.BigEndian.Uint64(n[:])), int64(binary.BigEndian.Uint64(n[8:]))
}

// String is the end of the file's name, as that function spells it too.
func (n Name) String() string {
	high, low := n.Halves()
	return fmt.Sprintf("rows.%x.%x", uint64(high), uint64(low))
}
