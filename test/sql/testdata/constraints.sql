-- SET CONSTRAINTS in code that does nothing else reaches every shard.
CREATE TABLE parcel (k int, id int, PRIMARY KEY (k, id))
CREATE TABLE label (k int, parcel int, FOREIGN KEY (k, parcel) REFERENCES parcel DEFERRABLE)
sluice: SELECT create_distributed_table('parcel', 'k'), create_distributed_table('label', 'k')
CREATE PROCEDURE defer_all() LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL DEFERRED; RAISE NOTICE 'deferred'; END $$
CREATE PROCEDURE check_all() LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS label_k_parcel_fkey IMMEDIATE; END $$
CREATE FUNCTION defers(wanted bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN IF wanted THEN CALL defer_all(); END IF; RETURN 'done'; END $$
CREATE FUNCTION checks() RETURNS void LANGUAGE sql AS 'SET CONSTRAINTS ALL IMMEDIATE'
CALL defer_all()
SELECT defers(true), now() = transaction_timestamp()
SELECT g, defers(g = 2) FROM generate_series(1, 3) g
BEGIN
SELECT defers(false)
error: INSERT INTO label VALUES (1, 1)
ROLLBACK

BEGIN ISOLATION LEVEL REPEATABLE READ
CALL defer_all()
INSERT INTO label SELECT generate_series(1, 9), 1
INSERT INTO parcel SELECT generate_series(1, 9), 1
SAVEPOINT a
INSERT INTO label VALUES (1, 2)
error: CALL check_all()
ROLLBACK TO a
INSERT INTO label VALUES (2, 2)
error: CALL check_all()
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
error: CALL check_all()
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
error: CALL check_all()
ROLLBACK TO a
CALL check_all()
error: INSERT INTO label VALUES (3, 2)
ROLLBACK

BEGIN ISOLATION LEVEL READ COMMITTED
SELECT defers(true)
INSERT INTO label SELECT generate_series(1, 9), 1
INSERT INTO parcel SELECT generate_series(1, 9), 1
SAVEPOINT a
INSERT INTO label VALUES (1, 2)
error: SELECT checks()
ROLLBACK TO a
INSERT INTO label VALUES (2, 2)
error: SELECT checks()
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
error: SELECT checks()
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
error: SELECT checks()
ROLLBACK TO a
SELECT checks()
error: INSERT INTO label VALUES (3, 2)
ROLLBACK

BEGIN ISOLATION LEVEL REPEATABLE READ
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; END $$
INSERT INTO label SELECT generate_series(1, 9), 1
INSERT INTO parcel SELECT generate_series(1, 9), 1
SAVEPOINT a
INSERT INTO label VALUES (1, 2)
error: DO $$ BEGIN CALL check_all(); END $$
ROLLBACK TO a
INSERT INTO label VALUES (2, 2)
error: DO $$ BEGIN CALL check_all(); END $$
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
error: DO $$ BEGIN CALL check_all(); END $$
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
error: DO $$ BEGIN CALL check_all(); END $$
ROLLBACK TO a
DO $$ BEGIN CALL check_all(); END $$
error: INSERT INTO label VALUES (3, 2)
ROLLBACK
