-- A statement-level trigger acts once by every route that a write can take, also when it finds no row.
CREATE TABLE log (n serial, said text)
CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v text, a int[], j jsonb, m money, b bytea, x xml, iv interval, g int GENERATED ALWAYS AS (id * 2) STORED)
sluice: SELECT create_distributed_table('t', 'id')
CREATE FUNCTION ins() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) SELECT concat_ws(' ', tg_name, tg_op, count(*), sum(id), md5(string_agg(n::text, ',' ORDER BY id))) FROM n; RETURN NULL; END $$
CREATE FUNCTION del() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) SELECT concat_ws(' ', tg_name, tg_op, count(*), sum(id)) FROM o; RETURN NULL; END $$
CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) VALUES (concat_ws(' ', tg_name, tg_op, tg_table_name)); RETURN NULL; END $$
CREATE TRIGGER i AFTER INSERT ON t REFERENCING NEW TABLE n EXECUTE FUNCTION ins()
CREATE TRIGGER u AFTER UPDATE ON t REFERENCING NEW TABLE n EXECUTE FUNCTION ins()
CREATE TRIGGER d AFTER DELETE ON t REFERENCING OLD TABLE o EXECUTE FUNCTION del()
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION say()
INSERT INTO t (id, u, v, a, j, m, b, x, iv) SELECT g, g, 'NULL', '[2:3]={1,NULL}', '{"a":1.10}', 1.5, '\x00ff', '<a/>b', '-1 day 2 hours' FROM generate_series(1, 9) g
INSERT INTO t (id, u) SELECT g, g FROM generate_series(10, 2000) g
INSERT INTO t (id, u) VALUES (30001, 1), (30002, 2), (30003, 30003), (30004, 30004) ON CONFLICT (u) DO UPDATE SET v = 'met'
INSERT INTO t (id, u) VALUES (30011, 1), (30012, 2) ON CONFLICT (u) DO NOTHING
INSERT INTO t (id, u) VALUES (30011, 1) ON CONFLICT (u) DO NOTHING
INSERT INTO t (id, u) VALUES (1, 1), (2, 2), (30005, 30005) ON CONFLICT (id) DO UPDATE SET v = 'met2'
INSERT INTO t (id, u) VALUES (1, 1), (2, 2) ON CONFLICT (id) DO UPDATE SET id = t.id + 50000
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
UPDATE t SET v = 'a' WHERE u = 5
UPDATE t SET v = 'a' WHERE u = -5
UPDATE t SET v = 'a' WHERE id = NULL
UPDATE t SET v = 'a' WHERE id = ANY ('{}'::int[])
UPDATE t SET v = 'a' WHERE id = ANY ($1::int[]) with {}
UPDATE t SET v = 'a' WHERE id = 1 AND id = 2
UPDATE t SET v = 'a' WHERE false
DELETE FROM t WHERE u IN (6, 7, 8)
DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id < 0 LIMIT 5 FOR UPDATE SKIP LOCKED)
DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id DESC LIMIT 5 FOR UPDATE SKIP LOCKED)
DELETE FROM t USING (SELECT u FROM t WHERE id > 1900) s WHERE t.id = s.u - 1
UPDATE t SET v = s.v FROM (VALUES (11, 'a'), (12, 'b'), (13, 'c')) s (id, v) WHERE t.id = s.id
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
MERGE INTO t USING generate_series(20, 25) s ON t.u = s WHEN MATCHED AND s < 22 THEN DELETE WHEN MATCHED THEN UPDATE SET v = 'm' WHEN NOT MATCHED THEN INSERT (id, u) VALUES (s, s)
MERGE INTO t USING generate_series(20, 25) s ON t.id = s WHEN MATCHED AND s < 24 THEN DELETE WHEN MATCHED THEN UPDATE SET v = 'm' WHEN NOT MATCHED THEN INSERT (id, u) VALUES (s, s)
MERGE INTO t USING (SELECT 1 s WHERE false) s ON t.id = s WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, u) VALUES (s, s)
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
UPDATE t SET id = id + 100000 WHERE id BETWEEN 30 AND 40
UPDATE t SET id = id + 100000 WHERE id = 41
INSERT INTO t (id, u) SELECT id + 200000, u + 200000 FROM t WHERE id < 60
INSERT INTO t (id, u) SELECT id + 300000, u + 300000 FROM t ORDER BY id LIMIT 7
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
DROP TRIGGER b ON t
WITH a AS (INSERT INTO t (id, u) VALUES (400001, 400001), (400002, 400002)) INSERT INTO t (id, u) VALUES (400003, 400003), (400004, 400004)
WITH a AS (UPDATE t SET v = 'w' WHERE id = 50), b AS (UPDATE t SET v = 'w' WHERE id = 51), c AS (UPDATE t SET v = 'w' WHERE id = 52) SELECT 1
refused: WITH a AS (DELETE FROM t WHERE id = 53 RETURNING *) UPDATE t SET v = 'w' WHERE id IN (SELECT id + 1 FROM a)
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY said
CREATE VIEW narrow AS SELECT u, v FROM t
UPDATE narrow SET v = 'n' WHERE u BETWEEN 60 AND 70
DELETE FROM narrow WHERE u = 71
CREATE FUNCTION run_for_key() RETURNS void LANGUAGE sql AS 'DELETE FROM t WHERE id = 72'
SELECT run_for_key()
CREATE PROCEDURE p(k int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 0..2 LOOP DELETE FROM t WHERE id = k + i; END LOOP; DELETE FROM t WHERE id BETWEEN k AND k + 9; END $$
CALL p(80)
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

-- Partitions.
CREATE TABLE pt (k int, d int, v text) PARTITION BY RANGE (d)
CREATE TABLE pt1 PARTITION OF pt FOR VALUES FROM (0) TO (10)
CREATE TABLE pt2 (v text, d int, k int)
ALTER TABLE pt ATTACH PARTITION pt2 FOR VALUES FROM (10) TO (20)
sluice: SELECT create_distributed_table('pt', 'k')
CREATE FUNCTION ps() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) SELECT concat_ws(' ', tg_name, tg_op, string_agg(n::text, ',' ORDER BY k)) FROM n; RETURN NULL; END $$
CREATE TRIGGER pi AFTER INSERT ON pt REFERENCING NEW TABLE n EXECUTE FUNCTION ps()
CREATE TRIGGER pu AFTER UPDATE ON pt REFERENCING NEW TABLE n EXECUTE FUNCTION ps()
CREATE TRIGGER p2 AFTER INSERT ON pt2 REFERENCING NEW TABLE n EXECUTE FUNCTION ps()
INSERT INTO pt SELECT g, g, g FROM generate_series(5, 15) g
INSERT INTO pt2 VALUES ('a', 11, 1), ('b', 12, 2), ('c', 13, 3)
UPDATE pt SET d = d + 3 WHERE d < 12
refused: UPDATE pt SET d = d + 1, k = k + 1 WHERE d < 12
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

-- Cascades within shards.
CREATE TABLE pa (id int PRIMARY KEY)
CREATE TABLE ch (id int, pa int REFERENCES pa ON DELETE CASCADE ON UPDATE CASCADE)
sluice: SELECT create_distributed_table('pa', 'id'), create_distributed_table('ch', 'pa')
INSERT INTO pa SELECT generate_series(1, 12)
INSERT INTO ch SELECT g, g FROM generate_series(1, 6) g
CREATE TRIGGER cd AFTER DELETE ON ch REFERENCING OLD TABLE o EXECUTE FUNCTION del()
CREATE TRIGGER cb BEFORE DELETE ON ch EXECUTE FUNCTION say()
CREATE TRIGGER cu AFTER UPDATE ON ch REFERENCING NEW TABLE n EXECUTE FUNCTION ins()
DELETE FROM pa WHERE id < 3
DELETE FROM pa WHERE id = 3 OR id < 0
DELETE FROM pa WHERE id > 10
DELETE FROM pa WHERE id > 100
UPDATE pa SET id = id + 20 WHERE id < 7
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

-- One that writes its own table.
CREATE TABLE r (id int PRIMARY KEY)
sluice: SELECT create_distributed_table('r', 'id')
CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT max(id) FROM n) < 40 THEN INSERT INTO r SELECT id + 10 FROM n; END IF; INSERT INTO log (said) SELECT sum(id) FROM n; RETURN NULL; END $$
CREATE TRIGGER again AFTER INSERT ON r REFERENCING NEW TABLE n EXECUTE FUNCTION again()
INSERT INTO r VALUES (1), (2), (3), (4)
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n

-- The statement does not see what its BEFORE trigger has stored.
CREATE TABLE s (id int PRIMARY KEY, v int)
sluice: SELECT create_distributed_table('s', 'id')
INSERT INTO s SELECT g, 0 FROM generate_series(1, 8) g
CREATE FUNCTION seed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO s SELECT m + g, 0 FROM (SELECT max(id) m FROM s) q, generate_series(1, 6) g; RETURN NULL; END $$
CREATE TRIGGER seed BEFORE UPDATE OR DELETE ON s EXECUTE FUNCTION seed()
UPDATE s SET v = v + 1
TABLE s
BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE s SET v = v + 1
DELETE FROM s WHERE v = 0
COMMIT
TABLE s
