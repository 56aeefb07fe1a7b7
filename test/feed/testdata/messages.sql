-- types
CREATE TYPE mood AS ENUM ('sad', 'so "so"'); CREATE DOMAIN code AS varchar(5); CREATE TYPE pair AS (a int, b text)
CREATE TABLE t (k int PRIMARY KEY, a bool, b int2, c int8, d numeric(9, 3), e float4, f float8, g text, h char(4), i bytea, j date, l time, m timetz, n timestamp(3), o timestamptz, p interval, q uuid, r json, s jsonb, u inet, v int[], w text[], x mood, y code, z pair, aa int4range, ab tsvector, ac point, ad bit(3), ae money, af xml, ag mood[], ah int GENERATED ALWAYS AS (k + 1) STORED)
SELECT create_distributed_table('t', 'k')
CREATE PUBLICATION p FOR TABLE t
SLOT
SET datestyle = 'German'; SET timezone = 'Asia/Tokyo'; SET intervalstyle = 'iso_8601'; SET bytea_output = 'escape'
INSERT INTO t VALUES (1, true, -2, 9e18, 1.5, 'NaN', 1.0 / 3, E'a,"b" \\ (c)\n', 'é', '\x00ff', '2020-02-29', '12:00', '12:00+03', '2020-01-01 1:02:03.4567', '2020-01-01 0:00+09', '1 year 2 s', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a":  1}', '{"b": "\\"}', '::1', '{{1,2},{3,NULL}}', '{"",NULL,"a b"}', 'so "so"', 'abc', '(1,"x,y")', '[1,5)', 'a b', '(1,2)', '101', 12.5, '<a/>', '{sad}')
INSERT INTO t (k, g) VALUES (2, ''), (3, NULL), (4, ' '), (5, '"'), (6, '\'), (7, repeat(md5('x'), 100000))
UPDATE t SET a = false WHERE k < 7
DELETE FROM t

-- identities
CREATE TABLE d (k int, id int, v text, PRIMARY KEY (k, id)); CREATE TABLE f (k int, v json); CREATE TABLE i (k int NOT NULL, u int NOT NULL, v text); CREATE TABLE n (k int, v text)
CREATE UNIQUE INDEX by_u ON i (k, u) INCLUDE (v); ALTER TABLE i REPLICA IDENTITY USING INDEX by_u; ALTER TABLE f REPLICA IDENTITY FULL; ALTER TABLE n REPLICA IDENTITY NOTHING
CREATE PUBLICATION p FOR ALL TABLES
SLOT
INSERT INTO d SELECT g, g, 'a' FROM generate_series(1, 9) g; INSERT INTO f SELECT k, '1' FROM d; INSERT INTO i TABLE d; INSERT INTO n SELECT k, v FROM d
SELECT create_distributed_table('d', 'k'); SELECT create_distributed_table('f', 'k'); SELECT create_distributed_table('i', 'k'); SELECT create_reference_table('n')
UPDATE d SET v = 'b'; UPDATE f SET v = NULL; UPDATE i SET v = 'b'; INSERT INTO n VALUES (0, 'once')
UPDATE d SET k = k + 20 WHERE k > 5; UPDATE f SET k = k + 20 WHERE k > 5
UPDATE d SET id = id + k % 2; UPDATE i SET u = -u
DELETE FROM d WHERE k < 4; DELETE FROM f WHERE k < 4; DELETE FROM i WHERE k < 4
TRUNCATE d, n
TRUNCATE f RESTART IDENTITY CASCADE

-- statements in order
CREATE TABLE t (k int PRIMARY KEY, v int UNIQUE); CREATE TABLE r (k int PRIMARY KEY); CREATE TABLE plain (k int PRIMARY KEY)
SELECT create_distributed_table('t', 'k'); SELECT create_reference_table('r')
CREATE PUBLICATION p FOR TABLES IN SCHEMA public
SLOT
BEGIN
INSERT INTO t VALUES (1, 1)
INSERT INTO t VALUES (2, 2)
INSERT INTO r VALUES (1)
INSERT INTO t VALUES (3, 3)
SAVEPOINT s; INSERT INTO t VALUES (4, 4); ROLLBACK TO s
INSERT INTO plain VALUES (1)
INSERT INTO t VALUES (5, 5)
TRUNCATE t
INSERT INTO t VALUES (6, 6)
INSERT INTO t VALUES (1, 1)
COMMIT
BEGIN; INSERT INTO t VALUES (7, 7); ROLLBACK
DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (2, 1); DELETE FROM t WHERE k = 2; INSERT INTO t VALUES (3, 1); DELETE FROM t WHERE k = 3; INSERT INTO t VALUES (4, 1); DELETE FROM t WHERE k = 4; INSERT INTO t VALUES (5, 1)

-- ways to write
CREATE TABLE t (k int PRIMARY KEY, v int NOT NULL DEFAULT 0); CREATE TABLE near (k int PRIMARY KEY REFERENCES t ON DELETE CASCADE); CREATE TABLE far (id serial PRIMARY KEY, k int); CREATE TABLE audit (k int, v int); CREATE TABLE sums (k int PRIMARY KEY, total int NOT NULL)
SELECT create_distributed_table('t', 'k'); SELECT create_distributed_table('near', 'k'); SELECT create_distributed_table('far', 'id'); SELECT create_distributed_table('audit', 'k'); SELECT create_distributed_table('sums', 'k')
SELECT sluice.set_additive('sums', 'total', true)
ALTER TABLE far ADD FOREIGN KEY (k) REFERENCES t ON DELETE SET NULL
CREATE FUNCTION put(key int) RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (key, 0); END$$
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (NEW.k, NEW.v); RETURN NEW; END$$
CREATE TRIGGER note AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note(); CREATE VIEW w AS SELECT * FROM sums
CREATE PUBLICATION p FOR ALL TABLES
SLOT
COPY t (k) FROM STDIN <<< 1 2 3 4 5 6
INSERT INTO near SELECT k FROM t
INSERT INTO far (k) VALUES (1), (2), (3), (4), (5)
INSERT INTO far (k) VALUES (6) -- extended
INSERT INTO t VALUES (1), (7) ON CONFLICT (k) DO UPDATE SET v = 7
SELECT put(1)
SELECT put(2) -- extended
WITH gone AS (DELETE FROM near WHERE k = 1 RETURNING k) SELECT * FROM gone -- extended
EXPLAIN ANALYZE INSERT INTO w SELECT k, 0 FROM t
MERGE INTO sums USING t ON sums.k = t.k WHEN MATCHED THEN UPDATE SET total = 1
BEGIN
UPDATE sums SET total = total + 1 WHERE k = 1
UPDATE sums SET total = total + 2 WHERE k = 2
UPDATE sums SET total = total + 3 WHERE k = 3
COMMIT
CREATE TABLE plain (k int)
DO $$BEGIN INSERT INTO plain VALUES (1); END$$
DELETE FROM t

-- filters and columns
CREATE TABLE t (k int, n int, secret text, v text, PRIMARY KEY (k, n)); CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE other (k int)
SELECT create_distributed_table('t', 'k'); SELECT create_distributed_table('u', 'k')
CREATE PUBLICATION p FOR TABLE t (k, n, v) WHERE (n > 5); CREATE PUBLICATION q FOR TABLE u, t (k, n, v) WHERE (n = 1) WITH (publish = 'insert')
SLOT
INSERT INTO t SELECT g, g, 's', 'v' FROM generate_series(1, 9) g; INSERT INTO u SELECT k FROM t
INSERT INTO other VALUES (1)
UPDATE t SET n = 13 - n
DELETE FROM u
DELETE FROM t

-- partitions
CREATE TABLE a (k int, n int, v text, PRIMARY KEY (k, n)) PARTITION BY RANGE (n); CREATE TABLE a1 PARTITION OF a FOR VALUES FROM (0) TO (5)
CREATE TABLE a2 (v text, n int NOT NULL, k int NOT NULL); ALTER TABLE a ATTACH PARTITION a2 FOR VALUES FROM (5) TO (10)
CREATE TABLE b (LIKE a INCLUDING ALL) PARTITION BY RANGE (n); CREATE TABLE b1 PARTITION OF b FOR VALUES FROM (0) TO (5)
SELECT create_distributed_table('a', 'k'); SELECT create_distributed_table('b', 'k')
CREATE PUBLICATION p FOR TABLE a WITH (publish_via_partition_root); CREATE PUBLICATION q FOR TABLE b
SLOT
CREATE TABLE b2 PARTITION OF b DEFAULT
INSERT INTO a SELECT g, g, 'v' FROM generate_series(1, 9) g; INSERT INTO b TABLE a
UPDATE a SET n = 9 - n; UPDATE b SET n = 9 - n
UPDATE a2 SET v = 'w'
TRUNCATE a1
TRUNCATE b1
TRUNCATE a, b

-- changes of the schema in order
CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE u (k int PRIMARY KEY)
SELECT create_distributed_table('t', 'k')
CREATE PUBLICATION p FOR TABLE t
SLOT
BEGIN; INSERT INTO t VALUES (1, 1); ALTER TABLE t ADD w text DEFAULT 'w'; INSERT INTO t VALUES (2, 2); ALTER TABLE t ALTER v TYPE bigint; INSERT INTO t VALUES (3, 3); COMMIT
ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO x; INSERT INTO t VALUES (4)
ALTER TABLE t RENAME TO renamed; INSERT INTO renamed VALUES (5)
INSERT INTO u VALUES (1)
ALTER PUBLICATION p ADD TABLE u
INSERT INTO u VALUES (2)
ALTER PUBLICATION p DROP TABLE renamed
INSERT INTO renamed VALUES (6)
ALTER PUBLICATION p SET TABLES IN SCHEMA public
INSERT INTO renamed VALUES (7)
DO $$BEGIN CREATE TABLE made (k int); INSERT INTO made VALUES (1); END$$
CREATE TABLE filled AS SELECT 1 AS k
ALTER TABLE renamed DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, x)
DELETE FROM renamed WHERE k = 7; DROP TABLE renamed

-- unique values that pass between shards in order
CREATE TABLE t (k int PRIMARY KEY, place int UNIQUE)
SELECT create_distributed_table('t', 'k')
INSERT INTO t SELECT g, g FROM generate_series(1, 20) g
CREATE PUBLICATION p FOR TABLE t
SLOT
UPDATE t SET place = place - 1; UPDATE t SET place = place - 1
UPDATE t SET k = k - 1
ALTER TABLE t ADD chosen bool, ADD owner int DEFAULT 1; CREATE UNIQUE INDEX ON t (owner) WHERE chosen
SET enable_seqscan = off; SET enable_bitmapscan = off; UPDATE t SET chosen = true WHERE k = 0
UPDATE t SET chosen = k = 1 WHERE k IN (0, 1)
UPDATE t SET chosen = k = 2 WHERE k IN (1, 2)
UPDATE t SET chosen = k = 3 WHERE k IN (2, 3)
UPDATE t SET chosen = k = 4 WHERE k IN (3, 4)

-- a writer's settings change no value and no filter
CREATE TABLE t (k int PRIMARY KEY, amount real, ratio float8[], place point, kind regtype, note text, tags text[])
SELECT create_distributed_table('t', 'k')
CREATE PUBLICATION p FOR TABLE t WHERE (note = 'a\b' AND tags = '{NULL}')
CREATE FUNCTION note(k int) RETURNS void LANGUAGE sql SET extra_float_digits = 0 SET quote_all_identifiers = on AS $$INSERT INTO t VALUES (k, 1234568, ARRAY[2 / 3::float8], point(1 / 3::float8, 0), 'text', E'a\\b', ARRAY[NULL])$$
SLOT
SELECT note(1)
