package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
)

// sumField is an object's last, and covers the text before it.
const sumField = `,"sum":"`

func withSum(fields []byte) []byte {
	return fmt.Appendf(bytes.Clone(fields), "%s%08x\"}\n", sumField, crc32.ChecksumIEEE(fields))
}

// WriteJSON is WriteFile for a struct that has at least one field. It adds a checksum, since a flipped bit mostly leaves valid JSON.
func WriteJSON(path string, value any, mode os.FileMode) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(path, withSum(bytes.TrimSuffix(text, []byte("}"))), mode)
}

// ReadJSON also takes a file without a checksum, as earlier releases wrote them.
func ReadJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if at := bytes.LastIndex(text, []byte(sumField)); at >= 0 && !bytes.Equal(text, withSum(text[:at])) {
		return errors.New("it fails its checksum")
	}
	return json.Unmarshal(text, value)
}
