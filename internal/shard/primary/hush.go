package primary

// Hush holds back the rows of results that are being streamed, until resume is called. Short answers go on.
// The node can then tell a slow network from one that its own rows fill.
func (s *Service) Hush() (resume func()) {
	t := s.serving.Load()
	if t == nil {
		return func() {}
	}
	t.mu.Lock()
	defer t.unlock()
	t.hushed = true
	return func() {
		t.mu.Lock()
		defer t.unlock()
		t.hushed = false
		for b := t.first; b != nil; b = b.next {
			b.wake.ring()
		}
	}
}

// mayStream reports whether the branch may send rows ahead of its answer. It needs t.mu.
func (b *branch) mayStream() bool { return b.credit > 0 && !b.t.hushed }
