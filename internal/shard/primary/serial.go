package primary

import "github.com/sluicedb/sluice/internal/timestamp"

// BeginDraw comes before a value is drawn for a session on no backend of its own. The backends then give it no older one.
// It returns a time before the announcement of any lock that is granted from now on.
func (s *Service) BeginDraw(session uint64) (timestamp.Timestamp, error) {
	t := s.serving.Load()
	if t == nil {
		return timestamp.Timestamp{}, errNotPrimary
	}
	t.clients.ForgetDraws(session)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Ledger.Clock(), nil
}

// Short reports whether the shard is short of backends.
func (s *Service) Short() bool {
	t := s.serving.Load()
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Short()
}
