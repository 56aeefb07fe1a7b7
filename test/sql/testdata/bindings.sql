-- A stored definition means the same, whatever names its user has in sight.
CREATE TABLE t (k int, a varchar, b varchar)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT i, 'A' || i, 'a' || i FROM generate_series(1, 20) i
CREATE VIEW listed WITH (security_barrier) AS SELECT count(*) FROM t WHERE k IN (SELECT length(amname) FROM pg_am WHERE amname = 'btree')
WITH pg_am AS (SELECT 'x'::name AS amname) SELECT * FROM listed
CREATE VIEW own_with AS WITH pg_am AS (SELECT length(amname) AS n FROM pg_am WHERE amname = 'btree') SELECT sum(k) FROM t, pg_am WHERE k < n
WITH pg_am AS (SELECT 'x'::name AS amname) SELECT * FROM own_with
CREATE VIEW equal AS SELECT count(*) FROM t WHERE a = b
BEGIN
CREATE TEMP TABLE text (v int)
refused: TABLE equal
ROLLBACK
CREATE VIEW collated AS SELECT count(*) FROM t WHERE a COLLATE "C" < 'a'
CREATE COLLATION "C" (PROVIDER = icu, LOCALE = 'en')
CREATE TABLE pg_am (amname name)
SET search_path = bindings, pg_catalog
TABLE collated
TABLE listed
SET search_path = bindings
CREATE VIEW joined AS SELECT max(concat(k)) FROM t
CREATE DOMAIN concat AS int CHECK (VALUE < 0)
TABLE joined

-- A default that the gateway spells out.
CREATE TABLE d (k text DEFAULT quote_literal(1), v int)
sluice: SELECT create_distributed_table('d', 'k')
CREATE FUNCTION quote_literal(int) RETURNS text LANGUAGE sql AS $$SELECT 'other'$$
INSERT INTO d (v) VALUES (1) RETURNING k
