package nested

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// These are the flags of a range's binary form. Each upper bound's is twice the lower's.
const rangeEmpty, boundIncluded, boundInfinite = 0x01, 0x02, 0x08

var (
	errRange = errors.New("a range is not as PostgreSQL writes one")

	rangeText = regexp.MustCompile(`([\[(])("(?:[^"]|"")*"|[^",]*),("(?:[^"]|"")*"|[^")\]]*)([\])])`)
	unquote   = strings.NewReplacer(`""`, `"`, `\\`, `\`)
)

// splitRange returns a range's two bounds. One that it lacks is nil.
func (v *Value) splitRange(format int16, value []byte) ([][]byte, error) {
	bounds := make([][]byte, 2)
	if format != 0 && len(value) > 0 {
		v.flags, value = value[0], value[1:]
		for i := range bounds {
			if v.flags&(rangeEmpty|boundInfinite<<i) == 0 {
				bounds[i], value, _ = pgwire.CutValue(value) // a shard has written it
			}
		}
		return bounds, nil
	}
	if string(value) == "empty" {
		v.flags = rangeEmpty
		return bounds, nil
	}
	found := rangeText.FindSubmatch(value)
	if found == nil {
		return nil, errRange
	}
	for i, bracket := range [][]byte{found[1], found[4]} {
		if bytes.ContainsAny(bracket, "[]") {
			v.flags |= boundIncluded << i
		}
		switch text := found[2+i]; {
		case len(text) == 0:
			v.flags |= boundInfinite << i
		case text[0] == '"':
			bounds[i] = []byte(unquote.Replace(string(text[1 : len(text)-1])))
		default:
			bounds[i] = text
		}
	}
	return bounds, nil
}

func (v *Value) joinRange(format int16, bounds [][]byte) []byte {
	if format != 0 {
		b := []byte{v.flags}
		for _, bound := range bounds {
			if bound != nil {
				b = pgwire.AppendValue(b, bound)
			}
		}
		return b
	}
	if v.flags&rangeEmpty != 0 {
		return []byte("empty")
	}
	brackets := []byte("()")
	for i, bound := range bounds {
		if v.flags&(boundIncluded<<i) != 0 {
			brackets[i] = "[]"[i]
		}
		if bound != nil && (len(bound) == 0 || bytes.ContainsAny(bound, `"\()[],`+space)) {
			bounds[i] = quote(quoteInRecord, bound)
		}
	}
	return fmt.Appendf(nil, "%c%s,%s%c", brackets[0], bounds[0], bounds[1], brackets[1])
}

func splitMultirange(format int16, value []byte) (ranges [][]byte, err error) {
	if format == 0 {
		return rangeText.FindAll(value, -1), nil
	}
	if len(value) < 4 {
		return nil, errRange
	}
	for rest := value[4:]; len(rest) > 0; {
		var one []byte
		one, rest, _ = pgwire.CutValue(rest) // a shard has written them
		ranges = append(ranges, one)
	}
	return ranges, nil
}

func joinMultirange(format int16, ranges [][]byte) []byte {
	if format == 0 {
		return fmt.Appendf(nil, "{%s}", bytes.Join(ranges, []byte(",")))
	}
	b := binary.BigEndian.AppendUint32(nil, uint32(len(ranges)))
	for _, one := range ranges {
		b = pgwire.AppendValue(b, one)
	}
	return b
}
