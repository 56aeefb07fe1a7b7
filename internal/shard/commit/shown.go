package commit

import "github.com/sluicedb/sluice/internal/timestamp"

// LastShown returns the latest commit above from that another shard has decided and that an answer may reveal, or zero.
// The shard's own are left out, since Reveals makes the answer wait until they are durable, which proves the term too.
func (l *Ledger) LastShown(x Exposure, from timestamp.Timestamp) (last timestamp.Timestamp) {
	if from.Less(l.log.indexed) {
		last = l.log.indexed
	}
	for e := range l.log.after(from) {
		if e.Participant && (x.sight == nil || x.sight.mayShow(e)) {
			last = timestamp.Max(last, e.At)
		}
	}
	return last
}

// ShowsAfter reports whether s's statements may have shown any commit later than from.
func (l *Ledger) ShowsAfter(s *Sight, from timestamp.Timestamp) bool {
	for e := range l.log.after(from) {
		if s.mayShow(e) {
			return true
		}
	}
	return from.Less(l.log.indexed) || from.Less(l.log.start)
}
