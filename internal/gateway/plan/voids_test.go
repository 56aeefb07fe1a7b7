package plan

import (
	"strings"
	"testing"
)

func TestWithoutVoids(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT f($1)":                       "SELECTf()",
		"SELECT 1, f($1, $2)":                "SELECT1,f($2)",
		"SELECT 1, f($1, $3)":                "SELECT1,f()",
		"SELECT f($2, $1, $3)":               "SELECTf($2)",
		"SELECT f(g(1, 2), $1, $2, ($3))":    "SELECTf(g(1,2),$2)",
		"SELECT f((($1)), /* , */ $2)":       "SELECTf(/*,*/$2)",
		"SELECT f(g($1), h($2, $1), $3), $1": "SELECTf(g(),h($2)),$1",
		"SELECT f(a => $1, b => $1::text)":   "SELECTf(a=>$1,b=>$1::text)",
		"CALL p($1, $2)":                     "CALLp($1,$2)",
	} {
		got := WithoutVoids(sql, []uint32{voidOID, 23, voidOID})
		if len(got) != len(sql) || strings.ReplaceAll(got, " ", "") != want {
			t.Errorf("%s became %s", sql, got)
		}
	}
}
