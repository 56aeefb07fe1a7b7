package sqltext

import "testing"

func TestRedact(t *testing.T) {
	for text, want := range map[string]string{
		`SELECT "a b", t1.c FROM t1 WHERE mail = 'ann@example.com' AND n IN (7, -2.5, $1)`: `SELECT "a b", t1.c FROM t1 WHERE mail = $2 AND n IN ($3, -$4, $1)`,
		"VALUES (E'a\\'b', $x$c$x$, x'1F', U&'d', 0x1F, 'e'\n'f')":                         "VALUES ($1, $2, $3, $4, $5, $6)",
		"SELECT/* user=ann */a -- ann\n, 'unended":                                         "SELECT a , $1",
	} {
		if got := Redact(text, 100); got != want {
			t.Errorf("%s\n got %s\nwant %s", text, got, want)
		}
	}
	if got := Redact("SELECT 'secret', b", 9); got != "SELECT $1" {
		t.Errorf("cut short, it is %s", got)
	}
}
