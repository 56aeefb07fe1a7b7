// Package pgwire handles PostgreSQL messages as raw bytes, for the paths where
// decoding each one with pgproto3 would cost too much.
//
// Append functions extend the caller's buffer. Cut functions check every length
// before slicing, and return parts of their input, never copies.
package pgwire

import "encoding/binary"

// HeaderSize is the size of a message's type byte and length.
const HeaderSize = 5

// Message is one whole message, header included.
type Message []byte

// Type returns the message's type byte.
func (m Message) Type() byte { return m[0] }

// Body returns what follows the header.
func (m Message) Body() []byte { return m[HeaderSize:] }

// Size returns the whole size of the message whose header starts b.
func Size(b []byte) int { return int(binary.BigEndian.Uint32(b[1:])) + 1 }

// Cut splits the first message off b. It returns nil and b if b does not start with a whole one.
func Cut(b []byte) (first Message, rest []byte) {
	if len(b) < HeaderSize {
		return nil, b
	}
	n := Size(b)
	if n < HeaderSize || n > len(b) {
		return nil, b
	}
	return Message(b[:n]), b[n:]
}

// Begin appends the header of a message to b. The caller appends the body and
// passes the returned offset to End.
func Begin(b []byte, kind byte) (out []byte, start int) {
	return append(b, kind, 0, 0, 0, 0), len(b)
}

// End fills in the length of the message begun at start.
func End(b []byte, start int) []byte {
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-1))
	return b
}

// Append appends a message with the given body to b.
func Append(b []byte, kind byte, body []byte) []byte {
	b, start := Begin(b, kind)
	return End(append(b, body...), start)
}

// AppendString appends s as a zero-terminated string.
func AppendString(b []byte, s string) []byte { return append(append(b, s...), 0) }

// AppendTag appends a whole CommandComplete message.
func AppendTag(b []byte, tag string) []byte {
	b, start := Begin(b, 'C')
	return End(AppendString(b, tag), start)
}
