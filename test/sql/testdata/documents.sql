-- The output of xml drops a declaration, which a value must keep on its way between shards.
CREATE DOMAIN page AS xml
CREATE TYPE letter AS (n int, "The body" page, parts xml[], v text)
CREATE TABLE source (n int, doc xml, docs xml[], pages page[], one letter, many letter[])
INSERT INTO source SELECT n, x, ARRAY[x, NULL], ARRAY[x], ROW(n, x, ARRAY[x], 'a "b"')::letter, ARRAY[[ROW(n, x, NULL, '')::letter], [NULL::letter], [ROW(NULL, NULL, NULL, NULL)::letter]]
 FROM generate_series(1, 6) n, XMLPARSE(DOCUMENT E'<?xml version="1.0" encoding="UTF-8"?>\n<a n="\\"/>') x
INSERT INTO source (n, many) VALUES (7, NULL), (8, '{}')
CREATE TABLE t (k int DEFAULT 50 + 0, LIKE source)
CREATE TABLE r (LIKE source, luck float8, PRIMARY KEY (n))
INSERT INTO t SELECT n, * FROM source
INSERT INTO r TABLE source
sluice: SELECT create_distributed_table('t', 'k'), create_reference_table('r')
CREATE VIEW shown AS SELECT k, doc::text, docs::text[], pages::text[], (one)."The body"::text AS body, (one).parts::text[], (one).v, many[1][1]."The body"::text AS first, many::text, one IS NULL AS none FROM t
TABLE shown
INSERT INTO t SELECT n + 10, * FROM source
INSERT INTO t (doc) VALUES ('<?xml version="1.0"?><b/>') RETURNING doc::text
UPDATE t SET k = k + 100 RETURNING doc::text
TABLE shown
SELECT doc::text, (one)."The body"::text, many[1][1]."The body"::text, count(*) OVER () FROM t
SELECT a.k, a.docs::text[], b.docs::text[] FROM t a JOIN t b ON a.n = b.n + 1
SELECT (u.t).doc::text, ((u.t).one).parts::text[] FROM (SELECT t FROM t ORDER BY k LIMIT 3) u
SELECT k, doc, one, many FROM t ORDER BY k::text COLLATE "en-x-icu" LIMIT 5
SELECT doc::text, count(*) OVER () FROM (SELECT * FROM t UNION ALL SELECT * FROM t LIMIT 100) u
SELECT xmlagg(doc ORDER BY k)::text FROM t
SELECT k, doc::text FROM (SELECT * FROM t ORDER BY k LIMIT 3 FOR UPDATE) l
WITH gone AS (DELETE FROM t WHERE k < 105 RETURNING *) SELECT k, doc::text, (one).parts::text[] FROM gone
UPDATE r SET luck = random(), docs = ARRAY[doc, doc]
WITH changed AS (UPDATE r SET luck = 0 RETURNING *) SELECT n, docs::text[] FROM changed
SELECT k, r.doc::text, r.docs::text[], (r.one)."The body"::text FROM t JOIN r USING (n)

-- A row or an array with a fragment can be read again, whatever xmloption says.
SET xmloption = document
CREATE TABLE deed (id serial, made letter, parts xml[], pages page[])
sluice: SELECT create_distributed_table('deed', 'id')
INSERT INTO deed (made, parts, pages) VALUES (ROW(1, XMLPARSE(CONTENT 'a<b/>'), NULL, 'v'), ARRAY[XMLPARSE(CONTENT 'c')], ARRAY[XMLPARSE(CONTENT 'd')]), (NULL, NULL, NULL), ('(,,,)', '{}', '{}')
error: INSERT INTO deed (parts) VALUES ('{c}')
UPDATE deed SET id = id + 10
SELECT *, made IS NOT DISTINCT FROM NULL, count(*) OVER () FROM deed
RESET xmloption

-- The average of reals is summed in double precision alone.
CREATE TABLE reals (k int, x real)
sluice: SELECT create_distributed_table('reals', 'k')
INSERT INTO reals SELECT k, 2 ^ 127 FROM generate_series(1, 16) k
SELECT avg(x), avg(x) + 0, avg(x) FILTER (WHERE k > 8) FROM reals
SELECT avg(k::real), sum(k::real) FROM reals
DROP SCHEMA documents CASCADE
