package sqltext

import (
	"strconv"
	"strings"
)

// Statement is one statement of a query, without its semicolon and the comments around it,
// in which tracing libraries put an id that is new each time.
type Statement struct {
	Text string
	// Offset is where Text starts in the query, in bytes.
	Offset int
}

// Script is a query's statements from one of them on, leaving out empty ones. It finds them one at a time, since they may be millions.
type Script struct {
	// First has no Text if there are none.
	First Statement
	query string
	// next is where the others start.
	next int
}

// Split returns all of a query's statements.
func Split(query string) Script {
	if strings.IndexByte(query, ';') < 0 && !strings.Contains(query, "*/") {
		start := min(skipSpace(query, 0), len(query))
		return Script{First: Statement{query[start:], start}}
	}
	return Script{query: query}.Rest()
}

// Empty reports whether there is no statement.
func (s Script) Empty() bool { return s.First.Text == "" }

// Rest returns the statements after the first.
func (s Script) Rest() Script {
	query := s.query
	for t := Scan(query, s.next); t.Kind != End; {
		last, end := endOfStatement(query, t)
		if end.Start > t.Start {
			text := query[t.Start:end.Start]
			if strings.Contains(query[last.End:end.Start], "*/") {
				text = query[t.Start:last.End]
			}
			return Script{Statement{text, t.Start}, query, end.End}
		}
		t = Scan(query, end.End)
	}
	return Script{}
}

// All yields the statements.
func (s Script) All(yield func(Statement) bool) {
	for !s.Empty() && yield(s.First) {
		s = s.Rest()
	}
}

// endOfStatement finds the first semicolon outside parentheses (CREATE RULE) and BEGIN ATOMIC, and the token before it.
func endOfStatement(s string, t Token) (previous, end Token) {
	creates, atomic, parens := CreatesRoutine(s, t), false, 0
	for ; t.Kind != End; previous, t = t, Scan(s, t.End) {
		switch c := s[t.Start]; {
		case c == '(':
			parens++
		case c == ')':
			parens--
		case c == ';' && parens <= 0 && !atomic:
			return previous, t
		case !creates || parens > 0:
		case t.Is(s, "atomic") && previous.Is(s, "begin"):
			atomic = true
		case t.Is(s, "end") && (previous.Is(s, ";") || previous.Is(s, "atomic")):
			atomic = false
		}
	}
	return previous, t
}

// CreatesRoutine reports whether the statement that starts with a token makes a function or a procedure.
func CreatesRoutine(s string, first Token) bool {
	if !first.Is(s, "create") {
		return false
	}
	t := Scan(s, first.End)
	if t.Is(s, "or") {
		t = Scan(s, Scan(s, t.End).End)
	}
	return t.Is(s, "function") || t.Is(s, "procedure")
}

// ParamNumber returns the n of a Param token's $n, or 0 if it is out of range.
func (t Token) ParamNumber(s string) int {
	n, err := strconv.ParseUint(s[t.Start+1:t.End], 10, 31)
	if err != nil {
		return 0
	}
	return int(n)
}

// Params returns the highest parameter number in a statement.
func Params(s string) int {
	highest := 0
	for t := Scan(s, 0); t.Kind != End; t = Scan(s, t.End) {
		if t.Kind == Param {
			highest = max(highest, t.ParamNumber(s))
		}
	}
	return highest
}
