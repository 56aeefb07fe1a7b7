-- A write in WITH cannot take a value of a global key that a later one frees.
CREATE TABLE t (k int, id int PRIMARY KEY, name text, current boolean DEFAULT true)
CREATE UNIQUE INDEX ON t (name) WHERE current
CREATE TABLE notes (k int, id int REFERENCES t)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('notes', 'k')
INSERT INTO t SELECT g, g, 'n' || g FROM generate_series(1, 9) g
error: WITH new AS (INSERT INTO t VALUES (2, 1, 'x') RETURNING id) DELETE FROM t WHERE id = ANY (ARRAY(TABLE new))
error: WITH new AS (INSERT INTO t VALUES (5, 1, 'x') RETURNING id) DELETE FROM t WHERE id = ANY (ARRAY(TABLE new))
error: WITH new AS (INSERT INTO t VALUES (2, 20, 'n1') RETURNING name) UPDATE t SET current = false WHERE name = ANY (ARRAY(TABLE new))
error: WITH old AS (UPDATE t SET name = 'x' WHERE k = 1) UPDATE t SET name = 'n1' WHERE k = 2
-- In the other order it can.
WITH old AS (DELETE FROM t WHERE id = 1 RETURNING id) INSERT INTO t SELECT 2, id, 'x' FROM old
WITH new AS (INSERT INTO t VALUES (2, 30, 'n3')) UPDATE t SET current = false WHERE name = 'n3'
WITH new AS (UPDATE t SET name = 'n4' WHERE k = 5) UPDATE t SET name = 'y' WHERE k = 4
-- Foreign keys are still checked at the end.
WITH note AS (INSERT INTO notes VALUES (1, 41) RETURNING id), first AS (INSERT INTO t SELECT 6, id - 1, 'a' FROM note RETURNING id),
 old AS (DELETE FROM t WHERE id = (SELECT id - 33 FROM first) RETURNING id) INSERT INTO t SELECT 8, id + 34, 'b' FROM old
BEGIN ISOLATION LEVEL READ COMMITTED
WITH new AS (INSERT INTO t SELECT g, g, g FROM generate_series(50, 59) g RETURNING id) UPDATE t SET name = name || '!' WHERE id < (SELECT min(id) FROM new)
COMMIT
SELECT * FROM t
SELECT name, id FROM t WHERE id IN (1, 7, 30, 40, 41, 55)
