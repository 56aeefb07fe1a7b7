package election

import "encoding/binary"

// A lease rests on clocks. So before a leader answers a request, it also has a standby uphold a claim that it made after
// the request came. A later leader needs the promise of this one or of both others, so none had served by then.

// Claim returns what the leader of a term asks its standbys to uphold: that term, and the incarnations that count.
func (m *Member) Claim(term uint64) []byte {
	claim := binary.BigEndian.AppendUint64(make([]byte, 0, claimSize), term)
	for _, incarnation := range m.roster {
		claim = binary.BigEndian.AppendUint64(claim, incarnation)
	}
	return claim
}

const claimSize = 8 * (1 + MaxMembers)

// Upholds reports whether this member has promised no later term than a claim's, and has not been replaced.
func (m *Member) Upholds(claim []byte) bool {
	return len(claim) == claimSize && m.term <= binary.BigEndian.Uint64(claim) &&
		binary.BigEndian.Uint64(claim[8*(1+m.id.Index):]) == m.id.Incarnation && m.roster[m.id.Index] == m.id.Incarnation
}
