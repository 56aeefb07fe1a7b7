-- A constant that varies between statements becomes a parameter only where that means the same.
CREATE TYPE pair AS (a int, b interval day)
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE t (k int, ds interval day[], p pair, n positive)
sluice: SELECT create_distributed_table('t', 'k')
INSERT INTO t (k, ds[1]) VALUES (1, '2')
INSERT INTO t (k, ds[1]) VALUES (2, '3')
INSERT INTO t (k, p.b) VALUES (3, '2')
INSERT INTO t (k, p.b) VALUES (4, '3')
UPDATE t SET ds[2] = '4' WHERE k = 1
UPDATE t SET ds[2] = '5' WHERE k = 2
UPDATE t SET p.b = '4' WHERE k = 1
UPDATE t SET p.b = '5' WHERE k = 2
UPDATE t SET n = '-1' WHERE k = 0
UPDATE t SET n = '-2' WHERE k = 0
error: UPDATE t SET n = '-3' WHERE k = 1
TABLE t
SELECT k + 1 AS a, k + 1 AS a FROM t ORDER BY a
SELECT k + 2 AS a, k + 2 AS a FROM t ORDER BY a
BEGIN
CREATE TEMPORARY TABLE days (d interval day) ON COMMIT DROP
INSERT INTO days VALUES ('2')
INSERT INTO days VALUES ('3')
TABLE days
COMMIT
DROP SCHEMA varied_literals CASCADE
