package execute

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
)

// checkObject refuses a field of regclass or its kin, or a text array of those, that has the id of a user's object.
func checkObject(value []byte, isBinary bool) error {
	if isBinary {
		if len(value) == 4 && binary.BigEndian.Uint32(value) >= catalog.FirstUserOID {
			return plan.ErrObjectNumber
		}
		return nil
	}
	for item := range bytes.FieldsFuncSeq(value, func(r rune) bool { return r == '{' || r == ',' || r == '}' }) {
		if id, err := strconv.ParseUint(string(bytes.TrimSpace(item)), 10, 32); err == nil && id >= catalog.FirstUserOID {
			return plan.ErrObjectNumber
		}
	}
	return nil
}
