-- A type with a collation of its own concerns only the statements that use it.
CREATE DOMAIN word AS text COLLATE "en-x-icu"
CREATE COLLATION loose (PROVIDER = icu, LOCALE = 'und-u-ks-level1', DETERMINISTIC = false)
CREATE TYPE named AS (w word)
CREATE TYPE nest AS (inside named[])
CREATE TYPE pair AS (a int, b text)
CREATE FUNCTION twice(text) RETURNS text IMMUTABLE LANGUAGE sql RETURN $1 || $1
CREATE FUNCTION worded(text) RETURNS word IMMUTABLE LANGUAGE sql RETURN $1
CREATE FUNCTION same(word) RETURNS text IMMUTABLE LANGUAGE sql RETURN $1
CREATE FUNCTION parts(t text, OUT n int, OUT w word) IMMUTABLE LANGUAGE sql AS 'SELECT 1, t::word'
CREATE OPERATOR @@@ (RIGHTARG = text, FUNCTION = worded)
CREATE TABLE t (k int, v text, p pair)
CREATE TABLE by_name (name text, n int)
CREATE TABLE deep (k int, n nest, w word, l text COLLATE loose)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('by_name', 'name'), create_distributed_table('deep', 'k')
INSERT INTO t SELECT k, v, (k, v)::pair FROM unnest('{a,B,c,D,e,F,g,H}'::text[]) WITH ORDINALITY u (v, k)
INSERT INTO deep SELECT k, ROW(ARRAY[ROW(v)::named])::nest, v, v FROM t
MERGE INTO by_name USING t ON name = twice(v) WHEN NOT MATCHED THEN INSERT VALUES (twice(v), (p).a)
WITH changed AS (UPDATE t SET v = twice(v) RETURNING *, k + 1 AS next) SELECT max(v), max((p).b), sum(next) FROM changed

-- The ways in which one comes along.
SELECT k FROM t ORDER BY worded(v)
SELECT k FROM t ORDER BY same(v)
SELECT k FROM t ORDER BY @@@ v
SELECT k FROM t ORDER BY (parts(v)).w
SELECT k FROM t ORDER BY (ROW(v)::named).w
SELECT k FROM deep ORDER BY ((n).inside[1]).w
SELECT max(((n).inside[1]).w) FROM deep
ALTER TABLE deep ADD c word COLLATE "C", ADD d word COLLATE "default", ADD ws word[], ADD cs word[] COLLATE "C"
UPDATE deep SET c = w, d = w, ws = ARRAY[w], cs = ARRAY[w]
SELECT array_agg(w ORDER BY w), array_agg(c ORDER BY c), array_agg(d ORDER BY d), array_agg(k ORDER BY ws), array_agg(k ORDER BY cs) FROM deep
ALTER DOMAIN word ADD CHECK (true) NOT VALID
SELECT array_agg(w ORDER BY w), array_agg(c ORDER BY c), array_agg(d ORDER BY d), array_agg(k ORDER BY ws), array_agg(k ORDER BY cs) FROM deep
refused: WITH changed AS (UPDATE deep SET l = l RETURNING n) SELECT max(((n).inside[1]).w) FROM changed

-- A MERGE keeps its source's collations, and is refused only if its key's could match on another shard.
MERGE INTO t USING deep d ON t.k = d.k + 3 WHEN MATCHED AND d.w < 'c' THEN UPDATE SET v = 'early' WHEN NOT MATCHED AND d.l = 'h' THEN INSERT VALUES (d.k + 3, d.w)
MERGE INTO by_name USING deep d ON name = d.w WHEN NOT MATCHED AND ((d.n).inside[1]).w > 'd' THEN INSERT VALUES (d.w, d.k)
undone: MERGE INTO by_name USING deep d ON name = d.l WHEN NOT MATCHED THEN INSERT VALUES (d.l, d.k)
undone: MERGE INTO by_name USING (SELECT w COLLATE loose AS w FROM deep) d ON name = d.w WHEN NOT MATCHED THEN INSERT VALUES (d.w, 0)
TABLE t
TABLE by_name
DROP SCHEMA unrelated_collations CASCADE
