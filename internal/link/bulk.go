package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
)

// A large Wordy message would hold up all other streams for as long as the network takes to carry it. So it goes in pieces,
// between their frames. Only one is under way at a time, and the later frames of its own stream wait behind it.

// pieceSize takes 2 ms at 1 Gbit/s.
const pieceSize = 256 << 10

// parcel is what is left of a frame that waits among the bulk.
type parcel struct {
	stream     *Stream
	parts      [][]byte
	size, left int
}

// bulk is the queue of such frames. It counts the bytes that were ever added and taken.
type bulk struct {
	parcels      []parcel
	added, taken int
}

func (b *bulk) unsent() int { return b.added - b.taken }

func (b *bulk) add(s *Stream, parts [][]byte, size int) {
	s.parcels++
	b.parcels, b.added = append(b.parcels, parcel{s, parts, size, size}), b.added+size
}

// take returns the next bytes to write, or nil: a small frame as it is, or a frame that has a piece of a large one.
func (b *bulk) take() (out [][]byte) {
	if b.parcels == nil {
		return nil
	}
	p := &b.parcels[0]
	size := min(p.left, pieceSize)
	if p.size > pieceSize {
		out = append(out, append(binary.BigEndian.AppendUint32(nil, uint32(size)), 0, 0, 0, 0, byte(kindPiece), 0))
	}
	for wanted := size; wanted > 0; {
		n := min(wanted, len(p.parts[0]))
		out, wanted = append(out, p.parts[0][:n]), wanted-n
		if p.parts[0] = p.parts[0][n:]; len(p.parts[0]) == 0 {
			p.parts = p.parts[1:]
		}
	}
	b.taken += size
	if p.left -= size; p.left == 0 {
		p.stream.parcels--
		*p = parcel{}
		if b.parcels = b.parcels[1:]; len(b.parcels) == 0 {
			b.parcels = nil
		}
	}
	return out
}

// assembly is the frame whose pieces are arriving, if it has a payload. That grows to its capacity.
type assembly struct {
	header  [headerSize]byte
	payload []byte
}

var errPiece = errors.New("a piece does not fit its frame")

// readPiece delivers the frame after its last one.
func (c *Conn) readPiece(r *bufio.Reader, size int) error {
	a := &c.assembly
	if a.payload == nil {
		if _, err := io.ReadFull(r, a.header[:]); err != nil {
			return err
		}
		whole, _, _, _ := parseHeader(a.header[:])
		if size -= headerSize; size < 0 || whole > MaxPayload {
			return errPiece
		}
		a.payload = make([]byte, 0, whole)
		c.ear.midFrame.Store(true)
	}
	had := len(a.payload)
	if size > cap(a.payload)-had {
		return errPiece
	}
	a.payload = a.payload[:had+size]
	if _, err := io.ReadFull(r, a.payload[had:]); err != nil || len(a.payload) < cap(a.payload) {
		return err
	}
	_, id, kind, flags := parseHeader(a.header[:])
	c.deliver(id, kind, flags, a.payload)
	a.payload = nil
	c.ear.midFrame.Store(false)
	return nil
}
