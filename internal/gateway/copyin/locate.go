package copyin

import (
	"encoding/binary"
	"regexp"
	"strconv"
	unicode "unicode/utf8"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A shard's error speaks of that shard's input, which has only some of the client's rows, and may have more columns.

var (
	contextLine = regexp.MustCompile(`(?m)^COPY .*?, line (\d+)(: "(?s:(.*))"\z)?`)
	// countsFields matches the start of the messages whose numbers count fields.
	countsFields = regexp.MustCompile(`^(wrong number of fields in header line: got|column name mismatch in header line field|row field count is) \d+(, expected \d+)?`)
	number       = regexp.MustCompile(`\d+`)
)

// Locate has a shard's error name and quote the client's line, and count its fields.
func (r *Router) Locate(shard int, e *sqlerr.Error) {
	at := contextLine.FindStringSubmatchIndex(e.Where)
	if at == nil {
		return
	}
	local, _ := strconv.ParseInt(e.Where[at[2]:at[3]], 10, 64)
	line, known := r.lanes[shard].lines.find(local)
	place := "unknown"
	if known {
		place = strconv.FormatInt(line, 10)
	}
	if quoted := at[6] >= 0; quoted {
		if text, ok := r.quote(line, e.Where[at[6]:at[7]]); ok {
			place += `: "` + text + `"`
		}
	}
	e.Where = e.Where[:at[2]] + place + e.Where[at[1]:]
	if e.Code == codeBadFormat {
		e.Message = countsFields.ReplaceAllStringFunc(e.Message, r.withoutAddedFields)
	}
}

// added returns how many fields go before each row's own.
func (r *Router) added() int { return len(r.config.Fixed) + len(r.config.Filled) }

func (r *Router) withoutAddedFields(message string) string {
	return number.ReplaceAllStringFunc(message, func(digits string) string {
		n, _ := strconv.Atoi(digits)
		return strconv.Itoa(n - r.added())
	})
}

// quote returns what PostgreSQL would show of the client's line, given what it has shown of the shard's. It reports false if that is not known.
func (r *Router) quote(line int64, shown string) (string, bool) {
	head, kept := r.originals.find(line)
	switch {
	case !kept:
		return shown, r.added() == 0 && (!r.rekeyed || line > r.originals.forgotten)
	case r.scanner.charset == utf8 || isASCII(head):
		if len(head) <= maxQuoted {
			return string(head), true
		}
		end := maxQuoted
		for end > 0 && !unicode.RuneStart(head[end]) {
			end--
		}
		return string(head[:end]) + "...", true
	}
	// Only the shard has converted the line, so a long one is cut a little earlier.
	converted, start := fieldReader{format: &r.config.Format}, 0
	for range r.added() {
		end, _ := converted.fieldEnd([]byte(shown), start)
		if end < 0 || end == len(shown) {
			return "", false
		}
		start = end + 1
	}
	return shown[start:], !r.rekeyed
}

const (
	// maxQuoted is how many bytes of a line PostgreSQL shows.
	maxQuoted = 100
	// originalsSize is the size of each of the two generations of originals.
	originalsSize = 4 << 20
)

// headOf returns as much of a row as it takes to quote it.
func headOf(data []byte, found row) []byte { return data[:min(found.body, maxQuoted+1)] }

// originalOf returns a row's head if its shard will get something else, and otherwise nil.
func (r *Router) originalOf(data []byte, found row, rekeyed bool) []byte {
	r.rekeyed = r.rekeyed || rekeyed
	if r.config.Format.Kind == Binary || !rekeyed && r.added() == 0 {
		return nil
	}
	return headOf(data, found)
}

// originals has the heads of the latest rows that were changed on their way to a shard, each after its line and length.
type originals struct {
	older, newer []byte
	// forgotten is the last line that has been dropped, and lastOlder and last are those that end each generation.
	forgotten, lastOlder, last int64
}

func (o *originals) add(line int64, head []byte) {
	if len(o.newer) >= originalsSize {
		o.older, o.newer, o.forgotten, o.lastOlder = o.newer, o.older[:0], o.lastOlder, o.last
	}
	o.newer, o.last = append(append(binary.AppendUvarint(o.newer, uint64(line)), byte(len(head))), head...), line
}

func (o *originals) find(line int64) (head []byte, ok bool) {
	for _, b := range [...][]byte{o.newer, o.older} {
		for len(b) > 0 {
			at, n := binary.Uvarint(b)
			end := n + 1 + int(b[n])
			if int64(at) == line {
				return b[n+1 : end], true
			}
			b = b[end:]
		}
	}
	return nil, false
}
