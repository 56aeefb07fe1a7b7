package sqltext

import (
	"strconv"
	"strings"
)

// Redact returns up to limit bytes of a statement without what may be users' data: each
// constant becomes a parameter, numbered after the statement's own, and each comment a space.
func Redact(s string, limit int) string {
	var b strings.Builder
	params, copied := Params(s), 0
	for t := Scan(s, 0); t.Kind != End && b.Len() < limit; t = Scan(s, t.End) {
		gap := s[copied:t.Start]
		if strings.ContainsAny(gap, "-/") {
			gap = " "
		}
		b.WriteString(gap[:min(len(gap), limit)])
		copied = t.End
		if t.Kind == Word || t.Kind == Param || t.Kind == Symbol || s[t.Start] == '"' {
			b.WriteString(s[t.Start:min(t.End, t.Start+limit)])
			continue
		}
		params++
		b.WriteString("$" + strconv.Itoa(params))
	}
	return b.String()[:min(b.Len(), limit)]
}
