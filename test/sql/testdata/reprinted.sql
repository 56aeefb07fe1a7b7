-- Statements that the gateway prints anew keep their parentheses.
CREATE TABLE t (k int, a bool, b bool, ts timestamptz DEFAULT '2020-01-01', j jsonb DEFAULT '{"tz": "Asia/Tokyo"}')
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT row_number() OVER (ORDER BY a, b), a, b FROM unnest(ARRAY[true, false, NULL]) a, unnest(ARRAY[true, false, NULL]) b
CREATE MATERIALIZED VIEW known AS SELECT k, ts AT TIME ZONE (j ->> 'tz') FROM t WHERE (a AND b) IS NOT NULL
TABLE known
REFRESH MATERIALIZED VIEW known
TABLE known
CREATE TABLE local AS SELECT ts AT TIME ZONE ('Etc/GMT' || '-3') AS at, (a OR b) IN (false) AS neither FROM t
TABLE local
SELECT (NOT a) IS NULL AS unknown INTO picked FROM t
TABLE picked
CREATE TABLE i (k int, a bool, b bool, ts timestamptz, j jsonb)
sluice: SELECT create_distributed_table('i', 'k')
CREATE UNIQUE INDEX CONCURRENTLY ON i (k) WHERE (a AND b) IS NOT NULL
CREATE INDEX CONCURRENTLY ON i ((ts AT TIME ZONE (j ->> 'tz')), ((a OR b) IS NULL) DESC, (k::text) COLLATE "C") WITH (fillfactor = 70)
SELECT indexdef FROM pg_indexes WHERE schemaname = 'reprinted'
error: INSERT INTO i VALUES (1, false, true), (1, false, true)
CREATE UNLOGGED TABLE u (a bool DEFAULT (true OR false), b bool, c int GENERATED ALWAYS AS (((a AND b) IS NULL)::int) STORED, CHECK ((a OR b) IS NOT NULL))
error: INSERT INTO u VALUES (NULL, false)
INSERT INTO u VALUES (NULL, true), (false, NULL IS NULL) RETURNING *
SELECT set_config('app.x', ('2020-01-01'::timestamptz AT TIME ZONE ('Etc/GMT' || '-3'))::text, false)
CREATE TABLE days (d timestamp) PARTITION BY RANGE (d)
CREATE TABLE days_past PARTITION OF days FOR VALUES FROM (MINVALUE) TO (CURRENT_DATE::timestamptz AT TIME ZONE ('Etc/GMT' || '-3'))
CREATE FUNCTION counted(x int) RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM t WHERE (k = x AND b) IS NOT NULL)
SELECT counted(1)
CREATE FUNCTION own(x int) RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM t WHERE k = x AND (a AND b) IS NOT NULL)
SELECT own(1), own(1)

-- A WITH query may have the name of the table that is being filled.
CREATE MATERIALIZED VIEW totals AS WITH totals AS (SELECT a, sum(k) FROM t GROUP BY 1) SELECT * FROM totals
REFRESH MATERIALIZED VIEW totals
TABLE totals
CREATE MATERIALIZED VIEW steps AS WITH RECURSIVE steps (n) AS (SELECT 1 UNION SELECT n + 1 FROM steps WHERE n < 3) TABLE steps
REFRESH MATERIALIZED VIEW steps
TABLE steps
CREATE SCHEMA reprinted_first
SET search_path = reprinted_first, reprinted
CREATE TABLE t AS WITH early AS (TABLE t), t AS (SELECT * FROM t WHERE k > 7), late AS (TABLE t) SELECT k FROM t UNION ALL SELECT k FROM early UNION ALL SELECT k FROM late
TABLE t
DROP TABLE t
CREATE TABLE t AS (WITH t AS (SELECT 0 AS k) TABLE t) UNION ALL SELECT k FROM t
TABLE t
DROP TABLE t
CREATE TABLE t AS SELECT k FROM t FOR UPDATE OF t
TABLE t
DROP TABLE t
CREATE TABLE t AS WITH t AS (DELETE FROM t WHERE k > 7 RETURNING k) TABLE t
TABLE t
CREATE TABLE u AS WITH gone AS (DELETE FROM u RETURNING a) SELECT * FROM gone UNION ALL SELECT true ORDER BY 1
TABLE u
SET search_path = reprinted
SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u)

-- During a refresh, a function sees the view's old rows.
CREATE FUNCTION seen() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 0; END'
CREATE MATERIALIZED VIEW again AS SELECT seen() AS n
CREATE MATERIALIZED VIEW wide AS SELECT k, seen() AS n FROM t
CREATE OR REPLACE FUNCTION seen() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT max(n) + 1 FROM reprinted.again); END'
REFRESH MATERIALIZED VIEW again
TABLE again
CREATE OR REPLACE FUNCTION seen() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT max(n) + 1 FROM reprinted.wide); END'
refused: REFRESH MATERIALIZED VIEW wide
DROP SCHEMA reprinted, reprinted_first CASCADE
