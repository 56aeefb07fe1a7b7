package sqltext

import "strings"

// ReplaceParams returns sql with other text for each parameter. Their numbers count from 1.
func ReplaceParams(sql string, text func(number int) string) string {
	var out strings.Builder
	done := 0
	for t := Scan(sql, 0); t.Kind != End; t = Scan(sql, t.End) {
		if t.Kind == Param {
			out.WriteString(sql[done:t.Start] + text(t.ParamNumber(sql)))
			done = t.End
		}
	}
	return out.String() + sql[done:]
}
