package span

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

func TestNumericsSortByTheirValues(t *testing.T) {
	var last string
	for _, text := range []string{"-Infinity", "-10000.5", "-10000", "-2.00001", "-2", "-0.00001", "0", "0.00001", "0.5", "2", "2.00001", "9999", "10000", "Infinity", "NaN"} {
		var n pgtype.Numeric
		if err := n.Scan(text); err != nil {
			t.Fatal(err)
		}
		sent, err := pgtype.NewMap().Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, n, nil)
		if err != nil || sortable(sent, true) <= last {
			t.Fatalf("%s sorts too early: %v", text, err)
		}
		last = sortable(sent, true)
	}
}

func TestPrintedRangesOverlapAsInPostgreSQL(t *testing.T) {
	var p Parser
	for _, c := range []struct {
		typeName, a, b string
		want           bool
	}{
		{"int4range", "[-3,2)", "[2,)", false},
		{"int8range", "(,3)", "[2,9000000000)", true},
		{"numrange", "[1.0,2.50]", "[2.5,Infinity)", true},
		{"numrange", "[1.0,2.50]", "(2.5,3)", false},
		{"daterange", `["0044-03-15 BC",2024-01-01)`, "[-infinity,0001-01-01)", true},
		{"tsrange", `["2024-01-01 10:00:00","2024-01-01 11:00:00.000001")`, `["2024-01-01 11:00:00",infinity]`, true},
		{"tstzrange", `["2024-01-01 10:00:00+02","2024-01-01 11:00:00+02")`, `["2024-01-01 14:30:00+05:30",)`, false},
		{"tstzrange", `["1850-01-01 10:00:00+00:53:28","1850-01-02 00:00:00+00:53:28")`, `["1850-01-01 23:06:31+00",)`, true},
	} {
		a, readsA := p.Parse(c.typeName, c.a)
		b, readsB := p.Parse(c.typeName, c.b)
		if !readsA || !readsB || a.Overlaps(b) != c.want || b.Overlaps(a) != c.want {
			t.Errorf("%s && %s: read %t and %t, want %t", c.a, c.b, readsA, readsB, c.want)
		}
	}
}

func FuzzCut(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 4, 0, 0, 0, 1, 0, 0, 0, 4, 0, 0, 0, 2}, false)
	f.Add([]byte{16, 0, 0, 0, 3, 0, 0, 0}, true)
	f.Fuzz(func(t *testing.T, b []byte, numeric bool) {
		if _, rest, ok := Cut(b, numeric); ok && len(rest) >= len(b) {
			t.Error("it has read nothing")
		}
	})
}
