package ddl

import (
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement runs on several shards, and perhaps twice, so only its end tells which notices are the client's. There can be any number.

const (
	// replyNotices is how many bytes of them a reply holds itself.
	replyNotices = 16 << 10
	// shelved is the type of a message that stands for the rest. Its body has their first and last offset on the shelf.
	shelved = 'n' + 0x80
)

// shelf keeps a statement's notices within the gateway's budget, in chunks that each follow their length.
// A nil shelf is for work that no client hears.
type shelf struct{ chunks boundary.Queue }

func (s *shelf) put(notices []byte) error {
	if !s.chunks.Budget().Ample() {
		e := sqlerr.New("53400", "the statement's notices have used up their half of the gateway's disk")
		e.Hint = "Raise client_min_messages, or give the gateway a larger --spill-size and a disk that holds it."
		return e
	}
	return s.chunks.Append(pgwire.AppendValue(nil, notices))
}

// gather calls produce, and returns the messages that it has added, with a mark in place of the notices that are shelved.
func (s *shelf) gather(produce func(add func(messages []byte) error) error) (kept []byte, err error) {
	var held int
	var from, to int64
	err = produce(func(messages []byte) error {
		var further []byte
		for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
			if m.Type() == 'N' {
				held += len(m)
			}
			if m.Type() == 'N' && held > replyNotices {
				further = append(further, m...)
			} else {
				kept = append(kept, m...)
			}
		}
		if further == nil || s == nil {
			return nil
		}
		if to == 0 {
			from = s.chunks.Len()
		}
		err := s.put(further)
		to = s.chunks.Len()
		return err
	})
	if to > from {
		kept = pgwire.Append(kept, shelved, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(from)), uint64(to)))
	}
	return kept, err
}

// tell gives the notices among messages to notify, in order, and returns the other messages.
func (s *shelf) tell(messages []byte, notify func([]byte) error) (others []byte, err error) {
	for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
		switch m.Type() {
		case 'N':
			err = notify(m)
		case shelved:
			err = s.tellShelved(int64(binary.BigEndian.Uint64(m.Body())), int64(binary.BigEndian.Uint64(m.Body()[8:])), notify)
		default:
			others = append(others, m...)
		}
	}
	return others, err
}

func (s *shelf) tellShelved(from, to int64, notify func([]byte) error) error {
	for from < to {
		var length [4]byte
		if _, err := s.chunks.ReadAt(length[:], from); err != nil {
			return err
		}
		chunk := make([]byte, binary.BigEndian.Uint32(length[:]))
		if _, err := s.chunks.ReadAt(chunk, from+int64(len(length))); err != nil {
			return err
		}
		if err := notify(chunk); err != nil {
			return err
		}
		from += int64(len(length) + len(chunk))
	}
	return nil
}

func (c *change) tellClient(notices []byte) error {
	if notices = c.withoutSkipped(notices); notices == nil || c.Notify == nil {
		return nil
	}
	return c.Notify(notices)
}

func isNotice(m pgwire.Message) bool { return m.Type() == 'N' || m.Type() == shelved }

func noticesIn(messages []byte) (notices []byte) {
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if isNotice(m) {
			notices = append(notices, m...)
		}
	}
	return notices
}

// notify adds a notice or warning for the client.
func (c *change) notify(severity, code, hint, format string, args ...any) {
	w := sqlerr.New(code, format, args...)
	w.Severity, w.SeverityUnlocalized, w.Hint = severity, severity, hint
	at := len(c.messages)
	c.messages = sqlerr.Append(c.messages, w)
	c.messages[at] = 'N' // a notice has an error's fields
}
