package postgres

import (
	"encoding/gob"
	"hash/crc32"
	"io"
	"strings"
)

// seal encodes a value for damage.Unseal.
func seal(value any) (string, error) {
	var body strings.Builder
	sum := crc32.NewIEEE()
	err := gob.NewEncoder(io.MultiWriter(&body, sum)).Encode(value)
	return string(sum.Sum(nil)) + body.String(), err
}

// saveSealed saves what is known of the files while p runs.
func (s *soundness) saveSealed(p *process, name string, value any) error {
	text, err := seal(value)
	if err != nil {
		return err
	}
	if s.running.Load() != p {
		return errNotRunning
	}
	return s.write(name, text, false)
}
