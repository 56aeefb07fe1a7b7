CREATE TABLE t (k int PRIMARY KEY, n int)
CREATE TABLE seen (k int)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('seen', 'k')
INSERT INTO t SELECT g, 0 FROM generate_series(1, 12) g
CREATE FUNCTION see(key int) RETURNS int LANGUAGE sql AS 'INSERT INTO seen VALUES (key) RETURNING 1'
CREATE FUNCTION same(key int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN key; END'
CREATE SEQUENCE s
-- A WITH query that changes something runs for the rows that the outer query drops, too.
WITH x AS (SELECT k, see(k) FROM t) SELECT * FROM x WHERE k = 1
DELETE FROM seen RETURNING k
WITH x AS (SELECT k, see(k) FROM t) SELECT * FROM x WHERE k IN (1, 2)
DELETE FROM seen RETURNING k
WITH x AS (SELECT k FROM t WHERE see(k) = 1) UPDATE t SET n = 1 FROM x WHERE x.k = t.k AND t.k = 3
DELETE FROM seen RETURNING k
WITH x AS (SELECT k, see(k) FROM t WHERE k = 2) SELECT * FROM x WHERE k = 1
DELETE FROM seen RETURNING k
WITH x AS (SELECT k, nextval('s') FROM t) SELECT k FROM x WHERE k = 1
WITH x AS (SELECT k, same(k), random() FROM t) SELECT k, same FROM x WHERE k = 1
CREATE VIEW seeing AS SELECT k, see(k) FROM t
WITH x AS (TABLE seeing) SELECT * FROM x WHERE k = 1
DELETE FROM seen RETURNING k
CREATE VIEW seeing_all AS WITH x AS (SELECT k, see(k) FROM t) TABLE x
SELECT * FROM seeing_all WHERE k = 1
DELETE FROM seen RETURNING k
CREATE FUNCTION see_all(key int) RETURNS SETOF int LANGUAGE sql AS 'WITH x AS (SELECT k, see(k) FROM t) SELECT see FROM x WHERE k = key'
refused: SELECT see_all(1)
CREATE FUNCTION lock_all(key int) RETURNS SETOF int LANGUAGE sql AS 'WITH x AS (SELECT k FROM t FOR UPDATE) SELECT k FROM x WHERE k = key'
BEGIN
SELECT lock_all(1)
SELECT count(*) FROM t WHERE xmax <> 0
ROLLBACK
UPDATE t SET n = 0
-- A subquery takes the outer condition.
SELECT * FROM (SELECT k, see(k) FROM t) x WHERE k = 1
DELETE FROM seen RETURNING k
BEGIN
WITH x AS (SELECT * FROM t FOR UPDATE) SELECT * FROM x WHERE k = 1
SELECT count(*) FROM t WHERE xmax <> 0
ROLLBACK
BEGIN
WITH x AS (SELECT * FROM t WHERE n = 0 FOR UPDATE) UPDATE t SET n = 2 FROM x WHERE x.k = t.k AND t.k = 4 RETURNING t.*
WITH x AS (SELECT * FROM t WHERE n = 0 FOR UPDATE SKIP LOCKED) DELETE FROM t WHERE k = 5 AND k IN (SELECT k FROM x) RETURNING t.*
WITH x AS (SELECT * FROM t WHERE n = 0 FOR SHARE) SELECT * FROM x JOIN t USING (k) WHERE k = 6
WITH x AS (SELECT * FROM t WHERE n = 0 FOR SHARE) INSERT INTO seen SELECT k FROM x WHERE k = 6
ROLLBACK
refused: WITH x AS (SELECT * FROM t WHERE n = 0 FOR SHARE) SELECT * FROM x WHERE k = 6 LIMIT 1
WITH x AS (SELECT * FROM t WHERE k = 6 FOR SHARE) SELECT * FROM x LIMIT 1
