// Package charset converts between UTF-8, which is all that shards and keys see, and a client's single-byte encoding.
package charset

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const codeUntranslatable = "22P05"

// Charset is an encoding with one byte for each character, and ASCII below 128.
type Charset struct {
	// Name is PostgreSQL's name for it.
	Name    string
	aliases []string
	table   *charmap.Charmap
	// controls says that bytes 128 to 159 are those code points, which the table may leave out.
	controls bool
}

var all = []*Charset{
	{"LATIN1", []string{"latin1", "iso88591"}, charmap.ISO8859_1, true},
	{"LATIN9", []string{"latin9", "iso885915"}, charmap.ISO8859_15, true},
	{"WIN1250", []string{"win1250", "windows1250"}, charmap.Windows1250, false},
	{"WIN1251", []string{"win1251", "windows1251", "win"}, charmap.Windows1251, false},
	{"WIN1252", []string{"win1252", "windows1252"}, charmap.Windows1252, false},
}

// Named returns the Charset with any of PostgreSQL's names for it, or nil.
func Named(name string) *Charset {
	name = strings.ReplaceAll(strings.ReplaceAll(strings.ToLower(name), "-", ""), "_", "")
	if i := slices.IndexFunc(all, func(c *Charset) bool { return slices.Contains(c.aliases, name) }); i >= 0 {
		return all[i]
	}
	return nil
}

// Decode appends the client's text to b as UTF-8.
func (c *Charset) Decode(b, text []byte) ([]byte, error) {
	for _, char := range text {
		r := c.table.DecodeByte(char)
		if c.isControl(rune(char)) {
			r = rune(char)
		} else if r == utf8.RuneError {
			return b, untranslatable([]byte{char}, c.Name, "UTF8")
		}
		b = utf8.AppendRune(b, r)
	}
	return b, nil
}

// Encode appends UTF-8 text to b as the client reads it. Each character that it lacks becomes a question mark, and the first is an error.
func (c *Charset) Encode(b, text []byte) (_ []byte, err error) {
	for _, r := range string(text) {
		char, ok := c.table.EncodeRune(r)
		if c.isControl(r) {
			char = byte(r)
		} else if !ok {
			if char = '?'; err == nil {
				err = untranslatable([]byte(string(r)), "UTF8", c.Name)
			}
		}
		b = append(b, char)
	}
	return b, err
}

func (c *Charset) isControl(r rune) bool { return c.controls && 0x80 <= r && r < 0xa0 }

func untranslatable(char []byte, from, to string) error {
	return sqlerr.New(codeUntranslatable, `character with byte sequence %s in encoding "%s" has no equivalent in encoding "%s"`, fmt.Sprintf("% #x", char), from, to)
}
