package calls

import (
	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxMemo is about how many bytes a Memo keeps. Each answer counts for memoOverhead besides its text.
const maxMemo, memoOverhead = 32 << 20, 100

// Question is all that decides the answer to a query, besides its snapshot.
type Question struct {
	SQL, Want, Values string
	Settings          shardwire.Settings
}

// Memo has answers that may be given again. The triggers of many rows often ask the same, as for a common parent.
type Memo struct {
	answers map[Question]string
	size    int
}

// Recall returns what has been kept.
func (m *Memo) Recall(q Question) (answer string, known bool) {
	answer, known = m.answers[q]
	return answer, known
}

// Keep does nothing once the Memo is full.
func (m *Memo) Keep(q Question, answer string) {
	if m.size += len(q.SQL) + len(q.Values) + len(q.Settings) + len(answer) + memoOverhead; m.size > maxMemo {
		return
	}
	if m.answers == nil {
		m.answers = map[Question]string{}
	}
	m.answers[q] = answer
}
