-- What a call's answer keeps besides values, and when its query runs.
CREATE TABLE t (k int PRIMARY KEY, v int, price numeric(6, 2) DEFAULT 10, code varchar(3) DEFAULT 'a', at timestamp(0) DEFAULT '2020-01-01', span interval hour DEFAULT '1', name text COLLATE "en-x-icu")
CREATE TABLE log (k int, note text)
CREATE TABLE plain (n int)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('log', 'k')
INSERT INTO t (k, v, name) SELECT g, g, (ARRAY['a', 'B', 'c'])[g % 3 + 1] FROM generate_series(1, 30) g
INSERT INTO plain VALUES (1)

-- Lengths and precisions.
CREATE FUNCTION thirds() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; own numeric(4, 1) := 10; BEGIN
  SELECT * INTO r FROM (SELECT price AS p FROM t) s; r.p := r.p / 3; RETURN NEXT r.p;
  WITH w (p) AS (SELECT price FROM t) SELECT * INTO r FROM w; r.p := r.p / 3; RETURN NEXT r.p;
  SELECT sum(price)::numeric(9, 3) AS p INTO r FROM t; r.p := r.p / 7; RETURN NEXT r.p;
  SELECT coalesce(price, price) AS p INTO r FROM t; r.p := r.p / 3; RETURN NEXT r.p;
  SELECT price + 0 AS p INTO r FROM t; r.p := r.p / 3; RETURN NEXT r.p;
  SELECT p INTO r FROM t, (VALUES (own)) given (p); r.p := r.p / 3; RETURN NEXT r.p;
  SELECT own AS p INTO r FROM t; r.p := r.p / 3; RETURN NEXT r.p;
  SELECT price AS p INTO r FROM t UNION SELECT price FROM t; r.p := r.p / 3; RETURN NEXT r.p;
  WITH w AS (UPDATE t SET v = v RETURNING price) SELECT price AS p INTO r FROM w; r.p := r.p / 3; RETURN NEXT r.p;
  EXECUTE 'SELECT (SELECT price FROM t LIMIT 1) AS p' INTO r; r.p := r.p / 3; RETURN NEXT r.p;
  SELECT at, span, ARRAY[price] AS list INTO r FROM (TABLE t) s; r.at := '2020-01-01 00:00:00.7'; r.span := '90 min'; r.list := '{1.234}'; RETURN NEXT r::text; END $$
ordered: SELECT * FROM thirds()
CREATE FUNCTION all_rows() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY WITH w AS (TABLE t) SELECT * FROM w; END $$
SELECT * FROM all_rows()
error: DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM (TABLE t) s LOOP r.code := 'long'; END LOOP; END $$

-- Collations, both ways.
CREATE FUNCTION early() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT name, name || '' AS derived, name COLLATE "C" AS bytes FROM t LOOP RETURN NEXT (r.name < 'B', r.derived < 'B', r.bytes < 'B')::text; END LOOP; END $$
SELECT * FROM early()
CREATE FUNCTION below(x text) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t WHERE code < x); END $$
CREATE FUNCTION under(x text) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE code < x'
SELECT below('B' COLLATE "en-x-icu"), below('B' COLLATE "C"), below('B'), under('B' COLLATE "en-x-icu"), under('B')
SELECT k, below(name) FROM t WHERE k < 4
CREATE FUNCTION mixed() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE x text COLLATE "en-x-icu" := 'B'; y text COLLATE "C" := 'é'; BEGIN
  RETURN QUERY SELECT (code < x, code COLLATE "C" < x, upper(y))::text FROM t WHERE k < 4; END $$
SELECT * FROM mixed()
CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.k + 1, TG_TABLE_NAME || (NEW.name < 'B')::text); RETURN NULL; END $$
CREATE TRIGGER noted AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION noted()
INSERT INTO t (k, name) VALUES (31, 'a'), (32, 'c')
DELETE FROM log RETURNING *

-- A statement never sees what its own functions write.
CREATE FUNCTION raise_all() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET v = v + 1; RETURN 1; END $$
CREATE FUNCTION run(statement text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN 1; END $$
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(v) FROM t'
CREATE FUNCTION logged(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (x, 'a'), (x + 1, 'b'); RETURN x; END $$
CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE plain SET n = n + 1 RETURNING 1'
CREATE FUNCTION raise_one(x int) RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + 1 WHERE k = x RETURNING 1'
WITH x AS (SELECT raise_all()) SELECT sum(v) FROM x, t
SELECT sum(v) FROM raise_all() x, t
SELECT sum(v) FROM t WHERE k > (SELECT raise_all())
SELECT sum(v) FROM run('SELECT raise_all()') x, t
refused: SELECT sum(raise_all()), total() FROM t WHERE k < 3
SELECT sum(v) FROM run('SELECT logged(1)') x, t
WITH x AS (SELECT run('SELECT FROM t')) SELECT sum(v) FROM x, t
SELECT v, raise_all() FROM t WHERE k < 5
INSERT INTO t (k) VALUES (40 + raise_all())
SELECT sum(n) FROM bump() x, plain, t
WITH x AS (SELECT bump()) SELECT sum(n) FROM x, plain, t
SELECT (SELECT sum(k) FROM bump() x, t), (SELECT n FROM plain)
WITH x AS (SELECT sum(raise_one(k)) FROM t) SELECT sum(v) FROM x, t
SELECT sum(v) FROM t WHERE k > (SELECT sum(raise_all()) FROM t WHERE k < 3)
refused: WITH x AS (SELECT run('SELECT raise_all()')) SELECT sum(v) FROM x, t
WITH x AS (SELECT bump(), logged(1)) SELECT sum(v) FROM x, t
SELECT sum(raise_one(k)), (SELECT sum(v) FROM t) FROM t
SELECT (SELECT sum(raise_one(k)) FROM t), (SELECT sum(v) FROM t)
DELETE FROM log RETURNING *

-- PostgreSQL runs a query's functions only as its rows are fetched.
CREATE FUNCTION log_size() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM log'
lone: DO $$ DECLARE x int; BEGIN FOR x IN SELECT logged(k) FROM t ORDER BY k LOOP EXIT; END LOOP; END $$
lone: DO $$ DECLARE x int; BEGIN FOR x IN EXECUTE 'SELECT logged(k) FROM t ORDER BY k' LOOP RETURN; END LOOP; END $$
lone: DO $$ DECLARE x int; BEGIN FOR x IN SELECT logged(k) FROM t LOOP UPDATE plain SET n = n + log_size(); END LOOP; END $$
lone: DO $$ DECLARE x int; BEGIN FOR x IN SELECT log_size() FROM t LOOP PERFORM logged(x); END LOOP; END $$
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'SELECT logged(k) FROM t'; CLOSE c; END $$
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'SELECT logged(1)'; CLOSE c; END $$
DO $$ DECLARE x int; s int := 0; BEGIN FOR x IN SELECT logged(k) FROM t WHERE k < 4 LOOP s := s + x; UPDATE plain SET n = x * 0; END LOOP; END $$
DO $$ DECLARE x int; BEGIN FOR x IN SELECT k FROM t ORDER BY k LOOP PERFORM logged(x); EXIT WHEN x = 2; END LOOP; END $$
DO $$ DECLARE x int; BEGIN FOR x IN SELECT log_size() FROM t WHERE k < 4 LOOP EXIT; END LOOP; END $$
DO $$ DECLARE x int; BEGIN FOR x IN UPDATE t SET v = 0 WHERE k < 4 RETURNING logged(k) LOOP EXIT; END LOOP; END $$
DO $$ DECLARE x int; BEGIN FOR x IN EXECUTE 'SELECT * FROM logged(9)' LOOP EXIT; END LOOP; END $$
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'SELECT random(), total() FROM t WHERE k < 3'; CLOSE c; END $$
DO $$ DECLARE x int; BEGIN SELECT logged(k) INTO x FROM t ORDER BY k; END $$
DO $$ DECLARE x text; BEGIN SELECT pg_notify('c', k::text) INTO x FROM t; END $$
DO $$ DECLARE x int; BEGIN SELECT logged(k) INTO x FROM t WHERE k + 0 = 7; END $$
refused: DO $$ DECLARE x int; BEGIN SELECT k INTO x FROM t WHERE pg_try_advisory_xact_lock(41, k); END $$
CREATE FUNCTION log_each() RETURNS SETOF int LANGUAGE sql AS 'SELECT logged(k) FROM t ORDER BY k'
SELECT log_each() LIMIT 1
CREATE FUNCTION sizes(OUT c refcursor) LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT log_size() FROM t; END'
DO $$ DECLARE c refcursor := sizes(); x int; BEGIN PERFORM logged(1); FETCH c INTO x; END $$
TABLE log

-- A function that tries to change settings that it may not does not stop the calls of others.
CREATE FUNCTION meddle() RETURNS text LANGUAGE sql AS $$ SELECT set_config('backtrace_functions', '', true) || set_config('data_directory', '', true) || set_config('temp_file_limit', '-1', true) $$
SELECT logged(1)

-- The functions that a block calls take its settings along.
DELETE FROM log
CREATE FUNCTION stamp() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log SELECT k + 1, current_setting('answers.actor', true) || at::timestamptz FROM t WHERE k < 6; END $$
DO $$ BEGIN PERFORM set_config('answers.actor', 'ann', true); SET LOCAL timezone = 'Asia/Tokyo'; PERFORM stamp(); PERFORM stamp() FROM t WHERE k < 3; END $$
DELETE FROM log RETURNING *

-- An expression with a subquery counts one row.
CREATE FUNCTION counts() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE x int; BEGIN
  PERFORM FROM t; x := (SELECT max(k) FROM t); GET DIAGNOSTICS x = ROW_COUNT; RETURN NEXT x;
  PERFORM FROM t; IF EXISTS (SELECT FROM t) THEN GET DIAGNOSTICS x = ROW_COUNT; END IF; RETURN NEXT x;
  x := x + 99; PERFORM FROM t; x := raise_one(x); GET DIAGNOSTICS x = ROW_COUNT; RETURN NEXT x; END $$
ordered: SELECT * FROM counts()

-- A record as JSON.
DO $$ DECLARE r record; BEGIN FOR r IN SELECT k, code FROM t WHERE k < 4 LOOP
  INSERT INTO log VALUES (r.k + 1, to_jsonb(r)), (r.k + 2, row_to_json(r.*)), (r.k, to_json(r.code)); END LOOP; END $$
DELETE FROM log RETURNING *
CREATE FUNCTION locker() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM FROM t FOR UPDATE; RETURN 1; END $$
error: SELECT locker()

-- Deferred triggers fire in the order of their statements.
CREATE TABLE fired (id serial, what text)
CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired (what) VALUES (concat(TG_OP, OLD, NEW)); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON plain INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()
BEGIN
INSERT INTO log VALUES (5)
INSERT INTO log VALUES (2)
INSERT INTO plain VALUES (7)
UPDATE log SET note = 'x' WHERE k = 5
INSERT INTO log VALUES (1)
SET CONSTRAINTS late IMMEDIATE
INSERT INTO log VALUES (4), (3), (6)
SET CONSTRAINTS ALL DEFERRED
DO $$ BEGIN FOR i IN REVERSE 6..1 LOOP DELETE FROM log WHERE k = i; END LOOP; END $$
INSERT INTO plain VALUES (8)
COMMIT
SELECT what FROM fired ORDER BY id
DROP SCHEMA calling_answers CASCADE
