package postgres

import (
	"errors"
	"strconv"
	"testing"
)

// The files are those of a copy that read the bucket while it was written, and the control file after a later checkpoint.
func TestTornBucketInACopy(t *testing.T) {
	a := lonePrimary(t)
	a.sql("CREATE TABLE t (k int, v int) WITH (autovacuum_enabled = off); CREATE INDEX i ON t USING hash (v); CREATE EXTENSION pageinspect")
	a.sql("INSERT INTO t SELECT generate_series(1, 2000), 0")
	a.sql("SELECT pg_create_physical_replication_slot('keep', true)")
	file := a.fileOf("i")
	bucket := must(strconv.ParseInt(a.sql(`SELECT n FROM generate_series(1, pg_relation_size('i') / 8192 - 1) n
		WHERE hash_page_type(get_raw_page('i', n)) = 'bucket' AND (page_header(get_raw_page('i', n))).lower > 24`), 10, 64))
	backup := a.session()
	must(query(a.ctx, backup, "SELECT pg_backup_start('copy', true)"))
	for _, rows := range []string{"k BETWEEN 1501 AND 1700", "k <= 200"} {
		a.sql("DELETE FROM t WHERE " + rows)
		a.afterOthers("VACUUM (INDEX_CLEANUP on) t")
	}
	a.checkpoint()
	label := must(query(a.ctx, backup, "SELECT labelfile FROM pg_backup_stop(false)"))[0]
	a = a.restartNode()
	check(a.write(labelFile, label, false))
	torn := must(a.root.ReadFile(file))[bucket*pageSize:][:pageSize]
	torn[pageSize-100] ^= 1
	a.overwrite(file, bucket, torn)

	a.promote(3)
	a.expect("SET enable_seqscan = off; SELECT count(*) FROM t WHERE v = 0", "1600")
	check(errors.Join(a.Vouch(a.ctx), a.Damage()))
}
