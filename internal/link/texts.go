package link

import (
	"encoding/binary"
	"strings"
)

const (
	// A link remembers at most textSlots texts, each of minText to maxText bytes and maxTextBytes in all.
	textSlots    = 4096
	minText      = 4
	maxText      = 8 << 10
	maxTextBytes = 2 << 20
)

// Wordy is a Message with long texts that come again and again, such as SQL.
type Wordy interface {
	Message
	// AppendWith is called in place of Append, under the link's lock.
	AppendWith(b []byte, texts *Texts) []byte
}

// Texts numbers the texts that one side of a link has sent, so that each crosses only once.
// When it is full it starts afresh. Definitions are frames of their own, so a message that nobody decodes does no harm.
type Texts struct {
	version byte
	numbers map[string]uint32
	bytes   int
	// definitions are the frames that must precede the message being encoded.
	definitions []byte
	// loans are the parts of that message which are not copied.
	loans []loan
}

// Version returns that of the link which the message is for, or the newest if there is none.
func (t *Texts) Version() int {
	if t == nil || t.version == 0 {
		return Version
	}
	return int(t.version)
}

// loan is bytes that belong before an offset in a link's buffer, or in a frame.
type loan struct {
	at    int
	bytes []byte
}

// Lend appends part to b, unless it is large: then the link sends it from where it lies, so it must never change again.
func (t *Texts) Lend(b, part []byte) []byte {
	if t == nil || len(part) <= keptBuffer {
		return append(b, part...)
	}
	t.loans = append(t.loans, loan{len(b), part})
	return b
}

// withLoans returns the pieces that make up a buffer and its loans.
func withLoans(b []byte, loans []loan) (pieces [][]byte) {
	from := 0
	for _, l := range loans {
		pieces, from = append(pieces, b[from:l.at], l.bytes), l.at
	}
	return append(pieces, b[from:])
}

// Number returns the number by which the peer will know text, or zero if it must be sent whole. A nil Texts always says zero.
func (t *Texts) Number(text string) uint32 {
	if t == nil || len(text) < minText || len(text) > maxText {
		return 0
	}
	if n, known := t.numbers[text]; known || t.full() {
		return n
	}
	n := uint32(len(t.numbers) + 1)
	t.numbers[strings.Clone(text)] = n
	t.bytes += len(text)
	b := binary.BigEndian.AppendUint32(t.definitions, uint32(4+len(text)))
	b = append(b, 0, 0, 0, 0, byte(kindText), 0)
	t.definitions = append(binary.BigEndian.AppendUint32(b, n), text...)
	return n
}

func (t *Texts) full() bool { return len(t.numbers) >= textSlots || t.bytes >= maxTextBytes }

// begin comes before each message, since a number must keep its meaning within one, and while earlier ones can be overtaken.
func (t *Texts) begin(overtakes bool) {
	if t.numbers == nil || t.full() && !overtakes {
		t.numbers, t.bytes = map[string]uint32{}, 0
	}
	t.definitions = t.definitions[:0]
}

// Heard holds the texts that the peer has numbered, from 1. Only the link's reading goroutine may use it.
type Heard []string

// Heard returns the peer's texts, for a Handler's Receive.
func (c *Conn) Heard() Heard { return c.texts }

// define reports whether payload is the next definition, or the first of a fresh start.
func (h *Heard) define(payload []byte) bool {
	if len(payload) < 4 || len(payload) > 4+maxText {
		return false
	}
	n := int(binary.BigEndian.Uint32(payload))
	if n == 1 {
		*h = nil
	}
	*h = append(*h, string(payload[4:]))
	return n == len(*h) && n <= textSlots
}
