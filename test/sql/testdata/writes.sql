CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT 7, s varchar(5), made timestamptz DEFAULT now())
CREATE TABLE u (k bigint, i int, w int, PRIMARY KEY (k, i))
CREATE TABLE ser (id serial PRIMARY KEY, v int, double int GENERATED ALWAYS AS (v * 2) STORED)
CREATE TABLE ident (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v text)
CREATE TABLE rounded (k numeric(5,1), v int)
CREATE TABLE ref (id serial PRIMARY KEY, name text UNIQUE, token float8 DEFAULT random(), at timestamptz DEFAULT clock_timestamp())
CREATE TABLE plain (id serial PRIMARY KEY, v int, made timestamptz DEFAULT now())
sluice: SELECT create_distributed_table('t', 'k')
sluice: SELECT create_distributed_table('u', 'k')
sluice: SELECT create_distributed_table('ser', 'id')
sluice: SELECT create_distributed_table('ident', 'id')
sluice: SELECT create_distributed_table('rounded', 'k')
sluice: SELECT create_reference_table('ref')

-- INSERT.
INSERT INTO t VALUES (1, 10)
INSERT INTO t VALUES (2, 20, 'two') RETURNING k, made = now()
ordered: INSERT INTO t (v, k) VALUES (3, 9), (4, 3), (DEFAULT, 8), (6, '4'), (7, 7.4), (8, $1) RETURNING k, v with 5
ordered: INSERT INTO t (k, s) VALUES (5 + 5, 'a'), (abs(-11), 'b'), (12, NULL), ((SELECT max(k) + 4 FROM t), 'd') RETURNING k, v, s
ordered: INSERT INTO u VALUES (9, 1, 1), (1, 1, 2), (2, 1, 3), (1, 2, 4), (30, 1, 5) RETURNING w
error: INSERT INTO t (k, s) VALUES (20, 'ok'), (20 + 1, 'too long')
error: INSERT INTO t (k) VALUES (20), (21), (22), (1)
error: INSERT INTO t (k) VALUES (20), (21, 1)
error: INSERT INTO t (v) VALUES (1), (2, 3)
error: INSERT INTO t (nope) VALUES (1)
error: INSERT INTO t VALUES (30, 1, 'a', now(), 5)
INSERT INTO t (k, v) VALUES (1, 1), (2, 2), (14, 3) ON CONFLICT (k) DO UPDATE SET k = excluded.k, v = t.v + excluded.v RETURNING k, v
INSERT INTO t (k) VALUES (1), (15), (2), (16) ON CONFLICT DO NOTHING RETURNING k
INSERT INTO t (k) VALUES (1), (2) ON CONFLICT (k) DO UPDATE SET v = (SELECT count(*) FROM u)
INSERT INTO t (k) VALUES (1), (2), (3), (4) ON CONFLICT (k) DO UPDATE SET k = t.k + 100
ordered: INSERT INTO t (s, k) VALUES ('a', 501), ('''', -502), (NULL, '503'), ('),(', $1), ($2, 505.5), ('f'::text, '507'::bigint), ('g', 508::int), ('h', 509) RETURNING k, s, made = now() with 504|e
ordered: INSERT INTO u VALUES (601, 1), (602, 1), (603, 1), (604, 1), (605, 1), (606, 1), (607, 1), (608, 1) RETURNING k
error: INSERT INTO u VALUES (601, 2), (602, 2), (603, 2), (604, 2), (605, 2), (606, 2), (607, 2), (608, 'x')
SELECT k FROM t WHERE k = -502 UNION ALL SELECT k FROM t WHERE k = 506 UNION ALL SELECT k FROM u WHERE k = 608
INSERT INTO rounded VALUES (1.26, 1), (2.349, 2), (1 / 3.0, 3), (NULL, 4)
INSERT INTO rounded (v) VALUES (5)
INSERT INTO rounded VALUES (generate_series(7, 12), 6)
INSERT INTO rounded SELECT k + 0.06, v FROM rounded
SELECT v FROM rounded WHERE k = 1.3 UNION ALL SELECT v FROM rounded WHERE k = 0.4 UNION ALL SELECT v FROM rounded WHERE k IS NULL
SELECT k, v, s FROM t

-- Keys from sequences.
INSERT INTO ser (v) VALUES (1) RETURNING *
ordered: INSERT INTO ser (v) VALUES (2), (3), (4), (5), (6) RETURNING *
ordered: INSERT INTO ser VALUES (DEFAULT, 7, DEFAULT), (100, 8, DEFAULT), (DEFAULT, DEFAULT, DEFAULT) RETURNING *
INSERT INTO ser DEFAULT VALUES RETURNING *
INSERT INTO ser (v) SELECT k FROM t ORDER BY k DESC RETURNING *
INSERT INTO ser (v) SELECT '5' FROM generate_series(1, 3)
INSERT INTO ser (v) SELECT DISTINCT 1 FROM t
ordered: INSERT INTO ident (v) VALUES ('a'), ($1), ('c') RETURNING * with b
error: INSERT INTO ident VALUES (9, 'x')
SELECT * FROM ser WHERE id = 4
SELECT nextval('ser_id_seq')
BEGIN
INSERT INTO ser (v) VALUES (0)
SELECT currval('ser_id_seq'), lastval(), currval(pg_get_serial_sequence('ser', 'id'))
COMMIT
SELECT setval('ser_id_seq', (SELECT max(id) FROM ser))
INSERT INTO ser (v) VALUES (9) RETURNING id

-- INSERT ... SELECT.
INSERT INTO u SELECT k, 5, v FROM t
INSERT INTO u SELECT k, '6', NULL FROM t WHERE k = 3
INSERT INTO u SELECT v, k + 100, $1 FROM t with 8
INSERT INTO u SELECT * FROM unnest(ARRAY[50, 51, 52], ARRAY[1, 2, 3])
INSERT INTO u (k, i, w) SELECT i, 1000, count(*) FROM u GROUP BY i
INSERT INTO u SELECT k, 7 FROM t UNION ALL SELECT 60, 7
INSERT INTO rounded SELECT t.k, u.i FROM u LEFT JOIN t USING (k)
INSERT INTO t SELECT k, sum(w) FROM u GROUP BY k ON CONFLICT (k) DO UPDATE SET v = excluded.v
INSERT INTO t (k) SELECT k FROM u WHERE false
INSERT INTO plain (v) SELECT v FROM t ORDER BY k
INSERT INTO plain (v) VALUES ((SELECT count(*) FROM u)), (DEFAULT) RETURNING id, v
SELECT * FROM u
SELECT * FROM rounded

-- UPDATE, DELETE and MERGE.
UPDATE t SET v = coalesce(v, 0) + 1 RETURNING k, v
UPDATE t SET v = u.w FROM u WHERE u.k = t.k AND u.i = 1
UPDATE t SET v = p.v FROM plain p WHERE p.id = t.k
UPDATE t SET v = (SELECT count(*) FROM t AS o WHERE o.k < t.k)
UPDATE t SET (v, s) = (SELECT max(w), 'sub' FROM u WHERE u.k = t.k) WHERE k < 5
UPDATE t SET v = v + 1 WHERE k IN (SELECT k FROM t ORDER BY k LIMIT 3 FOR UPDATE SKIP LOCKED)
UPDATE t SET made = DEFAULT WHERE k > 100 RETURNING k, made = now()
UPDATE t SET v = nextval('ser_id_seq') WHERE k = 2 RETURNING v
UPDATE plain SET v = (SELECT max(k) FROM t WHERE v = plain.v)
UPDATE t SET k = $1, v = 0 WHERE k = $2 with 3|3
UPDATE t SET k = 200 WHERE k = 3 RETURNING k, v
UPDATE t SET k = k + 1000, s = 'moved' WHERE k < 10 RETURNING k, v, s
UPDATE ser SET id = -id WHERE id < 5 RETURNING *
SELECT k, v FROM t WHERE k IN (200, 1001, 1002)
DELETE FROM u WHERE w IS NULL RETURNING *
DELETE FROM u USING t WHERE t.v = u.i AND t.k > 1000
DELETE FROM u WHERE NOT EXISTS (SELECT FROM ser WHERE id = u.k) AND i > 100
MERGE INTO t USING (SELECT k, count(*) AS n FROM u GROUP BY k) s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = n WHEN NOT MATCHED THEN INSERT (k, v) VALUES (s.k, n)
MERGE INTO t USING (VALUES (1, 5), (2, 6)) s (k, v) ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = s.v
MERGE INTO t USING (VALUES (1, 5), (41, 6), (42, 7), (43, 8)) s (k, v) ON s.k = t.k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)
MERGE INTO t USING plain p ON t.k = p.id + 40 WHEN MATCHED THEN UPDATE SET v = p.v WHEN NOT MATCHED THEN INSERT (k, v) VALUES (p.id + 40, 0)
UPDATE t SET (s, v, made) = (SELECT 'max', max(w), now() FROM u) WHERE k > 42
UPDATE t SET (s, made) = ('def', DEFAULT) WHERE k = 41
undone: MERGE INTO t USING u ON t.k = u.k WHEN NOT MATCHED THEN INSERT (k) VALUES (u.i)
WITH gone AS (DELETE FROM u WHERE i = 5 RETURNING *) INSERT INTO rounded SELECT k, w FROM gone
WITH new AS (INSERT INTO ser (v) VALUES (1), (2) RETURNING id), lines AS (INSERT INTO u SELECT id, 1, 1 FROM new) SELECT count(*) FROM new
WITH hit AS (UPDATE t SET v = 1 WHERE k IN (1, 2, 777) RETURNING k) INSERT INTO t (k) SELECT 777 WHERE 777 NOT IN (SELECT k FROM hit)
BEGIN
WITH gone AS (DELETE FROM t RETURNING k) SELECT count(*) FROM t
ROLLBACK
refused: DELETE FROM t WHERE ctid = (SELECT ctid FROM t LIMIT 1)
SELECT k, v, s FROM t
SELECT * FROM u
SELECT id, v FROM plain

-- Reference tables. A join with t reads every copy.
ordered: INSERT INTO ref (name) VALUES ('a'), ('b'), ('c') RETURNING id, name
INSERT INTO ref (name) SELECT DISTINCT s || '!' FROM t WHERE s IS NOT NULL ORDER BY 1
INSERT INTO ref VALUES (50, 'x', 0.5, 'now')
INSERT INTO ref VALUES (50, 'y', 0.5, now()) ON CONFLICT (id) DO UPDATE SET name = excluded.name, at = now()
UPDATE ref SET token = random(), at = DEFAULT WHERE id > 1 RETURNING id
UPDATE ref SET name = name || t.k FROM t WHERE t.k = ref.id
UPDATE ref SET token = (SELECT count(*) FROM u) WHERE id = 1 RETURNING token
DELETE FROM ref WHERE id = 2 AND random() < 2
refused: INSERT INTO ref VALUES (50, 'z', 0, now()) ON CONFLICT (id) DO UPDATE SET token = random()
SELECT id, name, count(DISTINCT token), count(DISTINCT at) FROM t, ref GROUP BY id

-- One transaction has one time.
BEGIN
INSERT INTO t (k) VALUES (301), (302), (303), (304)
INSERT INTO plain (v) VALUES (301)
INSERT INTO t (k) SELECT k + 10 FROM t WHERE k BETWEEN 301 AND 304
SELECT count(*) FROM (SELECT made FROM t UNION ALL SELECT made FROM plain) s WHERE made = current_timestamp
COMMIT

CREATE VIEW small AS SELECT * FROM t WHERE k < 10
BEGIN
DELETE FROM small
ROLLBACK
CREATE TABLE child (k int REFERENCES t ON DELETE CASCADE)
sluice: SELECT create_distributed_table('child', 'k')
UPDATE t SET k = k + 100000

CREATE TABLE spans (k int, length interval hour)
INSERT INTO spans VALUES (1, '1')
INSERT INTO spans VALUES (2, '2') RETURNING length
CREATE DOMAIN short AS varchar(2)
SELECT 'abc'::short
SELECT 'def'::short
refused: UPDATE ident SET id = DEFAULT
