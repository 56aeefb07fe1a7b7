-- Statements of several steps at READ COMMITTED, row locks under LIMIT, moved rows, and the clock.
CREATE TABLE t (k int, id int, v int, name text COLLATE "POSIX", PRIMARY KEY (k, id))
CREATE TABLE u (k int, w int)
CREATE TABLE r (id int PRIMARY KEY, n int)
sluice: SELECT create_distributed_table('t', 'k')
sluice: SELECT create_distributed_table('u', 'k')
sluice: SELECT create_reference_table('r')
INSERT INTO t SELECT g % 20, g, g * 7 % 101, 'n' || g FROM generate_series(1, 100) g
INSERT INTO u SELECT g, g * 3 FROM generate_series(1, 30) g
INSERT INTO r VALUES (1, 0), (2, 0)

BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE t SET v = v + 1 WHERE v < (SELECT avg(w) FROM u)
SELECT count(*), sum(v) FROM t WHERE v > (SELECT avg(v) FROM t)
DELETE FROM u WHERE w IN (SELECT v FROM t WHERE id < 30) RETURNING *
SELECT t.id, u.k FROM t JOIN u ON u.w = t.v
UPDATE r SET n = (SELECT max(v) FROM t) + (SELECT count(*) FROM u)
INSERT INTO u SELECT v, id FROM t WHERE v > (SELECT max(w) FROM u)
SAVEPOINT s
error: UPDATE t SET v = 1 / (v - v) WHERE v < (SELECT avg(w) FROM u)
ROLLBACK TO s
error: UPDATE t SET v = 1 WHERE v < (SELECT sum(1 / (w - w)) FROM u)
ROLLBACK TO s
UPDATE t SET v = v + (SELECT min(w) FROM u) WHERE k = 3 RETURNING *
sluice: EXPLAIN UPDATE t SET v = v WHERE v < (SELECT avg(w) FROM u)
sluice: EXPLAIN ANALYZE UPDATE t SET v = v WHERE v < (SELECT avg(w) FROM u)
SET LOCAL datestyle = 'German'
SELECT count(*) FROM t WHERE v > (SELECT avg(v) FROM t) AND id > (SELECT min(w) FROM u)
UPDATE t SET k = 7, v = 0 WHERE id IN (7, 8, 9, 27) RETURNING k, id, v
UPDATE t SET v = 5 WHERE id IN (SELECT id FROM t WHERE v > 50 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING id
SELECT * FROM t WHERE v > 20 ORDER BY v DESC, id LIMIT 4 OFFSET 2 FOR UPDATE
COMMIT
SELECT * FROM t
SELECT * FROM u
SELECT * FROM r

UPDATE t SET k = $1, v = $2 WHERE id = $3 with 10|1|10
UPDATE t SET k = $1, v = $2 WHERE id = $3 with 11|2|10
UPDATE t SET k = 3 WHERE id < 0
UPDATE t AS x SET k = '4', v = x.k WHERE id BETWEEN 40 AND 49 RETURNING *
error: UPDATE t SET k = 4, id = 44 WHERE id = 50
WITH m AS (UPDATE t SET k = 5 WHERE id BETWEEN 60 AND 66 RETURNING id) SELECT sum(id) FROM m
UPDATE t SET k = k + 1 WHERE id > 90
SELECT * FROM t
SELECT * FROM t WHERE k = 4

SELECT id FROM t ORDER BY name DESC LIMIT 5 FOR UPDATE
SELECT v + 1 AS x, id FROM t z WHERE id > $1 ORDER BY x, 2 LIMIT $2 FOR SHARE with 10|3
SELECT count(*) FROM (SELECT id FROM t LIMIT 7 FOR NO KEY UPDATE NOWAIT) s
SELECT count(*) FROM (SELECT FROM t ORDER BY random() LIMIT 7 FOR UPDATE SKIP LOCKED) s
SELECT id FROM t ORDER BY id LIMIT 0 FOR UPDATE
SELECT id FROM t ORDER BY id LIMIT NULL FOR UPDATE
SELECT id FROM t ORDER BY id LIMIT 1000 FOR UPDATE
SELECT id FROM t WHERE id < 0 LIMIT 1 FOR UPDATE
sluice: EXPLAIN SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE
sluice: EXPLAIN ANALYZE SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE
SELECT t.id, r.n FROM t JOIN r ON r.id = t.id LIMIT 21 FOR UPDATE OF t
SELECT t.id FROM t JOIN u USING (k) ORDER BY t.id LIMIT 1 FOR UPDATE

CREATE VIEW stamped AS SELECT k, now() AS a, CURRENT_TIMESTAMP AS b, LOCALTIMESTAMP(3) AS c FROM t
CREATE VIEW above AS SELECT * FROM stamped WHERE a <= now()
CREATE VIEW clock AS SELECT * FROM now()
BEGIN
SELECT count(*), bool_and(a = now() AND b = now() AND c = LOCALTIMESTAMP(3)) FROM above
SELECT a = now() FROM stamped WHERE k = 3
SELECT now = CURRENT_TIMESTAMP FROM clock
SELECT x = now() FROM now() x
COMMIT
SELECT 'now'::timestamptz = now(), timestamp(0) 'now' = LOCALTIMESTAMP(0), k FROM t WHERE id < 9

-- Grouping sets over a type that cannot be sorted and one that cannot be hashed.
CREATE TABLE odd (k int, x xid, b bit(2))
sluice: SELECT create_distributed_table('odd', 'k')
INSERT INTO odd SELECT g, (g % 2)::text::xid, (g % 3)::bit(2) FROM generate_series(1, 20) g
SELECT x, b, count(*) FROM odd GROUP BY GROUPING SETS ((x), (b))

-- Long lists.
SELECT * FROM t WHERE k IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117)
SELECT * FROM t WHERE k NOT IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117)
SELECT * FROM t WHERE k IN (4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4)
SELECT * FROM t WHERE k IN (4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,5,6,7) AND now() IS NOT NULL
SELECT count(*), max(v) FROM t WHERE k IN ('5'::bigint, '6'::bigint, '7'::bigint, '8'::bigint, '9'::bigint, '10'::bigint, '11'::bigint, '12'::bigint, '13'::bigint, '14'::bigint, '15'::bigint, '16'::bigint, '17'::bigint, '18'::bigint, '19'::bigint, '20'::bigint, '21'::bigint, '22'::bigint, '23'::bigint, '24'::bigint, '25'::bigint, '26'::bigint, '27'::bigint, '28'::bigint, '29'::bigint, '30'::bigint, '31'::bigint, '32'::bigint, '33'::bigint, '34'::bigint, '35'::bigint, '36'::bigint, '37'::bigint, '38'::bigint, '39'::bigint, '40'::bigint, '41'::bigint, '42'::bigint, '43'::bigint, '44'::bigint) AND name IN ('n0','n1','n2','n3','n4','n5','n6','n7','n8','n9','n10','n11','n12','n13','n14','n15','n16','n17','n18','n19','n20','n21','n22','n23','n24','n25','n26','n27','n28','n29','n30','n31','n32','n33','n34','n35','n36','n37','n38','n39','it''s $1')
SELECT id IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117), count(*) FROM t GROUP BY id IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117)
SELECT * FROM t WHERE k IN ($1, $2, 4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4) AND v > $3 ORDER BY id LIMIT 3 with 1|2|0
SELECT t.id, u.k FROM t JOIN u ON u.w = t.v WHERE t.k IN (-20,-19,-18,-17,-16,-15,-14,-13,-12,-11,-10,-9,-8,-7,-6,-5,-4,-3,-2,-1,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19)
UPDATE t SET v = v + 1 WHERE k IN (-20,-19,-18,-17,-16,-15,-14,-13,-12,-11,-10,-9,-8,-7,-6,-5,-4,-3,-2,-1,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19) AND id IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117) RETURNING *
error: SELECT * FROM t WHERE k IN (4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4,4, 'x')
error: SELECT * FROM t WHERE k IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117) AND nothing
error: SELECT * FROM t WHERE k IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36, 39, 42, 45, 48, 51, 54, 57, 60, 63, 66, 69, 72, 75, 78, 81, 84, 87, 90, 93, 96, 99, 102, 105, 108, 111, 114, 117) AND AND

-- Errors in the rows of an INSERT that was described from its first two.
error: INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11), (1, 'x'), (2, 'y'), (3, 'z')
error: INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11), ('x', 1)
error: INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11), (1, true)
error: INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11) RETURNING nothing
BEGIN
INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11) RETURNING *
error: INSERT INTO u VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11), (5, 'x')
ROLLBACK

-- Writes in WITH, beside other uses of their tables.
CREATE TABLE elder (k int PRIMARY KEY, v int)
CREATE TABLE younger (k int REFERENCES elder)
sluice: SELECT create_distributed_table('elder', 'k'), create_distributed_table('younger', 'k')
WITH e AS (INSERT INTO elder SELECT generate_series(1, 9), 0 RETURNING k) INSERT INTO younger SELECT k FROM e WHERE k NOT IN (SELECT k FROM elder)
undone: WITH y AS (INSERT INTO younger VALUES (20), (21) RETURNING k) INSERT INTO elder SELECT k FROM y
undone: WITH e AS (DELETE FROM elder RETURNING k) DELETE FROM younger WHERE k IN (TABLE e)
WITH e AS (UPDATE elder SET v = k RETURNING *) SELECT e.*, old.v, (SELECT sum(v) FROM elder) FROM e JOIN elder old USING (k)
WITH i AS (INSERT INTO r VALUES (1, 5), (77, 5) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM i UNION ALL SELECT id FROM r WHERE id IN (1, 77)
WITH y AS (DELETE FROM younger WHERE k > 3 RETURNING k) SELECT (SELECT count(*) FROM y), count(*) FROM younger
