package plan

import (
	"strings"
	"testing"
)

// A parse tree takes some hundred times the size of its text, so a long array must not get one.
func TestLongArraysAreAbridged(t *testing.T) {
	s := source{sql: "SELECT ARRAY[1" + strings.Repeat(", 2", 100_000) + "]"}
	s.abridged = s.abridge(1 << 30)
	s.params = len(s.abridged.lists)
	if s.abridged.sql != "SELECT ARRAY[1,$1]" || s.unabridge(s.abridged.sql) != s.sql {
		t.Errorf("it became %.100s", s.abridged.sql)
	}
}
