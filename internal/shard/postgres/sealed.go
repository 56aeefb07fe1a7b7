package postgres

import (
	"encoding/gob"
	"hash/crc32"
	"io"
	"strings"
)

// saveSealed saves what is known of the files while p runs, for damage.Unseal.
func (s *soundness) saveSealed(p *process, name string, value any) error {
	var body strings.Builder
	sum := crc32.NewIEEE()
	if err := gob.NewEncoder(io.MultiWriter(&body, sum)).Encode(value); err != nil {
		return err
	}
	if s.running.Load() != p {
		return errNotRunning
	}
	return s.write(name, string(sum.Sum(nil))+body.String(), false)
}
