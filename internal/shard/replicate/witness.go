package replicate

import (
	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// Witness is a standby's node. A disk that loses the end of its WAL shows no trace of that,
// so a flush counts only once the node has said that it knows of it.
type Witness struct {
	stream *Stream
	member int
	tell   func(flushed wal.LSN)
}

// Witness has tell called, in any order, with the positions that the standby under slot acknowledges,
// until another Witness takes its place. Tell must not block.
func (s *Stream) Witness(slot string, tell func(flushed wal.LSN)) (*Witness, error) {
	w := &Witness{stream: s, tell: tell}
	var flushed wal.LSN
	s.change(func() {
		if w.member = s.admitted(slot); w.member >= 0 {
			s.places[w.member].witness, flushed = w, s.schedule.standbys[w.member].Flushed
		}
	})
	if w.member < 0 {
		return nil, errNotAdmitted
	}
	if flushed > 0 {
		tell(flushed)
	}
	return w, nil
}

// Knows takes the node's answer: its member will report no less in an election, or will not count in it.
func (w *Witness) Knows(flushed wal.LSN) {
	s := w.stream
	s.advance(func() {
		if s.places[w.member].witness == w {
			s.schedule.witness(alarm.Now(), w.member, flushed)
		}
	})
}
