package postgres

// TryDisk writes a few bytes durably.
func (s *Server) TryDisk() error {
	return s.write(trialFile, "Sluice writes this to test the disk.\n", true)
}
