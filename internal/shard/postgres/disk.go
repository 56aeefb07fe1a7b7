package postgres

import "golang.org/x/sys/unix"

// TryDisk writes a few bytes durably.
func (s *storage) TryDisk() error {
	return s.write(trialFile, "Sluice writes this to test the disk.\n", true)
}

// TryRead reads a few bytes that the kernel's cache does not hold.
func (s *storage) TryRead() error {
	file, err := s.root.Open(dataDir + "/PG_VERSION")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return err
	}
	_, err = file.Read(make([]byte, 1))
	return err
}
