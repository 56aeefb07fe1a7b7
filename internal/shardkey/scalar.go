package shardkey

import (
	"bytes"
	"encoding/hex"
	"strings"
	"unicode"
	"unicode/utf8"
)

// spaces are the characters that PostgreSQL's input functions skip around a value.
const spaces = " \t\n\r\v\f"

// readString drops trailing spaces for every string type, since char(n) ignores
// them and an assignment to varchar(n) may cut some off.
func readString(data []byte) ([]byte, bool) { return bytes.TrimRight(data, " "), true }

// readCaseless leaves all but ASCII to PostgreSQL, whose tables of letters need not be Go's.
func readCaseless(buf, data []byte) ([]byte, bool) {
	for _, c := range data {
		if c >= utf8.RuneSelf {
			return nil, false
		}
		buf = append(buf, byte(unicode.ToLower(rune(c))))
	}
	return readString(buf)
}

func readUUID(buf []byte, v Value) ([]byte, bool) {
	var id [16]byte
	if v.Binary {
		if len(v.Data) != len(id) {
			return nil, false
		}
		copy(id[:], v.Data)
	} else if !parseUUID(&id, v.Data) {
		return nil, false
	}
	for i := range id {
		if i == 4 || i == 6 || i == 8 || i == 10 {
			buf = append(buf, '-')
		}
		buf = hex.AppendEncode(buf, id[i:i+1])
	}
	return buf, true
}

// parseUUID allows braces, and a hyphen after any group of four digits but the last.
func parseUUID(id *[16]byte, s []byte) bool {
	if len(s) > 2 && s[0] == '{' && s[len(s)-1] == '}' {
		s = s[1 : len(s)-1]
	}
	for i := 0; i < len(id); i += 2 {
		if i > 0 && len(s) > 0 && s[0] == '-' {
			s = s[1:]
		}
		if len(s) < 4 {
			return false
		}
		if _, err := hex.Decode(id[i:i+2], s[:4]); err != nil {
			return false
		}
		s = s[4:]
	}
	return len(s) == 0
}

func readBoolean(buf []byte, v Value) ([]byte, bool) {
	if v.Binary {
		if len(v.Data) == 1 && v.Data[0] == 0 {
			return append(buf, "false"...), true
		}
		return append(buf, "true"...), len(v.Data) == 1
	}
	switch strings.ToLower(string(bytes.Trim(v.Data, spaces))) {
	case "t", "true", "y", "yes", "on", "1":
		return append(buf, "true"...), true
	case "f", "false", "n", "no", "off", "0":
		return append(buf, "false"...), true
	}
	return nil, false
}

func readBytes(buf []byte, v Value) ([]byte, bool) {
	buf = append(buf, `\x`...)
	if v.Binary || bytes.IndexByte(v.Data, '\\') < 0 {
		return hex.AppendEncode(buf, v.Data), true
	}
	digits, ok := bytes.CutPrefix(v.Data, []byte(`\x`))
	if !ok || len(digits)%2 != 0 {
		return nil, false
	}
	for _, c := range digits {
		if 'A' <= c && c <= 'F' {
			c += 'a' - 'A'
		}
		if !isDigit(c) && (c < 'a' || c > 'f') {
			return nil, false
		}
		buf = append(buf, c)
	}
	return buf, true
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// cutDigits splits s after its leading digits.
func cutDigits(s []byte) (digits, rest []byte) {
	n := 0
	for n < len(s) && isDigit(s[n]) {
		n++
	}
	return s[:n], s[n:]
}
