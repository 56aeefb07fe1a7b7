package postgres

import (
	"syscall"
	"testing"
)

func TestFileThatTheLogNeverHeardOfJoinsNoLaterTable(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE old AS SELECT generate_series(1, 2000) v; CREATE INDEX i ON old (v)")
	a.Stop(0)
	a.promote(3) // after which the first file needs a new reservation of numbers
	a.checkpoint()
	a.sql("BEGIN; SELECT pg_logical_emit_message(true, 'flush', ''); COMMIT")
	check(b.follow(a, 3))
	writer := a.walWriter()
	check(syscall.Kill(writer, syscall.SIGSTOP))
	leftover := must(query(a.ctx, a.session(), "BEGIN; CLUSTER old USING i; SELECT pg_relation_filepath('old')"))[0]
	a.Stop(0)

	history := b.promote(4)
	b.sql("CREATE TABLE new (v int); INSERT INTO new VALUES (-1)")
	if file := b.fileOf("new"); file != dataDir+"/"+leftover || !history.Contains(a.fence()) {
		t.Fatalf("the log tells of %s, or its number is not used again by %s, so this test no longer tests anything", leftover, file)
	}
	check(a.follow(b, 4))
	a.expect("SELECT count(*), (SELECT count(*) FROM old) FROM new", "1,2000")
}
