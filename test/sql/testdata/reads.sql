CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy')
CREATE TABLE a (k int PRIMARY KEY, x int, s text, n numeric(8,2), f real, m mood, d date, tags int[], j json, c text COLLATE "en-x-icu", ch char(4))
CREATE TABLE b (k bigint, i int, y int, t varchar(10), PRIMARY KEY (k, i))
CREATE TABLE w (name text PRIMARY KEY, v int)
CREATE TABLE empty (k int, v int)
CREATE TABLE r (id int PRIMARY KEY, label text)
CREATE TABLE p (id int PRIMARY KEY, k int, note text)
sluice: SELECT create_distributed_table('a', 'k')
sluice: SELECT create_distributed_table('b', 'k')
sluice: SELECT create_distributed_table('w', 'name')
sluice: SELECT create_distributed_table('empty', 'k')
sluice: SELECT create_reference_table('r')
INSERT INTO a SELECT g, nullif(g % 7, 3), 's' || g % 5, g * 1.25, g / 4.0, (enum_range(NULL::mood))[1 + g % 3], date '2020-01-01' + g * 9 % 40,
  ARRAY[g, g % 3], json_build_object('g', g), (ARRAY['a', 'B', 'c', 'D', 'é'])[1 + g % 5], 'c' || g % 2 FROM generate_series(1, 40) g
INSERT INTO b SELECT g / 3 + 5, g % 3, nullif(g * 7 % 50, 7), 's' || g % 8 FROM generate_series(0, 130) g
INSERT INTO w VALUES ('s0', 0), ('s1', 1), ('s2', 2), ('it''s', 3), ('', 4), ('s7', NULL)
INSERT INTO r SELECT g, 'r' || g FROM generate_series(0, 9, 2) g
INSERT INTO p SELECT g, g * 5, 'p' || g FROM generate_series(1, 12) g

-- How a key is spelled.
SELECT k FROM a WHERE k = 5
SELECT k FROM a WHERE k = 6
SELECT k FROM a WHERE k = -7
SELECT k FROM a WHERE k = 5.0
SELECT k FROM a WHERE k = 5.4
SELECT k FROM a WHERE k = 5.4::int
SELECT k FROM a WHERE k = '5'
SELECT k FROM a WHERE k = ' 6 '
SELECT k FROM a WHERE k = 5::bigint
SELECT k FROM a WHERE k = 5::float8
SELECT k FROM a WHERE 7 = k
SELECT k FROM a WHERE k = 2 + 3
SELECT k FROM a WHERE k::text = '5'
SELECT k FROM a WHERE k = $1 with 9
SELECT k FROM a WHERE k = $1::numeric with 9.0
SELECT k FROM a WHERE k = $1::numeric::int with 8.6
SELECT k FROM a WHERE n = $1 OR k = $1::int with 2.5
SELECT k FROM a WHERE k = 99999999999
SELECT v FROM w WHERE name = 'it''s'
SELECT v FROM w WHERE name = ''
SELECT v FROM w WHERE name = 's1 '::char(3)
SELECT v FROM w WHERE name = 's123'::varchar(2)
error: SELECT k FROM a WHERE k = 'five'
error: SELECT k FROM a WHERE k = 'six'
error: SELECT k FROM a WHERE k = 12345 AND nope = 1
error: SELECT k FROM a WHERE k = 123456 AND nope = 1
error: SELECT count(*), nope FROM a
error: SELECT FROM WHERE

-- NOT, OR, IN, and conditions that leave no shard.
SELECT k FROM a WHERE NOT k = 5
SELECT k FROM a WHERE NOT (k <> 5 AND k <> 6)
SELECT k FROM a WHERE k = 1 OR (k = 2 OR (k = 3 AND x = 0)) OR k = 4
SELECT k FROM a WHERE k = 1 OR x = 2
SELECT k FROM a WHERE k IN (1, 2, 3, NULL)
SELECT k FROM a WHERE k NOT IN (1, 2, 3)
SELECT k FROM a WHERE k IN (1, x + 7)
SELECT k FROM a WHERE k = ANY ($1) with {1,2,17}
SELECT k FROM a WHERE k = ANY ('{4,5}'::int[]) ORDER BY 1 DESC
SELECT k FROM a WHERE k = ANY (ARRAY[8, 9])
SELECT k FROM a WHERE k <> ALL (ARRAY[8, 9])
SELECT * FROM b WHERE (k, i) IN ((6, 1), (7, 2))
SELECT * FROM b WHERE (k, i) = (6, 1)
SELECT k FROM a WHERE (k = 5) IS NOT TRUE
SELECT count(*), sum(x), max(s) FROM a WHERE k = 1 AND k = 2
SELECT count(*), sum(x) FROM a WHERE k = NULL
SELECT count(*), sum(x) FROM a WHERE k = ANY ('{}')
SELECT count(*), sum(x), avg(n) FROM a WHERE false
SELECT count(*), sum(v), avg(v), min(v), count(DISTINCT v) FROM empty
SELECT 1, count(*) FROM empty GROUP BY 1
SELECT count(DISTINCT 4), array_agg(DISTINCT 4) FROM empty
SELECT 1 FROM empty HAVING true
SELECT count(*) FROM empty GROUP BY ()

-- ORDER BY, LIMIT and DISTINCT.
SELECT k, x FROM a ORDER BY x, k
SELECT k, x FROM a ORDER BY x DESC, k LIMIT 9 OFFSET 3
SELECT k FROM a ORDER BY x NULLS FIRST, -k LIMIT $1 OFFSET $2 with 5|2
SELECT k, d, n FROM a ORDER BY d DESC, 3
SELECT k, s FROM a ORDER BY s, k
SELECT k, c FROM a ORDER BY c, k
SELECT k FROM a ORDER BY c DESC, k LIMIT 12
SELECT k, c FROM a ORDER BY c COLLATE "C", k
SELECT k FROM a ORDER BY upper(s) COLLATE "en-x-icu", m, k
SELECT * FROM a ORDER BY m, ch, k LIMIT 7
SELECT x AS k, k AS x FROM a ORDER BY k, x
SELECT k FROM a ORDER BY k USING >
SELECT k FROM a ORDER BY k LIMIT ALL OFFSET 37
SELECT k FROM a ORDER BY k LIMIT NULL OFFSET NULL
SELECT k FROM a ORDER BY k LIMIT 9223372036854775807 OFFSET 38
SELECT k FROM a ORDER BY k LIMIT 1 + 1
SELECT k FROM a ORDER BY k LIMIT (SELECT count(*) FROM w)
SELECT k FROM a ORDER BY k LIMIT 0
SELECT x FROM a ORDER BY x FETCH FIRST 2 ROWS WITH TIES
SELECT 1 FROM a LIMIT 11
error: SELECT k FROM a ORDER BY k LIMIT -1
SELECT DISTINCT x FROM a
SELECT DISTINCT x, s FROM a ORDER BY 2, x LIMIT 6 OFFSET 1
SELECT DISTINCT k FROM b ORDER BY k LIMIT 4
SELECT DISTINCT ON (x) x, k FROM a ORDER BY x, k DESC
SELECT DISTINCT ON (x + 1) k FROM a ORDER BY x + 1, n LIMIT 3
SELECT DISTINCT ON (k) k, i FROM b ORDER BY k, y, i
SELECT (k, x) FROM a ORDER BY m, k LIMIT 3
SELECT a FROM a ORDER BY m, k LIMIT 3
SELECT k, unnest(tags) FROM a ORDER BY 1, 2 LIMIT 5
SELECT FROM a ORDER BY m LIMIT 3
ordered: SELECT * FROM (SELECT k FROM a ORDER BY k DESC) s

-- Aggregates.
SELECT count(*), count(x), sum(k), sum(n), sum(f), avg(k), avg(n), avg(f), min(s), max(d), max(m), min(tags), min(c), max(ch) FROM a
SELECT avg(k * interval '1 hour'), sum(k::money), bool_and(k > 0), bool_or(k > 39), bit_or(k), bit_xor(k), avg(k::float8) FROM a
SELECT sum(k), avg(k) FROM b
SELECT x, count(*), sum(n) FILTER (WHERE k > 9), avg(k) FILTER (WHERE k < 3) FROM a GROUP BY x
SELECT x + 1 AS y, count(*) FROM a GROUP BY y HAVING sum(k) > 100 ORDER BY count(*) DESC, y LIMIT 3
SELECT (x + 1) * 2, 'lit', NULL, count(*) + max(k) FROM a GROUP BY a.x + 1
SELECT c, count(*) FROM a GROUP BY c ORDER BY c
SELECT m, ch, count(*) FROM a GROUP BY 1, 2 ORDER BY 1, 2
SELECT k, sum(y) FROM b GROUP BY k HAVING count(y) > 2 ORDER BY 2 DESC, 1 LIMIT 5
SELECT count(DISTINCT x), count(DISTINCT s), sum(DISTINCT x), count(*), avg(k) FROM a
SELECT i, count(DISTINCT k), count(*) FROM b GROUP BY i
SELECT string_agg(DISTINCT s, ',' ORDER BY s), string_agg(s, '' ORDER BY k), array_agg(tags ORDER BY k DESC) FROM a
SELECT x, percentile_cont(0.5) WITHIN GROUP (ORDER BY k), stddev(n), json_agg(j ORDER BY k) FROM a GROUP BY x
SELECT json_agg(a ORDER BY k) FROM a WHERE k < 4
SELECT json_agg(s ORDER BY k) FROM (SELECT k, x FROM a WHERE k < 4) s
SELECT array_agg(k) FROM (SELECT k FROM a ORDER BY k DESC) s
SELECT x, s, count(*), grouping(x, s) FROM a GROUP BY ROLLUP (x, s)
SELECT k, i, sum(y) FROM b GROUP BY GROUPING SETS ((k), (i), ())
SELECT i, count(DISTINCT k) FROM b GROUP BY ROLLUP (i)
SELECT k, i, sum(y) FROM b GROUP BY k, CUBE (i)
SELECT DISTINCT count(*) FROM a GROUP BY x
SELECT max(total), avg(total), count(*) FROM (SELECT k, sum(y) AS total FROM b WHERE k IN (6, 7) GROUP BY k) s
SELECT max(total), count(*) FROM (SELECT sum(y) AS total FROM b WHERE k < 7) s
SELECT min(n), count(*) FROM (SELECT i, count(*) AS n FROM b GROUP BY i) s
SELECT x, (SELECT max(a.k) + count(*) FROM r) FROM a GROUP BY x
SELECT x, (SELECT count(*) FROM b WHERE b.y = a.x) FROM a GROUP BY x
SELECT r.id, r.label, count(*) FROM a JOIN r ON r.id = a.x GROUP BY r.id
SELECT r.*, array_agg(k ORDER BY k) FROM a JOIN r ON r.id = a.x GROUP BY r.id
SELECT a.k, a.s, count(*) FROM a JOIN b ON b.y = a.k GROUP BY a.k
SELECT r.id, r.label, p.id, p.note, count(a.k) FROM r CROSS JOIN p LEFT JOIN a ON a.x = r.id GROUP BY r.id, p.id
error: SELECT x, count(*) FROM a

-- Windows.
SELECT k, i, sum(y) OVER (PARTITION BY k ORDER BY i) FROM b
SELECT k, row_number() OVER (ORDER BY k DESC), sum(k) OVER (PARTITION BY x) FROM a ORDER BY k LIMIT 9
SELECT k, rank() OVER w, lag(k) OVER (w ROWS 1 PRECEDING) FROM a WINDOW w AS (PARTITION BY s ORDER BY k)
SELECT x, rank() OVER (ORDER BY sum(k), x) FROM a GROUP BY x
SELECT * FROM (SELECT k, row_number() OVER (ORDER BY k) FROM a) s WHERE k = 9
SELECT * FROM (SELECT k, x, count(*) OVER (PARTITION BY x) FROM a) s WHERE k = x

-- Joins.
SELECT a.k, b.i FROM a JOIN b ON a.k = b.k
SELECT * FROM a JOIN b USING (k) WHERE k = 7
SELECT k, count(*) FROM a NATURAL JOIN b GROUP BY k
SELECT a.k, b.i FROM a LEFT JOIN b ON a.k = b.k AND b.y > 30
SELECT a.k, b.k FROM a RIGHT JOIN b ON a.k = b.k
SELECT a.k, b.k, b.i FROM a FULL JOIN b ON a.k = b.k
SELECT k, count(*) FROM a FULL JOIN b USING (k) GROUP BY k
SELECT b.k, count(*) FROM a LEFT JOIN b ON a.k = b.k GROUP BY b.k
SELECT a.k, b.i FROM a LEFT JOIN b ON a.k = b.k AND a.k = 7
SELECT a.k, b.i FROM a LEFT JOIN b ON b.k = 7 WHERE a.k < 3
SELECT a.k FROM a LEFT JOIN b ON a.k = b.k WHERE b.k IS NULL
SELECT a.k FROM a LEFT JOIN b ON a.x = b.y WHERE b.i IS NULL
SELECT r.id, a.k FROM r LEFT JOIN a ON a.x = r.id
SELECT r.id, a.k FROM r LEFT JOIN a ON a.k = r.id AND a.k = 4
SELECT r.id, a.k FROM a FULL JOIN r ON a.k = r.id
SELECT r.id, a.k FROM a LEFT JOIN r ON a.x = r.id
SELECT a.k, b.k FROM a JOIN b ON a.x = b.y AND b.i = 1
SELECT a.k, b.k FROM a, b WHERE a.k = 1 AND b.k = 9
SELECT count(*) FROM a, b
SELECT count(*) FROM a a1 JOIN a a2 ON a1.k = a2.k + 1
SELECT w.name, count(*) FROM w JOIN a ON a.s = w.name JOIN b ON b.t = w.name AND b.k = a.k GROUP BY 1
SELECT a.k, p.note FROM a JOIN p USING (k)
SELECT a.k, p.note FROM a JOIN p USING (k) WHERE a.k = 10
SELECT p.id, a.s FROM p LEFT JOIN a ON a.k = p.k
SELECT b.i, a.k, w.v FROM b LEFT JOIN a ON a.k = b.y LEFT JOIN w ON w.name = a.s WHERE b.k = 9
SELECT p.id, b.k, (SELECT count(*) FROM a WHERE a.x = p.k) FROM p LEFT JOIN b ON b.y = p.k WHERE p.id = 1
SELECT b.i, p.note FROM b LEFT JOIN p ON p.k = b.y AND b.i > 0 WHERE b.k IN (6, 10, 15)
SELECT b.i, o.k, w.v FROM a JOIN b USING (k) LEFT JOIN a o ON o.k = b.y LEFT JOIN w ON w.name = o.s WHERE a.k = 9
SELECT j.u, j.z FROM (a JOIN w ON a.s = w.name) AS j (u, z) WHERE j.u < 9
SELECT j.u, j.z FROM (w CROSS JOIN r) AS j (t, u, z) JOIN a ON a.x = j.u
SELECT u, z FROM a AS t (z, u) JOIN b ON b.y = t.z WHERE z = 14
SELECT reads.a.k FROM reads.a JOIN b ON reads.b.y = reads.a.x
SELECT a.k, l.i FROM a, LATERAL (SELECT i FROM b WHERE b.k = a.k ORDER BY y, i LIMIT 1) l
SELECT r.id, l.k FROM r LEFT JOIN LATERAL (SELECT k FROM a WHERE a.x = r.id ORDER BY k LIMIT 2) l ON true
SELECT g, count(k) FROM generate_series(0, 8) g LEFT JOIN a ON x = g GROUP BY g
SELECT e, count(*) FROM a, unnest(tags) e GROUP BY e
SELECT v.id, a.s FROM (VALUES (1), (2), (99)) v (id) JOIN a ON a.k = v.id
SELECT count(DISTINCT z) FROM a, (SELECT random() AS z) s
SELECT count(*) FROM a JOIN pg_catalog.pg_am ON amname = 'btree'
SELECT count(*) FROM a TABLESAMPLE BERNOULLI (100)

-- Subqueries, WITH and set operations.
SELECT k FROM a WHERE k IN (SELECT k FROM b WHERE y > 40)
SELECT k FROM a WHERE k IN (SELECT k FROM b ORDER BY k, i LIMIT 4)
SELECT k FROM a WHERE k IN (SELECT y FROM b)
SELECT k FROM a WHERE k NOT IN (SELECT k FROM b)
SELECT k FROM a WHERE k NOT IN (SELECT y FROM b)
SELECT k, k IN (SELECT k FROM b) FROM a
SELECT k FROM a WHERE k = 2 OR k IN (SELECT k FROM b WHERE k = 9)
SELECT k FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND y > 45)
SELECT k FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE b.y = a.k)
SELECT k FROM a WHERE EXISTS (SELECT * FROM b WHERE a.k = 3)
SELECT EXISTS (SELECT FROM b WHERE y = 14), EXISTS (SELECT * FROM empty), ARRAY(SELECT k FROM a ORDER BY n DESC LIMIT 3)
SELECT k, (SELECT sum(y) FROM b WHERE b.k = a.k), (SELECT max(y) FROM b) FROM a
SELECT k FROM a WHERE n > (SELECT avg(n) FROM a) AND x > ALL (SELECT v FROM w WHERE v < 3)
SELECT k FROM a WHERE k = (SELECT max(k) - 9 FROM b)
SELECT * FROM (SELECT k FROM a ORDER BY k LIMIT 5) s WHERE k = 9
SELECT * FROM (SELECT DISTINCT ON (x) x, k FROM a ORDER BY x, k) s WHERE k = 9
error: SELECT (SELECT k FROM a)
WITH c AS (SELECT k, sum(y) AS t FROM b GROUP BY k) SELECT a.k, t FROM a JOIN c USING (k)
WITH c AS (SELECT k, y FROM b) SELECT count(*) FROM c c1, c c2 WHERE c1.k = 6 AND c1.y > c2.y
WITH c (u) AS (SELECT x FROM a), d AS (SELECT u, count(*) FROM c GROUP BY u) SELECT * FROM d WHERE count = (SELECT max(count) FROM d)
WITH b AS (SELECT * FROM a WHERE k < 4), a AS (SELECT 1 AS k) SELECT b.k, a.k FROM a, b
WITH c AS (SELECT random() AS z) SELECT count(DISTINCT z) FROM a, c
WITH RECURSIVE t AS (SELECT k, x FROM a WHERE k = 40 UNION SELECT a.k, a.x FROM a JOIN t ON a.k = t.x) SELECT * FROM t
WITH RECURSIVE t (z) AS (SELECT 1 UNION ALL SELECT z + 1 FROM t WHERE z < 5) SELECT z, count(*) FROM t JOIN a ON a.x = z GROUP BY z
SELECT k FROM a UNION ALL SELECT k FROM b
SELECT k FROM a UNION ALL SELECT k FROM b ORDER BY 1 DESC LIMIT 30
SELECT s FROM a UNION ALL SELECT t FROM b ORDER BY s LIMIT 30 OFFSET 9
SELECT k FROM a UNION ALL SELECT id FROM r UNION ALL SELECT 7
SELECT x FROM a UNION SELECT y FROM b
SELECT k FROM a INTERSECT SELECT y FROM b
SELECT i FROM b EXCEPT ALL SELECT x FROM a ORDER BY 1
SELECT k, NULL FROM a UNION SELECT y, i FROM b
SELECT k, '2020-01-01' FROM a UNION SELECT k, d FROM a
(SELECT k FROM a ORDER BY k LIMIT 2) UNION ALL (SELECT k FROM a ORDER BY k DESC LIMIT 2)
SELECT k, count(*) FROM (SELECT k FROM a UNION ALL SELECT x FROM a) u GROUP BY k
SELECT * FROM (SELECT k, 1 FROM a UNION ALL SELECT k, 2 FROM a) u WHERE k = 8
SELECT DISTINCT x FROM a UNION ALL SELECT 2 FROM b
SELECT count(*) FROM a WHERE (x > 2 OR k > 30) IS NULL OR (x = 1) IN (k = 1) OR (SELECT tags)[2] = 1
WITH RECURSIVE t AS (SELECT k, ARRAY[(k, x)] AS path FROM a WHERE k > 38 UNION ALL SELECT k - 20, path FROM t WHERE k > 20) SELECT * FROM t
VALUES ((SELECT count(*) FROM a)), (2)
TABLE w

-- Views.
CREATE VIEW totals AS SELECT k, sum(y) AS total FROM b GROUP BY k
CREATE VIEW by_x AS SELECT x, count(*) AS n, max(s) AS s FROM a GROUP BY x
CREATE VIEW nested AS SELECT * FROM totals JOIN by_x ON x = k WHERE s <> 'z'
SELECT * FROM totals WHERE k = 8
SELECT * FROM totals ORDER BY total, k LIMIT 5
SELECT * FROM by_x WHERE n > 5
SELECT reads.nested.total FROM nested

-- COPY.
COPY w TO STDOUT
COPY a (k, s) TO STDOUT (FORMAT csv, HEADER)
ordered: COPY (SELECT k, s, j FROM a ORDER BY d, k LIMIT 9) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (s))
COPY (SELECT x, count(*) FROM a GROUP BY x) TO STDOUT
COPY (SELECT k FROM a WHERE k = 3 AND d < now()) TO STDOUT
COPY r TO STDOUT

-- Functions.
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'
CREATE FUNCTION note_of(int) RETURNS text STABLE LANGUAGE sql AS 'SELECT note FROM p WHERE k = $1'
CREATE FUNCTION lines_of(key bigint) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM b WHERE k = $1'
SELECT twice(k), note_of(k) FROM a
SELECT k FROM a WHERE note_of(k) IS NOT NULL
SELECT lines_of(7)
sluice: SELECT create_distributed_function('lines_of(bigint)', 'key')
SELECT lines_of(7)
SELECT lines_of(key => $1) with 8
SELECT k, lines_of(k) FROM a
refused: SELECT lines_of(x) FROM a
SELECT count(DISTINCT now()), bool_and(current_date = now()::date), bool_and(localtimestamp(0) IS NOT NULL) FROM a
SELECT now = transaction_timestamp() FROM (SELECT now()) s
SELECT pg_advisory_xact_lock(5), pg_try_advisory_xact_lock(hashtext('x'))
SELECT relname FROM pg_class WHERE oid = 'a'::regclass
sluice: SELECT value FROM sluice.stats s WHERE name = 'refused' ORDER BY 1
sluice: SELECT k, sluice.transaction_id(), pg_backend_pid() FROM a
sluice: EXPLAIN SELECT x, count(*) FROM a GROUP BY x
sluice: EXPLAIN (ANALYZE, COSTS off) SELECT * FROM a WHERE k = 1
refused: SELECT pg_advisory_unlock_all(), 2
refused: SELECT set_config('work_mem', current_setting('work_mem'), false) FROM a
refused: SELECT ctid FROM a
refused: PREPARE TRANSACTION 'x'
refused: COPY a TO '/dev/null'

-- Locks.
SELECT k FROM a WHERE x = 2 FOR UPDATE
SELECT k FROM a ORDER BY k LIMIT 3 FOR UPDATE SKIP LOCKED
SELECT k, label FROM a JOIN r ON id = x ORDER BY m, k FOR SHARE OF a
SELECT * FROM r FOR UPDATE
SELECT k FROM a JOIN r ON id = x FOR UPDATE
SELECT a.k FROM a JOIN b ON y = x FOR UPDATE
