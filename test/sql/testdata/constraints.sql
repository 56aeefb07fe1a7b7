-- SET CONSTRAINTS in code reaches every shard.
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

-- Code that also uses a table runs once, and the other shards follow it.
CREATE PROCEDURE opens(key int) LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS label_k_parcel_fkey DEFERRED; INSERT INTO label VALUES (key, 1); END $$
CREATE FUNCTION closes(key int) RETURNS void LANGUAGE sql AS 'INSERT INTO parcel VALUES (key, 5); SET CONSTRAINTS ALL IMMEDIATE'
CREATE FUNCTION peeks(key int) RETURNS bool LANGUAGE plpgsql SET search_path = constraints AS $$ BEGIN
 PERFORM FROM parcel WHERE k = key AND id = 77; SET CONSTRAINTS label_k_parcel_fkey IMMEDIATE; SET CONSTRAINTS ALL DEFERRED;
 IF FOUND THEN RETURN false; END IF; INSERT INTO label VALUES (key, 9); RETURN true; END $$
CREATE PROCEDURE undoes(key int) LANGUAGE plpgsql AS $$ BEGIN
 BEGIN SET CONSTRAINTS ALL DEFERRED; RAISE 'no'; EXCEPTION WHEN raise_exception THEN INSERT INTO parcel VALUES (key, 6); END; END $$
CREATE TABLE note (n int)
CREATE TABLE crate (k int, id int)
sluice: SELECT create_distributed_table('crate', 'k')
CREATE FUNCTION packs() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 IF NEW.k = 1 THEN SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; ELSIF NEW.id > 0 THEN INSERT INTO label VALUES (NEW.k, NEW.id); END IF; RETURN NEW; END $$
CREATE TRIGGER packs BEFORE INSERT ON crate FOR EACH ROW EXECUTE FUNCTION packs()

BEGIN ISOLATION LEVEL REPEATABLE READ
SAVEPOINT start
CALL undoes(1)
error: INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK TO start
CALL opens($1) with 1
INSERT INTO label SELECT generate_series(2, 9), 1
INSERT INTO parcel SELECT generate_series(1, 9), 1
SAVEPOINT a
INSERT INTO label VALUES (2, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (2, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
SELECT peeks(1)
INSERT INTO label SELECT generate_series(2, 9), 2
ROLLBACK TO a
refused: INSERT INTO crate SELECT generate_series(1, 9), 3
ROLLBACK TO a
refused: INSERT INTO crate VALUES (2, 3), (3, 3), (4, 3), (5, 3), (1, 3)
ROLLBACK TO a
INSERT INTO crate VALUES ((random() * 0)::int + 1, 3)
ROLLBACK TO a
SELECT closes(1)
error: INSERT INTO label SELECT generate_series(2, 9), 2
ROLLBACK TO start
DO $$ BEGIN INSERT INTO note VALUES (1); SET CONSTRAINTS ALL DEFERRED; END $$
INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK TO start
INSERT INTO crate VALUES (1, 0)
INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK

BEGIN ISOLATION LEVEL READ COMMITTED
SAVEPOINT start
CALL undoes(1)
error: INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK TO start
CALL opens($1) with 1
INSERT INTO label SELECT generate_series(2, 9), 1
INSERT INTO parcel SELECT generate_series(1, 9), 1
SAVEPOINT a
INSERT INTO label VALUES (2, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (2, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (3, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
error: SELECT closes(1)
ROLLBACK TO a
INSERT INTO label VALUES (4, 2)
SET LOCAL search_path = public
error: SELECT constraints.peeks(1)
ROLLBACK TO a
SELECT peeks(1)
INSERT INTO label SELECT generate_series(2, 9), 2
ROLLBACK TO a
refused: INSERT INTO crate SELECT generate_series(1, 9), 3
ROLLBACK TO a
refused: INSERT INTO crate VALUES (2, 3), (3, 3), (4, 3), (5, 3), (1, 3)
ROLLBACK TO a
INSERT INTO crate VALUES ((random() * 0)::int + 1, 3)
ROLLBACK TO a
SELECT closes(1)
error: INSERT INTO label SELECT generate_series(2, 9), 2
ROLLBACK TO start
DO $$ BEGIN INSERT INTO note VALUES (1); SET CONSTRAINTS ALL DEFERRED; END $$
INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK TO start
INSERT INTO crate VALUES (1, 0)
INSERT INTO label SELECT generate_series(1, 9), 1
ROLLBACK

CALL opens(1); INSERT INTO label SELECT generate_series(2, 9), 1; INSERT INTO parcel SELECT generate_series(1, 9), 1
SELECT closes(2)
error: SELECT peeks(3)
SELECT count(*) FROM label

-- A role that cannot name the constraint can still call code that does.
CREATE SCHEMA constraints_closed
CREATE TABLE constraints_closed.node (id int PRIMARY KEY, next int CONSTRAINT onward REFERENCES constraints_closed.node DEFERRABLE)
CREATE FUNCTION links() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN SET CONSTRAINTS constraints_closed.onward DEFERRED;
 INSERT INTO constraints_closed.node VALUES (1, 2); INSERT INTO constraints_closed.node VALUES (2, 1); END $$
CREATE ROLE constraints_caller
GRANT constraints_caller TO CURRENT_USER
GRANT USAGE ON SCHEMA constraints TO constraints_caller
BEGIN
SET LOCAL ROLE constraints_caller
SELECT links()
COMMIT
CREATE TABLE constraints_closed.seat (k int, n int, CONSTRAINT taken UNIQUE (k, n) DEFERRABLE)
sluice: SELECT create_distributed_table('constraints_closed.seat', 'k')
CREATE FUNCTION sits(key int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO constraints_closed.seat VALUES (key, 1)'
CREATE FUNCTION relaxes() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = constraints_closed AS 'SET CONSTRAINTS taken DEFERRED'
BEGIN
SET LOCAL ROLE constraints_caller
SELECT relaxes()
SELECT sits(1), sits(1)
SELECT sits(2), sits(2)
SELECT sits(3), sits(3)
SELECT sits(4), sits(4)
ROLLBACK

-- Blocks with DDL.
BEGIN
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; CREATE TABLE bin (n int); END $$
INSERT INTO label SELECT generate_series(1, 9), 8
error: DO $$ BEGIN INSERT INTO note VALUES (1); SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE note ADD m int; END $$
ROLLBACK

-- A temporary table is on one shard, and so is a call beside the clock.
BEGIN
CREATE TEMP TABLE staging (n int) ON COMMIT DROP
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO staging VALUES (1); END $$
INSERT INTO label SELECT generate_series(1, 9), 8
error: SELECT checks(), clock_timestamp()
ROLLBACK
BEGIN
COPY (SELECT defers(true)) TO STDOUT
INSERT INTO label SELECT generate_series(1, 9), 8
ROLLBACK

-- Queries that other statements run.
BEGIN
SELECT set_config('a.b', defers(true), true)
INSERT INTO label SELECT generate_series(1, 9), 8
error: SELECT set_config('a.b', checks()::text, true)
ROLLBACK
BEGIN
CREATE TABLE made AS SELECT defers(true)
INSERT INTO label SELECT generate_series(1, 9), 8
error: SELECT set_config('a.b', checks()::text, true)
ROLLBACK
BEGIN
CREATE TEMP TABLE made AS SELECT defers(true)
INSERT INTO label SELECT generate_series(1, 9), 8
error: SELECT set_config('a.b', checks()::text, true)
ROLLBACK
BEGIN
SELECT defers(true) INTO made
INSERT INTO label SELECT generate_series(1, 9), 8
error: SELECT set_config('a.b', checks()::text, true)
ROLLBACK
SELECT set_config('a.b', defers(true), true)
CREATE TABLE made AS SELECT defers(true)
