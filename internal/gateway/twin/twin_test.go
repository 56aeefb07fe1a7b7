package twin

import (
	"maps"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// printed is a field as PostgreSQL's record_out gives it.
func printed(field *string) string {
	switch {
	case field == nil:
		return ""
	case *field != "" && !strings.ContainsAny(*field, "\"\\(), \n"):
		return *field
	}
	return `"` + strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace(*field) + `"`
}

func TestFieldsReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOfN(rapid.Ptr(rapid.StringMatching(`["\\(), \naé]{0,5}`), true), 1, 4).Draw(t, "fields")
		var texts []string
		for _, f := range fields {
			texts = append(texts, printed(f))
		}
		rest := []byte("(" + strings.Join(texts, ",") + ")")
		for _, want := range fields {
			got, after, ok := cutField(rest)
			if rest = after; !ok || (got == nil) != (want == nil) || got != nil && string(got) != *want {
				t.Fatalf("got %q, %v", got, ok)
			}
		}
		if string(rest) != ")" {
			t.Fatalf("%q is left", rest)
		}
	})
}

func FuzzCutField(f *testing.F) {
	f.Add([]byte(`("a""\\",,b)`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, rest, ok := cutField(text); ok && (len(rest) == 0 || len(rest) >= len(text)) {
			t.Fatalf("%q is left", rest)
		}
	})
}

// A twin that removes before it adds must find each row that it is to remove.
func TestNetChangesApplyInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := rapid.MapOf(rapid.StringMatching("[a-d]"), rapid.IntRange(0, 3)).Draw(t, "table")
		twin, all := map[string]int{}, tally{}
		maps.Copy(twin, table)
		for _, row := range rapid.SliceOf(rapid.StringMatching("[a-d]")).Draw(t, "rows") {
			added := table[row] == 0 || rapid.Bool().Draw(t, "added")
			if all.count(place{}, []byte(row), added); added {
				table[row]++
			} else {
				table[row]--
			}
		}
		removed, added := all.net()
		for _, row := range removed[place{}] {
			if twin[string(row)]--; twin[string(row)] < 0 {
				t.Fatalf("the twin lacks %s", row)
			}
		}
		for _, row := range added[place{}] {
			twin[string(row)]++
		}
		for row, count := range table {
			if twin[row] != count {
				t.Fatalf("the twin has %v, and the table %v", twin, table)
			}
		}
	})
}

func TestTheBrakeLetsAMoveCatchUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Each look follows a second in which 50,000 changes are applied.
		const applied = 50_000
		writers, cost := rapid.Int64Range(1, 500).Draw(t, "writers"), rapid.Int64Range(10, 1000).Draw(t, "microseconds")
		var b brake
		for backlog, looks := int64(100_000), 0; backlog > 0; looks++ {
			written := writers * 1e6 / (cost + int64(b.delay))
			if written < applied {
				break
			} else if looks > 20 {
				t.Fatalf("the backlog is %d", backlog)
			}
			backlog += written - applied
			b.note(backlog)
		}
		if writers*1e6/cost < applied && b.delay > 0 {
			t.Fatal("writers were slowed down for nothing")
		}
	})
}

// A step is taken again if its commit fails.
func TestAReleaseIsSentAgain(t *testing.T) {
	m, sent := &Move{sources: 1, twins: []string{"twin"}}, 0
	m.brake.note(1)
	m.brake.note(2)
	for range 2 {
		if _, err := m.Release(func([]txn.Statement) ([][]byte, error) { sent++; return nil, nil }); err != nil {
			t.Fatal(err)
		}
	}
	if sent != 2 || m.brake.delay != 0 {
		t.Fatalf("the delay %d was sent %d times", m.brake.delay, sent)
	}
}
