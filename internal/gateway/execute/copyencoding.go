package execute

import (
	"errors"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const codeUntranslatable, codeBadBytes = "22P05", "22021"

// locateUntranslatable ends the input with what came before a character that the session could not convert, and
// a byte that is no UTF-8. A shard then tells which line that is, unless an earlier one is bad.
func locateUntranslatable(cause *sqlerr.Error, before []byte, write func([]byte) error, end func() error) error {
	err := write(append(slices.Clip(before), 0xff))
	if err == nil {
		err = end()
	}
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Code == codeBadBytes && strings.HasSuffix(e.Message, "0xff") {
		e.Code, e.Message = cause.Code, cause.Message
	}
	if err == nil {
		return cause
	}
	return err
}
