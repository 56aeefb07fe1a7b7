-- What PostgreSQL never computes raises no error across shards.
CREATE TABLE eav (u int, attr int, val text)
CREATE TABLE attrs (attr int PRIMARY KEY, label text)
sluice: SELECT create_distributed_table('eav', 'u'), create_reference_table('attrs')
INSERT INTO eav SELECT i, i % 2 + 1, CASE WHEN i % 2 = 0 THEN i::text ELSE 'abc' END FROM generate_series(1, 20) i
INSERT INTO attrs VALUES (1, 'number'), (2, 'word'), (3, 'none')
SELECT attr, sum(val::int) FROM eav GROUP BY attr HAVING attr = 1
SELECT attr + 1, avg(val::int) FROM eav WHERE u > 2 OR u < 0 GROUP BY 1 HAVING count(*) > 1 AND (attr + 1 = $1 OR attr + 1 = 7) AND grouping(attr + 1) = 0 with 2
SELECT a.attr, sum(val::int) FROM eav JOIN attrs a USING (attr) GROUP BY a.attr HAVING label = 'number'
SELECT label, count(*) FROM eav LEFT JOIN attrs a ON a.attr = eav.attr + 2 GROUP BY label HAVING label IS NULL
SELECT attr, count(*) FROM eav GROUP BY ROLLUP (attr) HAVING attr IS NULL
SELECT count(*) FROM eav GROUP BY () HAVING false
SELECT count(*) FROM eav HAVING false
SELECT attr, sum(val::int) FROM eav GROUP BY attr HAVING attr IN (1, '3'::int) AND NOT attr IS NULL
SELECT val FROM eav GROUP BY val HAVING val <> (SELECT max(val) FROM eav) AND val::int > 9
SELECT u / 10 FROM eav GROUP BY 1 HAVING u / 10 >= (SELECT min(attr) FROM attrs) AND 100 / (u / 10) > 60 AND count(*) > 1
error: SELECT attr, sum(val::int) FROM eav GROUP BY attr HAVING min(attr) = 1
SELECT EXISTS (SELECT val::int FROM eav WHERE attr = 2), EXISTS (SELECT 1 / 0, * FROM eav WHERE attr = 3)
SELECT attr FROM attrs WHERE NOT EXISTS (SELECT (u, val)::text::int FROM eav WHERE attr = 3)
SELECT EXISTS (SELECT generate_series(1, -u) FROM eav), EXISTS (SELECT max(u) + 1 FROM eav WHERE false), EXISTS (SELECT rank() OVER () + 1 FROM eav)
CREATE FUNCTION up_to(int, int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'SELECT generate_series($1, $2)'
CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = up_to)
CREATE OPERATOR ##> (LEFTARG = int, RIGHTARG = int, FUNCTION = generate_series)
SELECT EXISTS (SELECT 1 ### u FROM eav), EXISTS (SELECT 99 ### u FROM eav), EXISTS (SELECT 99 ##> u FROM eav)
CREATE FUNCTION parted(text, text) RETURNS SETOF text LANGUAGE sql IMMUTABLE AS 'SELECT regexp_split_to_table($1, $2)'
CREATE OPERATOR / (LEFTARG = text, RIGHTARG = text, FUNCTION = parted)
SELECT u / 2 FROM eav ORDER BY u LIMIT 3 FOR UPDATE
DROP SCHEMA never_computed CASCADE
