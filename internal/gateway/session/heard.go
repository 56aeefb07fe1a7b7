package session

// heard is the part of a session that outlasts an error, as the replies that have left describe it.
type heard struct {
	// changes counts those of the journal. Once a replay has undone them, statements has their results.
	changes    int
	statements map[string]*statement
	described  *statement
	block, any bool
}

// noteHeard follows the sending of all replies.
func (s *session) noteHeard() {
	if !s.out.Replaying() {
		s.replay.heard = heard{changes: len(s.replay.journal), described: s.lastDescribed, block: s.tx.block, any: true}
	}
}

// keepHeard comes before a replay undoes the journal.
func (s *session) keepHeard() {
	h := &s.replay.heard
	if h.changes == 0 {
		return
	}
	s.undo(h.changes)
	h.changes, h.statements = 0, map[string]*statement{}
	for _, c := range s.replay.journal {
		h.statements[c.name] = s.statements.get(c.name)
	}
}

// returnToHeard makes the session what its client takes it for, wherever a replay has stopped.
func (s *session) returnToHeard() {
	h := &s.replay.heard
	if !h.any {
		return
	}
	s.undo(h.changes)
	for name, st := range h.statements {
		s.setStatement(name, st)
	}
	if s.lastDescribed = h.described; h.block && !s.tx.block {
		s.open()
		s.tx.block, s.tx.failed = true, true
	}
}
