package intent

import (
	"strconv"
	"testing"
	"time"
)

func TestARowIsSkippedOnlyIfItWasTakenDuringTheQuery(t *testing.T) {
	const declared, freed, asked = 10, 20, 30
	for _, c := range []struct {
		name  string
		then  func(*Table, *Tenure)
		since time.Duration
		skips bool
	}{
		{"held", func(*Table, *Tenure) {}, asked, true},
		{"freed during the query", func(_ *Table, h *Tenure) { h.End(freed) }, freed - 1, true},
		{"freed before it", func(_ *Table, h *Tenure) { h.End(freed) }, freed, false},
		{"missed during it", func(tb *Table, h *Tenure) { tb.Withdraw(h, "row", freed) }, freed - 1, true},
		{"missed before it", func(tb *Table, h *Tenure) { tb.Withdraw(h, "row", freed) }, freed, false},
		{"missed by a third", func(tb *Table, _ *Tenure) { tb.Withdraw(Begin(), "row", freed) }, asked, true},
		{"held too long to be sure", func(*Table, *Tenure) {}, declared + trust, false},
	} {
		var table Table
		holder, other := Begin(), Begin()
		for _, row := range []string{"a free row", "its own row"} {
			if !table.Declare(holder, "row", 0, declared) {
				t.Fatalf("a transaction skips %s", row)
			}
		}
		c.then(&table, holder)
		if skips := !table.Declare(other, "row", c.since, max(asked, c.since)); skips != c.skips {
			t.Errorf("%s: skips is %v", c.name, skips)
		}
		if !table.Declare(other, "another row", c.since, asked) {
			t.Errorf("%s: another row is skipped", c.name)
		}
	}
}

func TestATableKeepsOnlyRecentIntents(t *testing.T) {
	var table Table
	holder := Begin()
	for i := range 3 * generation {
		table.Declare(holder, strconv.Itoa(i), 0, 0)
	}
	if n := len(table.young) + len(table.old); n > 2*generation {
		t.Errorf("it has %d", n)
	}
	if table.Declare(Begin(), strconv.Itoa(2*generation-1), 0, 0) {
		t.Error("it has lost a recent one")
	}
}
