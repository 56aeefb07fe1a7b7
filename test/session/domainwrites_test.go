package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// No text of these statements names the domain.
func TestWriteByAParametersDomainCheckReadsAsCommitted(t *testing.T) {
	plain := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c, observer := plain.Session(t, 0), plain.Session(t, 0)
	c.Run(`create table log (n int);
		create function note(n int) returns bool language sql as 'insert into log values (n) returning true';
		create domain checked int check (note(value));
		create table lists (l checked[], one checked); insert into lists values (null, null)`)
	c.Run("prepare declared(checked) as select $1")
	checked := uint32(c.Int("select 'checked'::regtype::oid"))
	bind := func(sql, value string, types ...uint32) func() {
		return func() {
			testcluster.Check(t, c.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte(value)}, types, nil, nil).Read().Err)
		}
	}
	for name, run := range map[string]func(){
		"a declared type":   bind("select $1", "1", checked),
		"an inferred type":  bind("select from lists where l @> $1", "{1}"),
		"PREPARE":           func() { c.Run("execute declared(1)") },
		"a row from a JSON": func() { c.Run(`select json_populate_record(lists, '{"one": 1}') from lists`) },
	} {
		id, before := c.ID(), observer.Int("select count(*) from log")
		run()
		if observer.Int("select count(*) from log") == before {
			t.Errorf("%s: nothing was written", name)
		} else if next := c.ID(); next != testcluster.Later(id, 1) {
			t.Errorf("%s: the id after %s is %s", name, id, next)
		} else if got := observer.Outcome(id); got != "committed" {
			t.Errorf("%s: reads as %s", name, got)
		}
	}
	id := c.ID()
	bind("select $1::int", "1")()
	if next := c.ID(); next != id {
		t.Errorf("a read has used up %s", id)
	}
}
