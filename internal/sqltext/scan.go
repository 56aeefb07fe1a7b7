// Package sqltext reads SQL text. Without parsing it, it splits a query into statements,
// and turns a statement's constants into parameters so that plans can be reused.
//
// For that it follows PostgreSQL's lexer with standard_conforming_strings on, and never rejects text:
// whatever is malformed is passed on unchanged, for Parse to report. Parse is PostgreSQL's
// own parser, behind limits on size and depth.
package sqltext

import "strings"

// Kind is a class of token.
type Kind byte

// The kinds of token. Numbers and strings in any but the plainest spelling are Other.
const (
	End Kind = iota
	Word
	Integer
	Decimal
	String
	Param
	// Symbol is one byte of punctuation or of an operator.
	Symbol
	Other
)

// Token is the bytes from Start up to End of the scanned text.
type Token struct {
	Kind       Kind
	Start, End int
}

// Scan returns the first token at or after offset i, skipping spaces and comments.
func Scan(s string, i int) Token {
	i = skipSpace(s, i)
	if i >= len(s) {
		return Token{End, len(s), len(s)}
	}
	switch c := s[i]; {
	case isLetter(c):
		return scanWord(s, i)
	case isDigit(c), c == '.' && isDigit(at(s, i+1)):
		return scanNumber(s, i)
	case c == '\'':
		return scanString(s, i, i, false)
	case c == '"':
		end, _ := closeQuote(s, i, false)
		return Token{Other, i, end}
	case c == '$':
		return scanDollar(s, i)
	case c == '/' && at(s, i+1) == '*':
		return Token{Other, i, len(s)} // an unterminated comment
	case c == '.' && at(s, i+1) == '.':
		return Token{Other, i, i + 2}
	}
	return Token{Symbol, i, i + 1}
}

// Is reports whether the token is the given keyword, in any case, or symbol.
func (t Token) Is(s, word string) bool {
	return t.End-t.Start == len(word) && strings.EqualFold(s[t.Start:t.End], word)
}

// HasPlainBackslash reports whether s has a string that standard_conforming_strings changes.
func HasPlainBackslash(s string) bool {
	for t := Scan(s, 0); t.Kind != End; t = Scan(s, t.End) {
		if first := s[t.Start]; (first == '\'' || first|0x20 == 'n') && strings.Contains(s[t.Start:t.End], `\`) {
			return true
		}
	}
	return false
}

func at(s string, i int) byte {
	if i < 0 || i >= len(s) {
		return 0
	}
	return s[i]
}

func isDigit(c byte) bool    { return c-'0' < 10 }
func isLetter(c byte) bool   { return (c|0x20)-'a' < 26 || c == '_' || c >= 0x80 }
func isWordByte(c byte) bool { return isLetter(c) || isDigit(c) || c == '$' }
func isSpace(c byte) bool    { return c == ' ' || c-'\t' < 5 }

func skipWhile(s string, i int, f func(byte) bool) int {
	for i < len(s) && f(s[i]) {
		i++
	}
	return i
}

func skipLine(s string, i int) int {
	return skipWhile(s, i, func(c byte) bool { return c != '\n' && c != '\r' })
}

func skipSpace(s string, i int) int {
	for i < len(s) {
		switch c := s[i]; {
		case isSpace(c):
			i++
		case c == '-' && at(s, i+1) == '-':
			i = skipLine(s, i)
		case c == '/' && at(s, i+1) == '*':
			end := closeComment(s, i)
			if end < 0 {
				return i
			}
			i = end
		default:
			return i
		}
	}
	return i
}

func closeComment(s string, i int) int {
	for depth := 0; i+1 < len(s); {
		switch s[i : i+2] {
		case "/*":
			depth, i = depth+1, i+2
		case "*/":
			if depth, i = depth-1, i+2; depth == 0 {
				return i
			}
		default:
			i++
		}
	}
	return -1
}

func scanWord(s string, i int) Token {
	end := skipWhile(s, i, isWordByte)
	if end == i+1 && at(s, end) == '\'' {
		switch s[i] | 0x20 {
		case 'e':
			return scanString(s, i, end, true)
		case 'b', 'x', 'n':
			return scanString(s, i, end, false)
		}
	}
	if end == i+1 && s[i]|0x20 == 'u' && strings.HasPrefix(s[end:], "&'") {
		return scanString(s, i, end+1, false)
	}
	return Token{Word, i, end}
}

func scanNumber(s string, i int) Token {
	t := Token{Integer, i, skipWhile(s, i, isDigit)}
	if at(s, t.End) == '.' && at(s, t.End+1) != '.' {
		t.Kind, t.End = Decimal, skipWhile(s, t.End+1, isDigit)
	}
	if at(s, t.End)|0x20 == 'e' {
		digits := t.End + 1
		if c := at(s, digits); c == '+' || c == '-' {
			digits++
		}
		if isDigit(at(s, digits)) {
			t.Kind, t.End = Decimal, skipWhile(s, digits, isDigit)
		}
	}
	if isLetter(at(s, t.End)) {
		t.Kind, t.End = Other, skipWhile(s, t.End, func(c byte) bool { return isLetter(c) || isDigit(c) })
	}
	return t
}

// scanString reads a literal whose prefix starts at start, with the parts that continue it on later lines.
func scanString(s string, start, quote int, backslashes bool) Token {
	for {
		end, closed := closeQuote(s, quote, backslashes)
		if next := continuation(s, end); next >= 0 {
			quote = next
			continue
		}
		if closed && quote == start {
			return Token{String, start, end}
		}
		return Token{Other, start, end}
	}
}

func closeQuote(s string, open int, backslashes bool) (end int, closed bool) {
	for i := open + 1; i < len(s); i++ {
		if !backslashes {
			plain := strings.IndexByte(s[i:], s[open])
			if plain < 0 {
				break
			}
			i += plain
		}
		switch {
		case s[i] == '\\' && backslashes, s[i] == s[open] && at(s, i+1) == s[open]:
			i++
		case s[i] == s[open]:
			return i + 1, true
		}
	}
	return len(s), false
}

// continuation returns the offset of a quote that follows i after a line break, or -1.
func continuation(s string, i int) int {
	for broken := false; ; {
		switch c := at(s, i); {
		case isSpace(c):
			broken = broken || c == '\n' || c == '\r'
			i++
		case c == '-' && at(s, i+1) == '-':
			i = skipLine(s, i)
		case c == '\'' && broken:
			return i
		default:
			return -1
		}
	}
}

func scanDollar(s string, i int) Token {
	if isDigit(at(s, i+1)) {
		return Token{Param, i, skipWhile(s, i+1, isDigit)}
	}
	end := skipWhile(s, i+1, func(c byte) bool { return isLetter(c) || isDigit(c) })
	if at(s, end) != '$' {
		return Token{Symbol, i, i + 1}
	}
	tag := s[i : end+1]
	n := strings.Index(s[end+1:], tag)
	if n < 0 {
		return Token{Other, i, len(s)}
	}
	return Token{Other, i, end + 1 + n + len(tag)}
}
