CREATE TABLE t (k text PRIMARY KEY, v int, "system_user" text)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT 'v' || g, g * 10, 'u' || g % 3 FROM generate_series(1, 8) g
SELECT a.k FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.v = a.v + 10 AND system_user = 'u1') ORDER BY 1
SELECT v FROM t WHERE k = E'\v1'
SELECT v FROM t WHERE k = E'\v2'
SELECT v FROM t WHERE k = E'\v3'
SELECT json_object(ARRAY['a', k])::json FROM t ORDER BY k LIMIT 1

-- The grammar's errors that are no syntax errors keep their SQLSTATE, and stop the whole text.
error: CREATE ROLE r UNENCRYPTED PASSWORD 'x'
error: CREATE SCHEMA IF NOT EXISTS s CREATE TABLE u (a int)
error: SET CATALOG 'other'
error: ALTER INDEX i ALTER COLUMN 0 SET STATISTICS 1
error: CREATE TABLE u PARTITION OF t FOR VALUES WITH (MODULUS 2, MODULUS 3)
error: CREATE TABLE u PARTITION OF t FOR VALUES WITH (REMAINDER 2, REMAINDER 3)
error: CREATE TABLE u (a text REFERENCES t MATCH PARTIAL)
error: CREATE TABLE u (a text REFERENCES t ON UPDATE SET NULL (a))
error: CREATE TABLE u (a int, CHECK (a > 0) DEFERRABLE)
error: CREATE TABLE u (a int, PRIMARY KEY (a) NOT VALID)
error: CREATE EXTENSION citext FROM unpackaged
error: CREATE OR REPLACE CONSTRAINT TRIGGER g AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()
error: CREATE ASSERTION a CHECK (true)
error: CREATE AGGREGATE a (OUT int) (sfunc = f, stype = int)
error: CREATE AGGREGATE a (VARIADIC int[] ORDER BY int) (sfunc = f, stype = int)
error: CREATE RECURSIVE VIEW w (a) AS SELECT 1 WITH CHECK OPTION
error: CREATE ROLE public
error: CREATE ROLE CURRENT_USER
error: GRANT SELECT ON t TO none
error: SELECT 1::float(0)
error: SELECT 1::float(54)
error: SELECT UNIQUE (SELECT 1)
error: SELECT sum(v) OVER (ROWS UNBOUNDED FOLLOWING) FROM t
error: SELECT sum(v) OVER (ROWS 1 FOLLOWING) FROM t
error: SELECT sum(v) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED PRECEDING) FROM t
error: SELECT sum(v) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM t
error: SELECT E'\u12'
error: SELECT U&'\12'
error: SELECT E'\xff'
error: DELETE FROM t; COMMIT; SELECT 1::float(0)
SELECT count(*) FROM t
BEGIN
error: SELECT 1 / (v - v) FROM t
error: SELECT 1::float(0)
ROLLBACK

-- The type unknown leaves a parameter to be inferred.
PREPARE inferred (unknown, text, pg_catalog.UNKNOWN) AS SELECT k, $3 FROM t WHERE v = $1 AND k <> $2
EXECUTE inferred ('20', 'x', 'y')
SELECT parameter_types::text FROM pg_prepared_statements WHERE name = 'inferred'
