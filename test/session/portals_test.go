package session

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A driver fetches in binary what was declared in text. Only a cursor that has given nothing may start again for that.
func TestAScrollCursorRunsItsQueryOnce(t *testing.T) {
	w := dial(t, cluster.DSNs()[0])
	w.send("Q begin; declare c scroll cursor for select random()::text from generate_series(1, 3)", "Q fetch all from c", "Q move absolute 0 in c")
	w.until("Z")
	first := w.until("Z")[1:4]
	w.until("Z")
	w.send("P - fetch all from c", "b - -", "E -", "S")
	if again := w.until("Z")[2:5]; !slices.Equal(first, again) {
		t.Errorf("it gave %q, and then %q", first, again)
	}
}

// The conversion of an anonymous row is refused only once the rows have been taken.
func TestACursorThatHasLostRowsStaysFailed(t *testing.T) {
	w := dial(t, cluster.DSNs()[0])
	w.send("Q declare c cursor with hold for select row(n, 'x') from generate_series(1, 5) n", "P - fetch 2 from c", "b - -", "E -", "S", "Q fetch all from c", "Q close c")
	w.expect("C DECLARE CURSOR", "Z I", "1", "2", "E 0A000", "Z I", "E 55000", "Z I", "C CLOSE CURSOR", "Z I")
}

func TestARestartedSavepointUsesNoID(t *testing.T) {
	distribute(t, "stalls", "k int primary key, sold int")
	other := connect(t, 1)
	other.Run("insert into stalls values (1, 0)")
	const sell = "update stalls set sold = sold + 1 where k = 1"
	w := dial(t, cluster.DSNs()[0])
	first := w.id
	w.send("Q begin; select sold from stalls where k = 1")
	w.until("Z")
	other.Run(sell)
	for _, start := range []string{"X savepoint s", "X rollback to s"} {
		w.send(start, "X "+sell, "X commit", "S")
		if got := w.until("Z"); got[len(got)-2][:7] != "E 40001" {
			t.Fatalf("%s: got %q", start, got)
		}
	}
	w.send("Q rollback")
	if w.until("Z"); w.id != testcluster.Later(first, 1) {
		t.Errorf("%s follows %s", w.id, first)
	}
}

// The client has a description that the replay cannot repeat, so that ends long before the COMMIT which failed.
func TestAnAbandonedReplayCountsTheRestOfItsBatch(t *testing.T) {
	distribute(t, "booths", "k int primary key, sold int")
	distribute(t, "signs", "k int")
	other := connect(t, 0)
	other.Run("insert into booths values (1, 0)")
	const sell = "update booths set sold = sold + 1 where k = 1"
	w := dial(t, cluster.DSNs()[0])
	first := w.id
	w.send("P - table signs", "DS -", "S") // or the description would lock the table
	w.until("Z")
	w.send("X begin", "X notify booths", "P signs table signs", "DS signs", "S")
	w.until("Z")
	other.RunEach("alter table signs add n int", "begin; "+sell)
	w.send("X select sold from booths where k = 1", "X set local application_name = sale", "X "+sell, "X commit", "X insert into signs values (1)", "S")
	other.AwaitBlocked(first)
	other.Run("commit")
	if got := w.until("Z"); !strings.Contains(got[len(got)-2], "answered differently") {
		t.Fatalf("got %q", got)
	}
	w.send("Q rollback")
	if w.until("Z"); w.id != testcluster.Later(first, 2) {
		t.Errorf("%s follows %s", w.id, first)
	}
}

// The replay stops at the first Parse, so it repeats none of what the client has had confirmed behind that.
func TestAnAbandonedReplayKeepsConfirmedStatements(t *testing.T) {
	for name, opening := range map[string][]string{
		"in the block":     {"X begin", "X notify booths", "P - select fee()"},
		"before its BEGIN": {"P - select fee()", "X begin", "X notify booths"},
	} {
		t.Run(name, func(t *testing.T) {
			distribute(t, "booths", "k int primary key, sold int")
			other := connect(t, 0)
			other.Run("insert into booths values (1, 0); create function fee() returns int return 1")
			const sell = "update booths set sold = sold + 1 where k = 1"
			w := dial(t, cluster.DSNs()[0])
			first := w.id
			w.send("P - select fee()", "P pay select 1", "S")
			w.until("Z")
			w.send(append(opening, "P fresh select 3", "CS pay", "P pay select 2", "S")...)
			w.until("Z")
			other.RunEach("drop function fee", "begin; "+sell)
			w.send("P unheard select 4", "X select sold from booths where k = 1", "X set local application_name = sale", "X "+sell, "S")
			other.AwaitBlocked(first)
			other.Run("commit")
			w.expect("E 40001", "Z E")
			w.send("Q rollback", "B - pay", "E -", "B - fresh", "E -", "P unheard select 4", "S")
			w.expect("C ROLLBACK", "Z I", "2", "D 2", "C SELECT 1", "2", "D 3", "C SELECT 1", "1", "Z I")
		})
	}
}
