package session

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// framings are the ways to send a statement outside a block. All but the first start it before the transaction's end is known.
var framings = map[string]string{
	"query":    "Q %",
	"sync":     "X %|S",
	"flush":    "X %|H|S",
	"set":      "X %|X set work_mem = '6MB'|S",
	"reads":    "X select 1|H|X %|X select 2|S",
	"commit":   "X %|H|X commit|S",
	"portions": "P - %|B p -|E p 1|H|S",
}

// play sends a batch, and returns its error if it has one.
func (w *wire) play(framing, sql string) (failure string) {
	w.t.Helper()
	for line := range strings.SplitSeq(framing, "|") {
		w.send(strings.Replace(line, "%", sql, 1))
	}
	for _, reply := range w.until("Z") {
		if reply[0] == 'E' {
			failure = reply
		}
	}
	return failure
}

func TestReadersThatCommitUseNoID(t *testing.T) {
	c := connect(t, 1)
	c.Run(`create table spared (k int primary key); select create_distributed_table('spared', 'k');
		insert into spared select generate_series(1, 20); create sequence spared_numbers`)
	defer c.Run("drop table spared; drop sequence spared_numbers")
	w := dial(t, cluster.DSNs()[0])
	for name, framing := range framings {
		id := w.id
		for _, sql := range []string{
			"select nextval('spared_numbers')",
			"select setval('spared_numbers', 1000)",
			"select * from spared where k = 1 for update",
			"select * from spared for share",
			"select pg_advisory_xact_lock(77)",
		} {
			if failure := w.play(framing, sql); failure != "" || w.id != id {
				t.Fatalf("%s, %s: error %q, and the next id is %s, want %s", name, sql, failure, w.id, id)
			}
		}
		// The id must still be good for a write, and say nothing of the readers.
		write, want := "delete from spared where k > 20", "committed"
		if name == "flush" {
			write, want = "insert into spared values (1)", "aborted"
		}
		failure := w.play(framing, write)
		if got := c.Outcome(id); got != want || w.id != testcluster.Later(id, 1) {
			t.Errorf("%s: the write under %s (error %q) reads as %s, and the next id is %s", name, id, failure, got, w.id)
		}
	}
}

func TestHiddenWritesReadAsCommitted(t *testing.T) {
	// The domain's check is allowed only while no table is distributed.
	plain := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c := plain.Session(t, 0)
	c.Run(`create role hidden_writer; grant hidden_writer to sluice;
		create schema hidden authorization hidden_writer; set search_path = hidden; set role hidden_writer;
		create table log (n int);
		create function note(n int) returns bool language sql as 'insert into hidden.log values (n) returning true';
		create function note(a int, b int) returns int language sql as 'insert into hidden.log values (b) returning b';
		create procedure noting() language sql as 'insert into hidden.log values (1)';
		create view noted as select note(1);
		create view barred with (security_barrier) as table noted;
		create operator ### (rightarg = int, function = note);
		create aggregate notes(int) (sfunc = note, stype = int);
		create function defaulted(b bool default note(1)) returns bool language sql as 'select b';
		create table guarded as select 1 n;
		create policy p on guarded using (note(n));
		alter table guarded enable row level security, force row level security;
		create view over_guarded as table guarded;
		create function reads_guarded() returns bigint language sql stable as 'select count(*) from hidden.guarded';
		create domain checked int check (note(value))`)
	w := dial(t, plain.DSNs()[0])
	w.play("Q %", "set search_path = hidden; set role hidden_writer; prepare writes as select note(1); prepare takes(bool) as select $1")
	for name, framing := range framings {
		for _, sql := range []string{
			"table guarded", "table over_guarded", "select reads_guarded()", "copy guarded to stdout",
			"table noted", "table barred", "select ### 1", "select notes(1)", "select defaulted()", "select 1::checked",
			`select * from json_to_record('{"a": 1}') x(a checked)`,
			"call noting()", "do 'begin perform note(1); end'", "explain analyze table guarded",
			"execute writes", "execute takes(note(1))",
			"copy (select note(1)) to stdout", "copy (insert into log values (1) returning n) to stdout",
			"declare held cursor with hold for table guarded",
			"select set_config('application_name', note(1)::text, false)",
			"select pg_advisory_lock(note(1, 78))",
		} {
			id, before := w.id, c.Run("select count(*) from log")
			if failure := w.play(framing, sql); failure != "" {
				t.Errorf("%s, %s: %s", name, sql, failure)
			} else if c.Run("select count(*) from log") == before {
				t.Errorf("%s, %s: nothing was written", name, sql)
			} else if w.id != testcluster.Later(id, 1) {
				t.Errorf("%s, %s: the id after %s is %s", name, sql, id, w.id)
			} else if got := c.Outcome(id); got != "committed" {
				t.Errorf("%s, %s: reads as %s", name, sql, got)
			}
			id = w.id
			if failure := w.play("Q %", "close all; select pg_advisory_unlock_all(); select count(*)::int from log"); failure != "" || w.id != id {
				t.Fatalf("%s, %s: after a read (error %q) the id is %s, want %s", name, sql, failure, w.id, id)
			}
		}
	}
	id := w.id
	w.play("Q %", "select * from guarded where false")
	c.Want("committed", "select sluice.transaction_outcome('%s')", id)
}
