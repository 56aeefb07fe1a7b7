package session

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// boundRows sends batches, and returns the rows and errors of the last.
func boundRows(w *wire, batches ...string) string {
	w.t.Helper()
	var got []string
	for _, batch := range batches {
		if w.send(strings.Split(batch, "|")...); batch[0] != 'Q' {
			w.send("S")
		}
		got = slices.DeleteFunc(w.until("Z"), func(m string) bool { return m[0] != 'D' && m[0] != 'E' })
	}
	for i, m := range got {
		got[i] = strings.Fields(m)[1]
	}
	return strings.Join(got, " ")
}

func TestABoundPortalKeepsItsRole(t *testing.T) {
	distribute(t, "notes", "k int, owner name")
	distribute(t, "visits", "k int")
	admin := connect(t, 0)
	admin.Run(`create role lodger; grant lodger to current_user; grant select on notes to lodger; insert into notes values (1, 'lodger'), (2, 'other');
		alter table notes enable row level security; create policy own on notes using (owner = 'lodger')`)
	defer admin.Run("revoke all on notes from lodger; drop role lodger")
	for name, test := range map[string]struct {
		then []string
		want string
	}{
		"executed":           {[]string{"Q reset role", "E c"}, "0A000"},
		"fetched":            {[]string{"Q reset role", "Q fetch all from c"}, "0A000"},
		"started by a write": {[]string{"Q reset role; insert into visits values (1)", "E c"}, "0A000"},
		"set back":           {[]string{"Q reset role; insert into visits values (1); set role lodger", "E c"}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := dial(t, cluster.DSNs()[0])
			boundRows(w, "Q begin; set role lodger", "P - select k from notes order by k|B c -")
			if got := boundRows(w, test.then...); got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
			boundRows(w, "Q rollback")
		})
	}
}

func TestABoundPortalBesideLaterWork(t *testing.T) {
	admin := connect(t, 0)
	admin.Run(`create table bills (k int); create table sent (k int); insert into bills values (1), (2);
		create function send(bill int) returns int language plpgsql as 'begin insert into sent values (bill); return bill; end';
		create function bill(k int) returns int language plpgsql as 'begin insert into bills values (k); return k; end'`)
	defer admin.Run("drop table bills, sent; drop function send, bill")
	const plain, writing, locking = "select k from bills order by k", "select send(k) from bills order by k", "select k from bills order by k for update"
	for name, test := range map[string]struct {
		before, query, then, want string
	}{
		"a writing query":       {"", writing, "delete from bills where k = 1; insert into bills values (3)", "1 2"},
		"nothing is done early": {"", writing, "insert into bills values (3); select 1 / (count(*) = 0)::int from sent", "1 2"},
		"a writing cursor":      {"declare d cursor for select bill(n) from generate_series(3, 4) n; fetch d", plain, "fetch d", "1 2 3"},
		"an argument":           {"", plain, "select set_config('a.b', bill(3)::text, true)", "0A000"},
		"a harmless argument":   {"", plain, "select set_config('a.b', send(3)::text, true)", "1 2"},
		"an undone savepoint":   {"", locking, "savepoint a; insert into sent values (1); rollback to a", "1 2"},
		"an undone first fetch": {"", locking, "savepoint a; fetch c; rollback to a", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			w := dial(t, cluster.DSNs()[0])
			if got := boundRows(w, "Q begin; "+test.before, "P - "+test.query+"|B c -", "Q "+test.then, "E c"); got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
			boundRows(w, "Q rollback")
		})
	}
	w := dial(t, cluster.DSNs()[0])
	got := boundRows(w, "Q begin", "P - "+writing+"|B c -", "Q savepoint a; insert into bills values (3); rollback to a", "E c")
	boundRows(w, "Q rollback")
	testcluster.KnownBug(t, "savepoint-loses-writing-portal", got == "34000")
}

func TestALockingPortalOutlastsUnrelatedDDL(t *testing.T) {
	distribute(t, "jobs", "k int, n int")
	admin := connect(t, 1)
	admin.Run("insert into jobs select 1, generate_series(1, 3)")
	for _, level := range []string{"read committed", "repeatable read"} {
		w := dial(t, cluster.DSNs()[0])
		boundRows(w, "Q begin isolation level "+level, "P - select n from jobs where k = 1 order by n for update|B c -|E c 1")
		admin.RunEach("create table unrelated (k int)", "drop table unrelated")
		if got := boundRows(w, "E c"); got != "2 3" {
			t.Errorf("%s: got %q", level, got)
		}
		boundRows(w, "Q rollback")
	}
}
