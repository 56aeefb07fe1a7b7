package copyin

import (
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Kind is COPY's FORMAT option.
type Kind byte

// The formats.
const (
	Text Kind = iota
	CSV
	Binary
)

// Format holds the options of COPY that decide where rows and fields end, with defaults filled in.
type Format struct {
	Kind                     Kind
	Delimiter, Quote, Escape byte
	Null                     string
	// Default, if not nil, is the field that stands for the column's default.
	Default *string
	Header  bool
	// ForceNull and ForceNotNull say whether those options name the key column.
	ForceNull, ForceNotNull bool
	// Encoding is the input's encoding, by any of PostgreSQL's names for it. Empty means UTF-8.
	Encoding string
	// CSVEndMarker says that \. on a line of its own ends CSV input, as it does before PostgreSQL 18.
	CSVEndMarker bool
}

// charset is what a scanner must know of an encoding.
type charset byte

const (
	utf8 charset = iota
	// asciiSafe encodings use no byte below 128 within a longer character.
	asciiSafe
	// In doubleByte encodings any byte may follow one above 127. GB18030's long characters read as two pairs.
	doubleByte
	// shiftJIS is doubleByte with single-byte katakana.
	shiftJIS
)

func charsetOf(encoding string) (charset, error) {
	name := strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToLower(encoding))
	switch name {
	case "", "utf8", "unicode", "sqlascii":
		return utf8, nil
	case "sjis", "shiftjis", "mskanji", "win932", "windows932":
		return shiftJIS, nil
	case "big5", "win950", "windows950", "gbk", "win936", "windows936", "uhc", "win949", "windows949", "gb18030":
		return doubleByte, nil
	case "shiftjis2004", "johab":
		// PostgreSQL converts some of their long characters to ASCII punctuation.
		return 0, sqlerr.Unsupported("Convert the input to UTF8.", "COPY across shards cannot read encoding %s", encoding)
	}
	return asciiSafe, nil
}

// leads reports whether the byte after c belongs to the same character, whatever it looks like.
func (s charset) leads(c byte) bool {
	return s >= doubleByte && c >= 0x80 && (s == doubleByte || c < 0xa1 || c > 0xdf)
}

func isASCII(b []byte) bool {
	for _, c := range b {
		if c >= 0x80 {
			return false
		}
	}
	return true
}
