package postgres

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/catalog"
)

func primaryWithCatalog(t *testing.T) *member {
	a := lonePrimary(t)
	a.sql("CREATE DATABASE sluice") // the scripts grant rights on it
	config := must(pgxpool.ParseConfig("host=127.0.0.1 sslmode=disable user=postgres dbname=postgres"))
	config.ConnConfig.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return a.Dial(ctx) }
	db := must(pgxpool.NewWithConfig(a.ctx, config))
	defer db.Close()
	check(catalog.Install(a.ctx, db, catalog.Site{Shards: 1}))
	return a
}

const otherLetters = `COMMENT ON COLLATION pg_catalog."default" IS '(letters other)'`

// Another C library is played by swapping upper and lower under an index.
func TestIndexesThatDependOnLettersAreRebuilt(t *testing.T) {
	a := primaryWithCatalog(t)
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
		a.expect("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relfilenode > "+newest, rebuilt)
		if changed := must(a.ChangedCollation(a.ctx)); changed != "" {
			t.Errorf("it still says %q", changed)
		}
	}

	a.sql(`CREATE INDEX model ON t (lower(w));
		UPDATE pg_index SET indexprs = (SELECT indexprs FROM pg_index WHERE indexrelid = 'model'::regclass) WHERE indexrelid = 'cased'::regclass;
		DROP INDEX model`)
	const find = "SET enable_seqscan = off; SELECT count(*) FROM t WHERE lower(w) = 'word7'"
	a.expect(find, "0")
	adopt(otherLetters, "cased folded matched searched trigrams")
	a.expect(find, "1")
	const givenUp = "SELECT string_agg(name, ' ') FROM sluice.unrebuilt"
	a.expect(givenUp, "public.hidden")
	a.sql("REINDEX INDEX hidden")
	adopt("UPDATE pg_collation SET collversion = '0' WHERE collprovider = 'i' AND collversion IS NOT NULL", "")
	a.expect(givenUp, "public.hidden")
}

func TestRowsThatOtherLettersWouldMoveAreRefused(t *testing.T) {
	a := primaryWithCatalog(t)
	a.sql(`CREATE TABLE t (w text) PARTITION BY LIST (upper(w)); CREATE TABLE ta PARTITION OF t FOR VALUES IN ('A'); INSERT INTO t VALUES ('a');
		CREATE TABLE model (w text) PARTITION BY LIST (lower(w))`)
	check(a.AdoptCollations(a.ctx))
	a.sql(`UPDATE pg_partitioned_table SET partexprs = (SELECT partexprs FROM pg_partitioned_table WHERE partrelid = 'model'::regclass);` + otherLetters)
	if err := a.AdoptCollations(a.ctx); err == nil {
		t.Error("a row is in the wrong partition, and the member would serve")
	}
}

// A member with the old libraries may take over from one that has rebuilt only some indexes.
func TestAnUnfinishedRebuildSuitsNoLibraries(t *testing.T) {
	a := primaryWithCatalog(t)
	check(a.AdoptCollations(a.ctx))
	a.sql(`CREATE TABLE t (w text COLLATE "sv-x-icu"); CREATE INDEX ON t (upper(w));
		UPDATE pg_collation SET collversion = 'old' WHERE collname = 'sv-x-icu';` + otherLetters)
	must(query(a.ctx, a.session(), "BEGIN; LOCK t"))
	ctx, cancel := context.WithCancel(a.ctx)
	ended := make(chan error)
	go func() { ended <- a.AdoptCollations(ctx) }()
	for a.sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	if <-ended == nil {
		t.Fatal("it has rebuilt an index of a locked table")
	}
	a.expect("SELECT collversion, ("+selectLetters+") FROM pg_collation WHERE collname = 'sv-x-icu'", "mixed,mixed")
}

func TestWhatDependsOnTheSessionIsNotComputedInItsPlace(t *testing.T) {
	a := primaryWithCatalog(t)
	check(a.AdoptCollations(a.ctx))
	a.sql(`CREATE SCHEMA apart; CREATE FUNCTION apart.lower(varchar) RETURNS text IMMUTABLE RETURN 'x';
		CREATE FUNCTION public.upper(varchar) RETURNS text IMMUTABLE RETURN 'x';
		CREATE TABLE t (w varchar, at timestamptz); INSERT INTO t VALUES ('a', '2020-01-02 12:00+00')`)
	for name, value := range map[string]string{
		"asked": "current_setting('app.tenant', true)", "styled": "(t AT TIME ZONE 'UTC')::date", "zoned": "extract(day FROM t)",
		"outside": "lower(w)", "overloaded": "upper(w)", "qualified": "apart.lower(w)", "fixed": "extract(day FROM t AT TIME ZONE 'UTC')",
	} {
		a.sql("CREATE FUNCTION f_" + name + "(w varchar, t timestamptz) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN " + value + "; END$$;" +
			"CREATE INDEX " + name + " ON t (f_" + name + "(w, at))")
	}
	a.sql(`CREATE TABLE days (at timestamptz) PARTITION BY LIST (f_zoned('', at)); CREATE TABLE second PARTITION OF days FOR VALUES IN ('2');
		SET LOCAL timezone = 'Asia/Tokyo'; INSERT INTO days VALUES ('2020-01-02 03:00');` + otherLetters)
	check(a.AdoptCollations(a.ctx))
	a.expect("SELECT count(*), bool_or(indisvalid) FROM pg_index WHERE indrelid = 'public.t'::regclass", "7,f")
}

// The data is as the first release left it, with no record of its libraries.
func TestAPrecautionGivesUpOnlyAnIndexThatHasDuplicates(t *testing.T) {
	a := primaryWithCatalog(t)
	a.sql(`CREATE FUNCTION same(w text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN w; END';
		CREATE TABLE t (w) AS VALUES ('a'), ('A');
		CREATE UNIQUE INDEX once ON t (reverse(w)); CREATE UNIQUE INDEX called ON t (same(w)); CREATE INDEX model ON t (lower(w));
		UPDATE pg_index SET indexprs = (SELECT indexprs FROM pg_index WHERE indexrelid = 'model'::regclass) WHERE indexrelid = 'once'::regclass`)
	check(a.AdoptCollations(a.ctx))
	a.expect("SELECT string_agg(name, ' ') FROM sluice.unrebuilt", "public.once")
}
