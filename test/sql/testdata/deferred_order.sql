-- Deferred triggers fire in the order of their statements, whether or not they call.
CREATE TABLE orders (k int, noted boolean DEFAULT true)
CREATE TABLE receipts (k int, n serial)
CREATE TABLE closings (k int)
CREATE TABLE totals (k int, receipts bigint)
sluice: SELECT create_distributed_table(t::regclass, 'k') FROM unnest('{orders, receipts, closings, totals}'::text[]) t
CREATE FUNCTION receipt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO receipts VALUES (NEW.k); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER receipt AFTER INSERT OR UPDATE ON orders INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.noted) EXECUTE FUNCTION receipt()
BEGIN
INSERT INTO orders VALUES (1); INSERT INTO orders VALUES (2); INSERT INTO orders VALUES (3); INSERT INTO orders VALUES (4)
SAVEPOINT a
INSERT INTO orders VALUES (5)
ROLLBACK TO a
INSERT INTO orders SELECT g, g = 3000 FROM generate_series(100, 3000) g
DO $$ BEGIN FOR i IN REVERSE 9..5 LOOP INSERT INTO orders VALUES (i); END LOOP; END $$
UPDATE orders SET noted = true WHERE k = 2; UPDATE orders SET noted = true WHERE k = 1; UPDATE orders SET noted = true WHERE k = 3
COMMIT
SELECT string_agg(k::text, ' ' ORDER BY n) FROM receipts
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO totals SELECT NEW.k, count(*) FROM receipts; RETURN NULL; END'
CREATE CONSTRAINT TRIGGER total AFTER INSERT ON closings DEFERRABLE FOR EACH ROW EXECUTE FUNCTION total()
BEGIN
SET CONSTRAINTS total DEFERRED
DO $$ BEGIN FOR i IN 1..6 LOOP INSERT INTO closings VALUES (i); INSERT INTO orders VALUES (i * 7); END LOOP; END $$
COMMIT
DELETE FROM totals RETURNING *

-- So they do at SET CONSTRAINTS, and those that it does not name keep their order for later.
BEGIN
SET CONSTRAINTS ALL DEFERRED
DO $$ BEGIN FOR i IN 11..16 LOOP INSERT INTO closings VALUES (i); INSERT INTO orders VALUES (i * 7); END LOOP; END $$
/* first */ SET CONSTRAINTS total IMMEDIATE
INSERT INTO closings VALUES (17)
SET CONSTRAINTS total DEFERRED
DO $$ BEGIN FOR i IN 21..26 LOOP INSERT INTO closings VALUES (i); INSERT INTO orders VALUES (i * 7); END LOOP; END $$
SET CONSTRAINTS ALL IMMEDIATE
COMMIT
DELETE FROM totals RETURNING *
SELECT string_agg(k::text, ' ' ORDER BY n) FROM receipts

-- The first to fail gives the error, in partitions too.
CREATE TABLE parts (k int, p int) PARTITION BY LIST (p)
CREATE TABLE parts1 PARTITION OF parts FOR VALUES IN (1)
sluice: SELECT create_distributed_table('parts', 'k')
CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE USING ERRCODE = 'A000' || NEW.k; END $$
CREATE CONSTRAINT TRIGGER fail AFTER INSERT ON parts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fail()
CREATE TABLE parts2 PARTITION OF parts FOR VALUES IN (2)
error: INSERT INTO parts VALUES (1, 1); INSERT INTO parts VALUES (2, 2); INSERT INTO parts VALUES (3, 1); INSERT INTO parts VALUES (4, 2)
error: INSERT INTO parts VALUES (2, 2); INSERT INTO parts VALUES (3, 1); INSERT INTO parts VALUES (4, 2); INSERT INTO parts VALUES (1, 1)
error: INSERT INTO parts VALUES (3, 1); INSERT INTO parts VALUES (4, 2); INSERT INTO parts VALUES (1, 1); SET CONSTRAINTS fail IMMEDIATE
DROP TABLE parts

-- A deferred key is checked in its turn, within a shard and across shards.
CREATE TABLE parents (id int PRIMARY KEY)
CREATE TABLE near (id int REFERENCES parents INITIALLY DEFERRED)
CREATE TABLE far (k int, id int REFERENCES parents INITIALLY DEFERRED)
CREATE TABLE prompt (id int REFERENCES parents DEFERRABLE)
CREATE TABLE wishes (k int, what text, id int)
CREATE TABLE own_wishes (id int)
sluice: SELECT create_distributed_table('parents', 'id'), create_distributed_table('near', 'id'), create_distributed_table('far', 'k'),
  create_distributed_table('prompt', 'id'), create_distributed_table('wishes', 'k'), create_distributed_table('own_wishes', 'id')
CREATE FUNCTION grant_wish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.what = 'disown' THEN DELETE FROM near WHERE id = NEW.id; DELETE FROM far WHERE id = NEW.id; RETURN NULL; END IF;
  IF NEW.what = 'family' THEN INSERT INTO near VALUES (NEW.id); INSERT INTO far VALUES (NEW.k, NEW.id); END IF;
  IF NEW.what = 'prompt' THEN INSERT INTO prompt VALUES (NEW.id); END IF;
  INSERT INTO parents VALUES (NEW.id); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER grant_wish AFTER INSERT ON wishes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION grant_wish()
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parents VALUES (NEW.id); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER adopt AFTER INSERT ON own_wishes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()
error: INSERT INTO near VALUES (1); INSERT INTO wishes VALUES (1, 'parent', 1)
error: INSERT INTO near VALUES (1); INSERT INTO wishes VALUES (3, 'parent', 1)
error: INSERT INTO far VALUES (1, 1); INSERT INTO wishes VALUES (1, 'parent', 1)
error: INSERT INTO far VALUES (2, 3); INSERT INTO wishes VALUES (4, 'parent', 3)
error: INSERT INTO near VALUES (1); INSERT INTO own_wishes VALUES (1)
error: INSERT INTO far VALUES (1, 1); INSERT INTO own_wishes VALUES (1)
error: INSERT INTO far VALUES (3, 1); INSERT INTO own_wishes VALUES (1)
error: INSERT INTO far VALUES (3, 1); INSERT INTO own_wishes VALUES (1); SET CONSTRAINTS ALL IMMEDIATE
DO $$ BEGIN FOR i IN 1..6 LOOP INSERT INTO wishes VALUES (i * 3, 'parent', i); INSERT INTO near VALUES (i); INSERT INTO far VALUES (i * 5, i); END LOOP; END $$
DO $$ BEGIN FOR i IN 11..16 LOOP INSERT INTO own_wishes VALUES (i); INSERT INTO near VALUES (i); INSERT INTO far VALUES (i * 5, i); END LOOP; END $$
error: DELETE FROM parents WHERE id = 1; INSERT INTO wishes VALUES (3, 'disown', 1)
error: DELETE FROM near WHERE id = 2; DELETE FROM parents WHERE id = 2; INSERT INTO wishes VALUES (1, 'disown', 2)
INSERT INTO wishes VALUES (3, 'disown', 1); DELETE FROM parents WHERE id = 1
DELETE FROM parents WHERE id = 2; INSERT INTO parents VALUES (2); INSERT INTO wishes VALUES (3, 'parent', 20)
INSERT INTO far VALUES (1, 99); INSERT INTO wishes VALUES (3, 'parent', 21); DELETE FROM far WHERE id = 99

-- Within the triggers, each key is deferred or not as it was.
INSERT INTO wishes SELECT i, 'family', i + 30 FROM generate_series(1, 6) i
error: INSERT INTO wishes VALUES (1, 'prompt', 40)
SET CONSTRAINTS prompt_id_fkey DEFERRED; INSERT INTO wishes VALUES (1, 'prompt', 40); INSERT INTO wishes VALUES (3, 'prompt', 41)
error: SET CONSTRAINTS near_id_fkey IMMEDIATE; INSERT INTO wishes VALUES (1, 'family', 42)
ALTER TABLE prompt ALTER CONSTRAINT prompt_id_fkey INITIALLY DEFERRED
INSERT INTO wishes VALUES (1, 'prompt', 43); INSERT INTO prompt VALUES (43); INSERT INTO wishes VALUES (3, 'parent', 44); INSERT INTO prompt VALUES (44)
error: INSERT INTO prompt VALUES (45); INSERT INTO wishes VALUES (3, 'parent', 45)
ALTER TABLE prompt ALTER CONSTRAINT prompt_id_fkey NOT DEFERRABLE
SET CONSTRAINTS ALL DEFERRED; INSERT INTO wishes VALUES (3, 'parent', 46)

-- A row's own trigger comes before its check or after it by its name.
CREATE TABLE foundlings (k int, id int REFERENCES parents INITIALLY DEFERRED)
sluice: SELECT create_distributed_table('foundlings', 'k')
CREATE CONSTRAINT TRIGGER adopt AFTER INSERT ON foundlings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()
error: INSERT INTO foundlings VALUES (1, 50)
ALTER TRIGGER adopt ON foundlings RENAME TO "Make"
INSERT INTO foundlings SELECT i, i + 50 FROM generate_series(1, 6) i
TABLE parents

-- Values of a deferred global key change hands around a trigger that calls.
CREATE TABLE seats (k int, seat int UNIQUE INITIALLY DEFERRED)
sluice: SELECT create_distributed_table('seats', 'k')
INSERT INTO seats SELECT i, i FROM generate_series(1, 4) i
UPDATE seats SET seat = 3 WHERE k = 1; INSERT INTO wishes VALUES (2, 'family', 60); UPDATE seats SET seat = 1 WHERE k = 3
UPDATE seats SET seat = 1 WHERE k = 1; INSERT INTO wishes VALUES (2, 'parent', 61); INSERT INTO wishes VALUES (3, 'parent', 62);
  UPDATE seats SET seat = 3 WHERE k = 3; SET CONSTRAINTS ALL IMMEDIATE
error: INSERT INTO seats VALUES (5, 3)

-- DDL finds no pending events that PostgreSQL would not have.
UPDATE orders SET noted = false; ALTER TABLE orders ADD COLUMN more int

-- The triggers that one insert defers fire in the order of its rows, whichever of those are skipped, and whichever triggers are named.
CREATE TABLE entries (k int PRIMARY KEY, noted boolean DEFAULT true) PARTITION BY LIST (k)
CREATE TABLE few_entries PARTITION OF entries FOR VALUES IN (2, 3, 5, 7, 11, 13)
CREATE TABLE other_entries PARTITION OF entries DEFAULT
CREATE TABLE journal (place serial, line text)
sluice: SELECT create_distributed_table('entries', 'k')
CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO journal (line) VALUES (tg_name || NEW.k); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER a AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.noted) EXECUTE FUNCTION enter()
CREATE CONSTRAINT TRIGGER b AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter()
SELECT conname, count(*) FROM pg_constraint c JOIN pg_trigger t ON t.tgconstraint = c.oid WHERE conrelid = 'few_entries'::regclass GROUP BY 1
SELECT conname, tgname, t.tableoid::regclass FROM pg_constraint c LEFT JOIN pg_catalog.pg_trigger t ON tgconstraint = c.oid WHERE conrelid = 'entries'::regclass
SELECT tgname, tableoid::regclass FROM pg_trigger WHERE tgconstraint IN (SELECT oid FROM pg_constraint WHERE conrelid = 'entries'::regclass)
CREATE VIEW entered AS SELECT string_agg(line, ' ' ORDER BY place) FROM journal
INSERT INTO entries VALUES (8), (1), (7), (2), (6), (3)
TABLE entered
INSERT INTO entries SELECT g, g % 3 > 0 FROM generate_series(20, 1, -1) g ON CONFLICT DO NOTHING
TABLE entered
TRUNCATE entries, journal
BEGIN
INSERT INTO entries SELECT generate_series(1, 9)
SAVEPOINT a
INSERT INTO entries SELECT generate_series(50, 59)
SET CONSTRAINTS b IMMEDIATE
TABLE entered
ROLLBACK TO a
INSERT INTO entries VALUES (30)
DO $$ BEGIN INSERT INTO entries SELECT generate_series(29, 21, -1); END $$
DELETE FROM entries WHERE k = 4
SET CONSTRAINTS a IMMEDIATE
INSERT INTO entries SELECT generate_series(10, 19)
TABLE entered
COMMIT
TABLE entered
TRUNCATE entries, journal
-- A condition that fails for some runs of rows changes no order, and one that fails for all leaves nothing pending.
CREATE TABLE seeds (k int, noted boolean)
sluice: SELECT create_distributed_table('seeds', 'k')
CREATE CONSTRAINT TRIGGER seed AFTER INSERT ON seeds INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.noted AND NEW.k::text <> '{\1}') EXECUTE FUNCTION enter()
INSERT INTO seeds SELECT g, g % 3 = 1 FROM generate_series(1, 30) g
TABLE entered
TRUNCATE journal
INSERT INTO seeds SELECT g, false FROM generate_series(1, 9) g; CREATE INDEX ON seeds (k); ALTER TABLE seeds ADD more int; TRUNCATE seeds
-- Rows that have been gathered on disk keep their order, for immediate triggers too.
CREATE TABLE letters (k int, body text)
sluice: SELECT create_distributed_table('letters', 'k')
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON letters INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter()
CREATE TRIGGER prompt AFTER INSERT ON letters FOR EACH ROW EXECUTE FUNCTION enter()
sluice: SET sluice.gather_memory = '64kB'
ordered: INSERT INTO letters SELECT g, repeat('x', 20000) FROM generate_series(1, 12) g RETURNING k
sluice: RESET sluice.gather_memory
TABLE entered
TRUNCATE journal
-- What an immediate trigger defers comes after all of them.
CREATE TABLE echoes (k int)
sluice: SELECT create_distributed_table('echoes', 'k')
CREATE CONSTRAINT TRIGGER echo AFTER INSERT ON echoes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter()
CREATE FUNCTION echo() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO echoes VALUES (NEW.k + 1); RETURN NULL; END'
CREATE TRIGGER c AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION echo()
DROP TRIGGER a ON entries
INSERT INTO entries SELECT generate_series(1, 9)
TABLE entered
TRUNCATE entries, journal
-- The triggers that are pending outlast a change of the table's others.
BEGIN
INSERT INTO entries SELECT generate_series(1, 9)
DROP TRIGGER c ON entries
COMMIT
TABLE entered
DROP SCHEMA deferred_order CASCADE
