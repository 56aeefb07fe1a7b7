-- Calls keep domains, and values whose text or binary form would not do.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
CREATE DOMAIN code AS varchar(3) COLLATE "en-x-icu"
CREATE DOMAIN small AS positive
CREATE DOMAIN aged AS int
CREATE TABLE t (k int PRIMARY KEY, n positive DEFAULT 1, c code DEFAULT 'a', s small DEFAULT 2, a aged DEFAULT 5)
CREATE TABLE times (k int, d date, at timestamp(3), z timestamptz, f float8, g float4, list timestamptz[], more float8[])
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('times', 'k')
INSERT INTO t SELECT generate_series(1, 9)
CREATE FUNCTION all_rows(most int) RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT * FROM t WHERE k <= most; END $$
SELECT * FROM all_rows(9) UNION ALL SELECT * FROM all_rows(1) UNION ALL SELECT * FROM all_rows(0)
error: DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM t ORDER BY k; r.n := -1; END $$
error: DO $$ DECLARE r record; BEGIN FOR r IN SELECT s FROM t LOOP r.s := NULL; END LOOP; END $$
CREATE FUNCTION joined() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT u.* FROM t LEFT JOIN t u ON u.k = t.k + 7 LOOP RETURN NEXT concat(r, pg_typeof(r.n), pg_typeof(r.s), r.c < 'B'); END LOOP;
  SELECT u.* INTO r FROM t LEFT JOIN t u ON false; RETURN NEXT r::text; SELECT * INTO r FROM t WHERE k < 0; RETURN NEXT r::text; END $$
SELECT * FROM joined()
ALTER DOMAIN aged ADD CHECK (VALUE < 0) NOT VALID
SELECT * FROM joined()
CREATE TABLE former (k int, a int)
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO former VALUES (OLD.k, OLD.a); RETURN NULL; END'
CREATE TRIGGER keep AFTER UPDATE OF a ON t FOR EACH ROW EXECUTE FUNCTION keep()
UPDATE t SET a = -1
TABLE former

INSERT INTO times VALUES (1, '2020-01-02', '2020-03-04 05:06:07.089', '2020-06-01 12:00+00', 1 / 3.0, 1 / 3.0, '{"2020-01-02 03:04+00",NULL}', '[0:1][1:1]={{0.1234567890123456},{NaN}}'),
  (2, '0044-03-15 BC', '0001-01-01 BC', '1800-01-01 00:00+00', 1e308, '-Infinity', '{}', '{Infinity,5e-324,-0}'), (3, 'infinity', '-infinity', '294000-01-01', 'NaN', 1e-40, NULL, NULL)
CREATE FUNCTION all_times() RETURNS SETOF times LANGUAGE plpgsql SET datestyle = 'German, MDY' SET timezone = 'Asia/Kolkata' SET extra_float_digits = -3
  AS $$ BEGIN RETURN QUERY SELECT * FROM times ORDER BY z; END $$
ordered: SELECT * FROM all_times()

CREATE EXTENSION isn
CREATE TABLE books (k int, code isbn13, n numeric, ok boolean, tags text[])
sluice: SELECT create_distributed_table('books', 'k')
DO $$ DECLARE wanted isbn13 := '978-0-393-04002-9'; n numeric(4, 1) := 2; tags text[] := '{a}'; ok boolean := true; BEGIN
  INSERT INTO books SELECT k, wanted, (n), ok, tags FROM generate_series(1, 4) k;
  EXECUTE 'INSERT INTO books SELECT k + $1, $2, $3 FROM t' USING 10, wanted, '7'::numeric; END $$
TABLE books

-- EXECUTE takes several statements, and the last answers.
CREATE FUNCTION run(script text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE x int; counted int; BEGIN
  EXECUTE script INTO x USING 3; GET DIAGNOSTICS counted = ROW_COUNT; RETURN concat(x, '/', counted); EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
SELECT run('UPDATE t SET n = n + $1; SELECT 1; ; SELECT sum(n) FROM t;')
SELECT run('DELETE FROM t; SELECT 1 / 0'), run('DELETE FROM t; SELEC'), run('SELECT 1; UPDATE t SET n = 1'), run('')
DO $$ BEGIN EXECUTE 'UPDATE t SET n = n + 1; UPDATE t SET n = n * 2 -- done'; EXECUTE ' -- nothing'; END $$
error: DO $$ DECLARE x int; BEGIN FOR x IN EXECUTE 'SELECT k FROM t; SELECT 2' LOOP END LOOP; END $$
SELECT k, n FROM t

-- A label alone is no variable.
CREATE TABLE totals (k int, stamp int, outer_block int)
INSERT INTO totals VALUES (0, 0, 0)
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ <<outer_block>> DECLARE one int := 1; BEGIN
  UPDATE totals SET stamp = stamp + outer_block.one, outer_block = outer_block + stamp.new.k;
  UPDATE totals stamp SET k = stamp.k + 1; RETURN NULL; END $$
CREATE TRIGGER stamp AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()
UPDATE t SET n = 1
TABLE totals

-- A variable is one parameter however it is spelled, and a function's column can have its name.
CREATE FUNCTION buckets(bucketSize int) RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN
  RETURN QUERY SELECT k / bucketSize + count(*) FROM t GROUP BY k / bucketsize;
  RETURN QUERY SELECT k / $1 + count(*) FROM t GROUP BY k / buckets."bucketsize";
  DECLARE bucketSize int := 2; BEGIN RETURN QUERY SELECT sum(k * $1 + bucketSize + 100 * buckets.bucketSize) FROM t; END; END $$
SELECT * FROM buckets(4)
CREATE FUNCTION pairs() RETURNS TABLE (key text) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT key FROM t, jsonb_each_text(to_jsonb(t)); END $$
error: SELECT * FROM pairs()

-- A subquery in a branch that is not taken raises no error.
CREATE FUNCTION find(x text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN x = 'none' THEN 0 WHEN x <> 'all' THEN CASE x::int WHEN 0 THEN -1 ELSE (SELECT k FROM t WHERE k = 8 / x::int) END ELSE (SELECT count(*) FROM t) END; END $$
SELECT find('all'), find('none'), find('0'), find('2'), find(NULL)
error: SELECT find('x')
SELECT CASE WHEN $1::int <> 0 THEN (SELECT sum(k / $1) FROM t) ELSE (SELECT max(k) FROM t WHERE k < $1 + 5) END with 0
SELECT CASE WHEN $1::int <> 0 THEN (SELECT sum(k / $1) FROM t) ELSE (SELECT max(k) FROM t WHERE k < $1 + 5) END with 2

-- Triggers keep the order of their rows if only some partitions have them.
CREATE TABLE p (k int, odd int, n int) PARTITION BY LIST (odd)
CREATE TABLE evens PARTITION OF p FOR VALUES IN (0)
CREATE TABLE tally AS SELECT 0 AS n, '' AS seen
sluice: SELECT create_distributed_table('p', 'k')
CREATE FUNCTION numbered() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE tally SET n = n + 2, seen = seen || NEW.k RETURNING n INTO NEW.n; RETURN NEW; END'
CREATE TRIGGER early BEFORE INSERT ON evens FOR EACH ROW EXECUTE FUNCTION numbered()
CREATE TRIGGER late AFTER INSERT ON evens FOR EACH ROW EXECUTE FUNCTION numbered()
CREATE TABLE odds PARTITION OF p DEFAULT
INSERT INTO p SELECT k, k % 2 FROM generate_series(1, 14) k RETURNING *
TABLE tally
DROP SCHEMA calling_types CASCADE
