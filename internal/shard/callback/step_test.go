package callback

import (
	"reflect"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/sqltext"
)

func TestClassify(t *testing.T) {
	for sql, want := range map[string]string{
		"select f() update":                                            "SELECT rows",
		"(SELECT 1) UNION (SELECT 2)":                                  "SELECT rows",
		"/* c */ INSERT INTO t (a) SELECT t.returning FROM t":          "INSERT",
		"INSERT INTO t (a) VALUES (1) RETURNING *":                     "INSERT rows",
		"WITH update AS (DELETE FROM t RETURNING *) TABLE update":      "SELECT rows",
		"WITH w (a) AS (DELETE FROM t RETURNING a) UPDATE u SET a = 1": "UPDATE",
		"SET CONSTRAINTS ALL IMMEDIATE":                                "SET",
	} {
		got, hasRows := classify(sql)
		if hasRows {
			got += " rows"
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
}

func TestParametersStayValues(t *testing.T) {
	var o order
	got := o.withConstants(`SELECT $1 % 2, '$2', $2, $3, $4, f($5)`, []value{{text: []byte(`'%1$s\"`)}, {}, {text: []byte{}}, {[]byte("{a}"), true}}, []uint32{25, 23}, false)
	want := `SELECT (E'''%%1$s\\\x22'::%1$s) %% 2, '$2', (NULL::%2$s), (E''), (sluice.step_array($2, 0)), f(($1))`
	if got != want || !reflect.DeepEqual(o.Hidden, [][]string{{"{a}"}}) {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestALargeVariableIsCopiedOnlyForItself(t *testing.T) {
	values, types := []value{{text: make([]byte, 1000)}}, []uint32{25}
	for range 100 {
		values, types = append(values, value{text: []byte("7")}), append(types, 23)
	}
	var o order
	o.withConstants("SELECT", values, types, true)
	if len(o.Hidden) != hidingPlaces || len(o.Hidden[0]) != 1 {
		t.Errorf("it is in one of %d places, with %d values", len(o.Hidden), len(o.Hidden[0]))
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(`a,"b"\`, "", []byte{0, 0, 0, 1, 0, 0, 0, 25, 0, 0, 0, 1, 'x'})
	f.Fuzz(func(t *testing.T, first, last string, binary []byte) {
		quote := strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace
		got, ok := sqltext.CutRecord(`("`+quote(first)+`",,"`+quote(last)+`")`, 3)
		if want := [][]byte{[]byte(first), nil, []byte(last)}; !ok || !reflect.DeepEqual(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
		sqltext.CutRecord(first, sqltext.AnyWidth)
		if types, values, ok := cutBinaryRecord(binary); ok && len(types) != len(values) {
			t.Errorf("%d types for %d values", len(types), len(values))
		}
	})
}
