package session

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	createT = "create table t (k int primary key, v text)"
	refillT = "delete from t; insert into t values (1, 'one'), (2, 'two'), (3, 'three'), (4, 'four'), (5, 'five'), (6, 'six')"
)

type script struct {
	name  string
	lines []string
}

func readScripts(t testing.TB) (scripts []script) {
	text, err := os.ReadFile("testdata/protocol.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, part := range strings.Split(string(text), "\n= ")[1:] {
		lines := strings.Split(strings.TrimSpace(part), "\n")
		scripts = append(scripts, script{lines[0], lines[1:]})
	}
	return scripts
}

// play runs a script in a new session, and returns all that the server sent.
func play(t *testing.T, dsn string, lines []string) (got []string) {
	w := dial(t, dsn)
	defer w.conn.Close()
	w.send("Q " + refillT)
	w.until("C DELETE", "E")
	w.expect("C INSERT 0 6", "Z I")
	lines = append(slices.Clone(lines), "S", "Q rollback", "Q select 'the end'", "< D the end")
	for len(lines) > 0 {
		i := slices.IndexFunc(lines, func(line string) bool { return line[0] == '<' })
		w.send(lines[:i]...)
		got = append(got, w.until(lines[i][2:])...)
		lines = lines[i+1:]
	}
	return normalize(got)
}

// normalize removes the differences that no client can depend on.
func normalize(got []string) []string {
	for i := len(got) - 1; i > 0; i-- {
		// A statement that fails before its first row need not have been described, unless the client asked.
		if i < len(got) && got[i][0] == 'E' && got[i-1][0] == 'T' && (i < 2 || got[i-2] != "2" && got[i-2][0] != 't') {
			got = slices.Delete(got, i-1, i)
		}
	}
	for i := range got { // PostgreSQL's versions word this in both ways
		got[i] = strings.Replace(got[i], "be executed within a pipeline", "run inside a transaction block", 1)
	}
	// The order of parameter statuses is no part of the protocol.
	for i := 0; i < len(got); i++ {
		n := slices.IndexFunc(got[i:], func(line string) bool { return line[0] != 'S' })
		slices.Sort(got[i : i+n])
	}
	return got
}

// besidePostgres makes table t on Sluice and on a new plain PostgreSQL, and returns the latter's connection string.
func besidePostgres(t *testing.T) string {
	plain := plainpg.Start(t)
	c := connect(t, 0)
	testcluster.Dial(t, plain).Run("create role sluice login; alter role sluice set default_transaction_isolation = 'repeatable read'; "+
		"alter role sluice set search_path = public; alter role sluice set work_mem = '%s'; grant all on schema public to sluice", c.Run("show work_mem"))
	plain += " user=sluice"
	testcluster.Dial(t, plain).Run(createT)
	c.Run(createT + "; select create_distributed_table('t', 'k')")
	t.Cleanup(func() { c.Run("drop table t") })
	return plain
}

func compare(t *testing.T, plain string, lines []string) {
	want, got := play(t, plain, lines), play(t, cluster.DSNs()[0], lines)
	if slices.Equal(got, want) {
		return
	}
	i := 0
	for got[i] == want[i] {
		i++
	}
	around := func(lines []string) string { return strings.Join(lines[max(0, i-6):min(len(lines), i+4)], " | ") }
	t.Errorf("message %d differs\nSluice:     %q\nPostgreSQL: %q", i, around(got), around(want))
}

func TestProtocolMatchesPostgres(t *testing.T) {
	plain := besidePostgres(t)
	for _, s := range readScripts(t) {
		t.Run(s.name, func(t *testing.T) { compare(t, plain, s.lines) })
	}
}

// inBoth runs statements in a schema of their own, on Sluice and on plain PostgreSQL, where placing does nothing.
// It returns the line with which a script enters that schema.
func inBoth(t *testing.T, plain, sql string) (enter string) {
	const schema = "create schema twin; set search_path = twin; "
	testcluster.Dial(t, strings.TrimSuffix(plain, " user=sluice")).Run("create schema twin authorization sluice")
	placing := "set search_path = twin; "
	for _, name := range []string{"distributed_table(text, text)", "reference_table(text)", "distributed_function(text, text)"} {
		placing += "create function create_" + name + " returns void language sql as ''; "
	}
	testcluster.Dial(t, plain).Run(placing + sql)
	c := connect(t, 0)
	c.Run(schema + sql)
	t.Cleanup(func() { c.Run("drop schema twin cascade") })
	return "Q set search_path = twin, public"
}
