CREATE FUNCTION never() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'a check ran'; END$$
CREATE DOMAIN num AS int
CREATE DOMAIN inner_num AS num
CREATE DOMAIN word AS varchar(30) COLLATE "en-x-icu"
CREATE DOMAIN cents AS numeric(6, 2)
CREATE DOMAIN frame AS box
CREATE DOMAIN list AS int[]
CREATE DOMAIN nums AS num[]
CREATE DOMAIN needed AS date NOT NULL
CREATE TYPE mood AS ENUM ('low', 'high, "very"')
CREATE TYPE span AS RANGE (SUBTYPE = num, MULTIRANGE_TYPE_NAME = spans)
CREATE TYPE words AS RANGE (SUBTYPE = word, MULTIRANGE_TYPE_NAME = wordses)
ALTER TYPE words RENAME TO "Word Range"
CREATE TYPE single AS (a inner_num)
CREATE TYPE pair AS (w word, gone int, c char(4), m mood, x xml, b bit(3), f float8, d bytea, l list, s single, many single[])
ALTER TYPE pair DROP ATTRIBUTE gone
CREATE DOMAIN whole AS pair
CREATE TYPE dated AS (n needed, c cents, r "Word Range")
CREATE TABLE t (k int PRIMARY KEY, one num, w word, r span, rs spans, wr "Word Range", wrs wordses, s single, p pair, o whole, many num[], ws word[], fs frame[], ls list[], ns nums, d dated)
sluice: SELECT create_distributed_table('t', 'k')
CREATE TABLE plain (k int, many num[], s single)
CREATE TABLE other (k int, many num[], s single, one num)
sluice: SELECT create_distributed_table('other', 'k')
CREATE TABLE everywhere (k int PRIMARY KEY, many num[], one num)
sluice: SELECT create_reference_table('everywhere')
CREATE TABLE texts (k int, v text)
INSERT INTO texts VALUES (1, ''), (2, 'NULL'), (3, 'a,b'), (4, '"'), (5, '\'), (6, '\\""\'), (7, ' (x) [y] {z} '), (8, E'é\n,",'), (9, NULL), (10, 'empty'), (11, 'B'), (12, '")')
INSERT INTO t SELECT k, k, v, span(k % 3, 9, '(]'), spans(span(NULL, -k), span(k, k + 1, '[]')), words(v, NULL), wordses(words(v, v, '[]'), words('zz', 'zzz')), ROW(nullif(k % 4, 0))::single,
 ROW(v, 'a', 'high, "very"', '<a b="c"/>', B'101', 0.1 * k, '\x5c22', '{{1,NULL},{3,4}}', ROW(k), ARRAY[ROW(NULL)::single, NULL, ROW(k)::single])::pair,
 ROW(v, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, '{}')::pair, ARRAY[k, NULL], ARRAY[v, v], '{(1,1),(0,0);NULL;(3,3),(2,2)}', '{"{1,2}",NULL,"{}"}', ARRAY[k]::num[], ROW('2020-01-01', k / 3.0, words(v, v, '[]'))::dated FROM texts
INSERT INTO t (k) VALUES (20), (21)
INSERT INTO t (k, r, rs, wr, many, ws, ls) VALUES (22, 'empty', '{}', '(,)', '{}', '[-1:0][3:4]={{a,b},{c,NULL}}', '{{"{1}"},{"{2}"}}'), (23, '(,)', '{(,)}', 'empty', '[0:0]={1}', '{{{a},{b}}}', '{}'),
 (24, NULL, NULL, NULL, '{{{{1,2}}}}', '{{{{{a},{b}}}}}', '{{{{{{"{1}"}}},{{{NULL}}}}}}')
INSERT INTO plain SELECT k, many, s FROM t
ALTER DOMAIN num ADD CHECK (never()) NOT VALID
ALTER DOMAIN word ADD CHECK (false) NOT VALID
ALTER DOMAIN cents ADD CHECK (false) NOT VALID
ALTER DOMAIN frame ADD CHECK (false) NOT VALID
ALTER DOMAIN list ADD CHECK (false) NOT VALID
ALTER DOMAIN whole ADD CHECK (false) NOT VALID
SELECT *, row_number() OVER (ORDER BY k) FROM t ORDER BY k
SELECT count(DISTINCT r), count(DISTINCT rs), count(DISTINCT s), count(DISTINCT many), count(DISTINCT ls), count(DISTINCT d) FROM t
SELECT array_agg(one ORDER BY k), array_agg(w ORDER BY w, k), array_agg(o ORDER BY k), array_agg(ns ORDER BY k) FILTER (WHERE k < 20), pg_typeof(array_agg(o)), pg_typeof(array_agg(w)) FROM t
SELECT s, count(*) FROM t GROUP BY s ORDER BY s
SELECT ws FROM t ORDER BY ws, k
SELECT d, wr FROM t ORDER BY d, wr, k
SELECT (a.p).w, (a.p).many[3], lower(a.wr), pg_typeof(a.one), pg_typeof((a.s).a), b.k FROM t a JOIN t b ON a.many = b.many AND a.k <> b.k + 1
SELECT t.k, plain.s, plain.many FROM t LEFT JOIN plain ON plain.s = t.s AND plain.k = t.k + 4
SELECT k, many FROM plain WHERE many IN (SELECT many FROM t WHERE k > $1) with 5
SELECT many FROM t UNION SELECT many FROM plain
SELECT k, (SELECT count(*) FROM t b WHERE b.s = a.s) FROM t a
SELECT count(DISTINCT t) > 0 FROM (SELECT s, many FROM t) u, LATERAL (SELECT u.s AS t) v
SELECT t, rank() OVER (ORDER BY k) FROM plain t WHERE k IN (SELECT k FROM t)
sluice: EXPLAIN (VERBOSE) SELECT count(DISTINCT many) FROM t
refused: EXPLAIN (ANALYZE, VERBOSE) SELECT count(DISTINCT many) FROM t
INSERT INTO other SELECT k + 1, many, s, one FROM t RETURNING k
INSERT INTO plain SELECT k + 100, many, s FROM t
UPDATE other SET k = k + 100
UPDATE other SET s = plain.s FROM plain WHERE plain.k = other.k
INSERT INTO everywhere SELECT k, many, one FROM t RETURNING *
UPDATE everywhere SET one = t.one, many = t.many FROM t WHERE t.k = everywhere.k + 1
UPDATE other SET one = t.one FROM t WHERE t.k = other.k - 100
MERGE INTO other USING t ON t.k + 102 = other.k WHEN MATCHED THEN UPDATE SET one = t.one
TABLE everywhere
TABLE other
TABLE plain
CREATE TABLE copied AS SELECT k, one, w, many, p FROM t
TABLE copied
CREATE MATERIALIZED VIEW kept AS SELECT k, one, w, many, p FROM t
REFRESH MATERIALIZED VIEW kept
TABLE kept
BEGIN
DECLARE c CURSOR FOR SELECT many, p FROM t ORDER BY many, k
FETCH 3 FROM c
COMMIT
error: SELECT ARRAY[k]::num[], rank() OVER (ORDER BY many) FROM t
error: INSERT INTO other VALUES (1, '{1}'), (2 + 1, '{2}')
CREATE DOMAIN lately AS int CHECK (VALUE > coalesce(nullif(current_setting('app.least', true), ''), '0')::int)
CREATE TABLE late (k int, l lately[])
sluice: SELECT create_distributed_table('late', 'k')
INSERT INTO late SELECT k, ARRAY[k] FROM texts
SET app.least = 100
SELECT count(DISTINCT l) FROM late
RESET app.least
CREATE FUNCTION positive(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END'
CREATE DOMAIN good AS int NOT NULL CHECK (positive(VALUE))
CREATE TABLE goods (id serial, k int DEFAULT 1 + 1, g good, gs good[])
sluice: SELECT create_distributed_table('goods', 'k')
INSERT INTO goods (k, g, gs) VALUES (1, 1, '{1}'), (2, 2, '{2}'), (3, $1, $2) RETURNING * with 3|{3}
INSERT INTO goods (g, gs) VALUES ($1, $2) RETURNING * with 4|{4}
INSERT INTO goods (k, g, gs) SELECT k + 1, g, gs FROM goods ORDER BY id RETURNING *
error: INSERT INTO goods (k, g) VALUES (1, 1), (2 + 0, -1)
error: INSERT INTO goods (k, g) VALUES (1, 1), (2 + 0, NULL)
error: INSERT INTO goods (k, g) SELECT k + 1, g - 1 FROM goods
error: INSERT INTO goods (k, g) SELECT k + 1, one FROM t WHERE k > 19
error: INSERT INTO goods (k, g, gs) SELECT k + 1, g, ARRAY[-g] FROM goods
error: INSERT INTO goods (k, g) SELECT k + 1, '-1' FROM goods
error: UPDATE goods SET k = k + 1, g = 0
error: UPDATE goods SET k = k + 1, g = NULL
SELECT k, g, gs FROM goods

-- An outer join's NULL has the domain's type already, so storing it checks nothing.
CREATE DOMAIN wanted int NOT NULL
CREATE DOMAIN given text CHECK (VALUE IS NOT NULL)
CREATE TABLE needs (k int PRIMARY KEY, d wanted, g given)
CREATE TABLE wants (LIKE needs)
CREATE TABLE shared (LIKE needs INCLUDING ALL, luck float8)
sluice: SELECT create_distributed_table('needs', 'k'), create_distributed_table('wants', 'k'), create_reference_table('shared')
INSERT INTO needs SELECT k, k, k FROM generate_series(1, 8) k
CREATE VIEW sparse AS SELECT a.k, b.d, b.g FROM needs a LEFT JOIN needs b ON a.k = b.k AND b.d < 4
CREATE TABLE joined AS TABLE sparse
CREATE MATERIALIZED VIEW frozen AS TABLE sparse
REFRESH MATERIALIZED VIEW frozen
INSERT INTO joined TABLE sparse
INSERT INTO shared TABLE sparse
INSERT INTO wants SELECT k + 1, d, g FROM sparse
INSERT INTO wants SELECT k + 20, (SELECT d FROM needs WHERE k = 0), g FROM frozen
INSERT INTO wants SELECT k + 30, d, g FROM (SELECT *, pg_sleep(0) FROM sparse LIMIT 9) slept
UPDATE wants SET k = k + 100
UPDATE shared SET d = s.d, luck = random() FROM sparse s WHERE s.k = shared.k + 1
error: INSERT INTO wants SELECT k + 1, d + 0, g FROM sparse
error: INSERT INTO wants SELECT k + 1, d, g::text FROM sparse
error: UPDATE shared SET d = s.d + 0, luck = random() FROM sparse s WHERE s.k = shared.k
TABLE joined UNION ALL TABLE frozen UNION ALL TABLE wants UNION ALL SELECT k, d, g FROM shared
DROP SCHEMA domains CASCADE
