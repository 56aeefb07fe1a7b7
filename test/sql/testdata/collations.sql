-- A collation counts wherever the statement names it, or a type that has it.
CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
CREATE TABLE docs (k int PRIMARY KEY, j jsonb, z text, t text COLLATE "und-x-icu")
sluice: SELECT create_distributed_table('docs', 'k')
INSERT INTO docs SELECT i, jsonb_build_object('name', name, 'tag', name || i), name, lower(name)
 FROM generate_series(1, 21) i, LATERAL (SELECT (ARRAY['ann', 'Bob', 'éve', 'zed', 'Ann', 'bob', 'Cy'])[i % 7 + 1] AS name) n
SELECT x.tag FROM docs, jsonb_to_record(j) x (tag text COLLATE "und-x-icu") ORDER BY 1
SELECT x.tag FROM docs, jsonb_to_record(j) x (tag text COLLATE "und-x-icu") ORDER BY 1 LIMIT 4
SELECT min(x.tag), max(x.tag) FROM docs, ROWS FROM (jsonb_to_record(j) AS (tag text COLLATE "und-x-icu")) x
SELECT count(DISTINCT x.name) FROM docs, jsonb_to_record(j) x (name text COLLATE ci)
SELECT count(*) FROM docs, jsonb_to_record(j) x (name text COLLATE ci) GROUP BY x.name ORDER BY 1
CREATE VIEW tags AS SELECT k, x.tag FROM docs, jsonb_to_record(j) x (tag text COLLATE "und-x-icu")
SELECT tag FROM tags ORDER BY 1
CREATE DOMAIN word AS text COLLATE "und-x-icu"
SELECT x.tag FROM docs, jsonb_to_record(j) x (tag word) ORDER BY 1
SELECT word(j ->> 'tag') FROM docs ORDER BY 1
SELECT v FROM docs, XMLTABLE('/a' PASSING xmlelement(NAME a, z || k) COLUMNS v word PATH '.') WHERE z <> 'éve' ORDER BY 1

-- COLLATE overrides the other operand's, also when the shards group.
SELECT z COLLATE "C" > t, z COLLATE "C", t FROM docs GROUP BY z COLLATE "C", t
SELECT z COLLATE "default" > t, z COLLATE "default", t FROM docs GROUP BY z COLLATE "default", t
SELECT t, min(z COLLATE "default") < t, max(z COLLATE "C") FROM docs GROUP BY t
SELECT t, min(z COLLATE "C") FROM docs GROUP BY t HAVING count(DISTINCT z COLLATE "C") > 0 ORDER BY min(z COLLATE "C")

-- A field of a temporary table's column.
CREATE TYPE address AS (city text COLLATE "und-x-icu")
BEGIN
CREATE TEMP TABLE stays (k int, a address) ON COMMIT DROP
INSERT INTO stays SELECT i, ROW((ARRAY['a', 'B', 'c', 'D'])[i % 4 + 1] || i)::address FROM generate_series(1, 21) i
SELECT (a).city FROM stays JOIN docs USING (k) ORDER BY 1
SELECT min((a).city), max((a).city) FROM stays JOIN docs USING (k)
COMMIT
