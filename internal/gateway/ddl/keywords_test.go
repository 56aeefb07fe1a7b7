package ddl

import (
	"strings"
	"testing"
)

func TestAnExecuteOfAVariableMayAlterATable(t *testing.T) {
	for body, want := range map[string]int{
		"DECLARE q text; BEGIN q := format('ALTER TABLE %I ADD at date DEFAULT CURRENT_DATE', 'p'); EXECUTE q; END": 1,
		"DECLARE q text := 'CREATE TABLE p ()'; BEGIN EXECUTE q; END":                                               0,
	} {
		if got := wrapExecutes(body); strings.Count(got, "sluice.wrap_keywords(") != want {
			t.Errorf("%s became %s", body, got)
		}
	}
}
