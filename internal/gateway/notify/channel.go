package notify

import (
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// channel has the notifications that some listener has yet to take.
type channel struct {
	name string
	// log has their records, after the first start bytes, which all have taken.
	log   boundary.Queue
	start int64
	// places has one for each listener, and behind counts those that are not at the end.
	places map[*Listener]*place
	behind int
}

// place is where a listener stands in a channel.
type place struct {
	*channel
	offset int64
	// next is the number of the notification there, or zero at the end.
	next uint64
}

// A record is a NotificationResponse with the notification's number before its body.
const numberSize = 8

func appendRecord(b []byte, number uint64, n Notification) []byte {
	b, start := pgwire.Begin(b, 'A')
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, number), txid.Key{Session: n.Session}.PID())
	return pgwire.End(pgwire.AppendString(pgwire.AppendString(b, n.Channel), n.Payload), start)
}

func numberOf(record pgwire.Message) uint64 { return binary.BigEndian.Uint64(record.Body()) }

func (c *channel) end() int64 { return c.start + c.log.Len() }

// expect comes before the notification with that number is appended.
func (c *channel) expect(number uint64) {
	for l, p := range c.places {
		if p.next == 0 {
			p.next, l.due = number, append(l.due, p)
			c.behind++
		}
	}
}

// trim frees what all have taken.
func (c *channel) trim() {
	least := c.end()
	if c.behind > 0 {
		for _, p := range c.places {
			least = min(least, p.offset)
		}
	}
	if least > c.start {
		c.log.Discard(least - c.start)
		c.start = least
	}
}

func (c *channel) fail(reason *sqlerr.Error) {
	for l := range c.places {
		l.fail(reason)
	}
}

// read appends the messages of a piece of the log, as far as they have numbers below the limit, and moves on.
func (p *place) read(messages []byte, size int, limit uint64) ([]byte, error) {
	records, err := pgwire.ReadAt(&p.log, p.offset-p.start, size)
	if err != nil {
		return messages, err
	}
	for r, rest := pgwire.Cut(records); r != nil && numberOf(r) < limit; r, rest = pgwire.Cut(rest) {
		messages = pgwire.Append(messages, 'A', r.Body()[numberSize:])
		p.offset += int64(len(r))
	}
	if p.offset == p.end() {
		p.arrive()
		return messages, nil
	}
	var head [pgwire.HeaderSize + numberSize]byte
	if _, err = p.log.ReadAt(head[:], p.offset-p.start); err == nil {
		p.next = numberOf(head[:])
	}
	return messages, err
}

// arrive puts a place that was behind at the end.
func (p *place) arrive() {
	p.offset, p.next = p.end(), 0
	if p.behind--; p.behind == 0 {
		p.trim()
	}
}
