package postgres

import "testing"

const otherLetters = `COMMENT ON COLLATION pg_catalog."default" IS '(letters other)'`

// Another C library is played by swapping upper and lower under an index.
func TestIndexesThatDependOnLettersAreRebuilt(t *testing.T) {
	a := lonePrimary(t)
	check(a.AdoptCollations(a.ctx))
	a.sql(`CREATE EXTENSION citext; CREATE EXTENSION pg_trgm;
		CREATE FUNCTION swedish(w text) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN w < ''z'' COLLATE "sv-x-icu"; END';
		CREATE TABLE t AS SELECT 'Word' || i AS w, i::text::citext AS c, i FROM generate_series(1, 1000) i;
		CREATE INDEX cased ON t (upper(w)); CREATE INDEX folded ON t (c); CREATE INDEX trigrams ON t USING gin (w gin_trgm_ops);
		CREATE INDEX matched ON t (i) WHERE w ILIKE 'w%'; CREATE INDEX searched ON t USING gin (to_tsvector('english', w));
		CREATE INDEX hidden ON t (swedish(w)); CREATE INDEX plain ON t (w); CREATE INDEX compared ON t (i) WHERE w = 'a' AND i > 0`)
	adopt := func(change, rebuilt string) {
		t.Helper()
		newest := a.sql("SELECT max(relfilenode) FROM pg_class")
		a.sql(change)
		if changed := must(a.ChangedCollation(a.ctx)); changed == "" || changed == Unrecorded {
			t.Fatalf("after %s the check said %q", change, changed)
		}
		check(a.AdoptCollations(a.ctx))
		a.expect("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relfilenode > "+newest, rebuilt)
		if changed := must(a.ChangedCollation(a.ctx)); changed != "" {
			t.Errorf("it still says %q", changed)
		}
	}

	a.sql(`CREATE INDEX model ON t (lower(w));
		UPDATE pg_index SET indexprs = (SELECT indexprs FROM pg_index WHERE indexrelid = 'model'::regclass) WHERE indexrelid = 'cased'::regclass;
		DROP INDEX model`)
	const find = "SET enable_seqscan = off; SELECT count(*) FROM t WHERE lower(w) = 'word7'"
	a.expect(find, "0")
	adopt(otherLetters, "cased folded hidden matched searched trigrams")
	a.expect(find, "1")
	adopt("UPDATE pg_collation SET collversion = '0' WHERE collprovider = 'i' AND collversion IS NOT NULL", "hidden")
}

func TestRowsThatOtherLettersWouldMoveAreRefused(t *testing.T) {
	a := lonePrimary(t)
	a.sql(`CREATE TABLE t (w text) PARTITION BY LIST (upper(w)); CREATE TABLE ta PARTITION OF t FOR VALUES IN ('A'); INSERT INTO t VALUES ('a');
		CREATE TABLE model (w text) PARTITION BY LIST (lower(w))`)
	check(a.AdoptCollations(a.ctx))
	a.sql(`UPDATE pg_partitioned_table SET partexprs = (SELECT partexprs FROM pg_partitioned_table WHERE partrelid = 'model'::regclass);` + otherLetters)
	if err := a.AdoptCollations(a.ctx); err == nil {
		t.Error("a row is in the wrong partition, and the member would serve")
	}
}
