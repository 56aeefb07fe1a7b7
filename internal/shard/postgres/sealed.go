package postgres

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"hash/crc32"
	"io"
	"strings"
)

// saveSealed saves, with a checksum, what is known of the files while p runs.
func (s *Server) saveSealed(p *process, name string, value any, durable bool) error {
	var body strings.Builder
	sum := crc32.NewIEEE()
	if err := gob.NewEncoder(io.MultiWriter(&body, sum)).Encode(value); err != nil {
		return err
	}
	// The next start holds this lock while it decides whether the file still applies.
	s.extents.mu.Lock()
	defer s.extents.mu.Unlock()
	if s.running.Load() != p {
		return errNotRunning
	}
	return s.write(name, string(sum.Sum(nil))+body.String(), durable)
}

// unseal reports whether what saveSealed wrote is whole.
func unseal(saved []byte, value any) bool {
	const sumSize = 4
	return len(saved) >= sumSize && crc32.ChecksumIEEE(saved[sumSize:]) == binary.BigEndian.Uint32(saved) &&
		gob.NewDecoder(bytes.NewReader(saved[sumSize:])).Decode(value) == nil
}
