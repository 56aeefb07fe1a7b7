-- Triggers keep the order of an insert's rows although some are skipped, or update others.
CREATE TABLE t (k int PRIMARY KEY, v int, seen int)
CREATE TABLE fired (id serial, what text)
sluice: SELECT create_distributed_table('t', 'k')
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired (what) VALUES (concat(TG_WHEN, TG_OP, NEW.k)) RETURNING id INTO NEW.seen; RETURN NEW; END $$
CREATE FUNCTION odd_only() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.k % 2 = 1 THEN NEW END; END $$
INSERT INTO t SELECT generate_series(1, 30, 3)
CREATE TRIGGER late AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO t SELECT generate_series(14, 1, -1) ON CONFLICT (k) DO UPDATE SET v = 1
CREATE OR REPLACE TRIGGER late AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO t SELECT generate_series(12, 24) ON CONFLICT DO NOTHING
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO t VALUES (31), (22), (25), (26), (3), (27), (28), (4), (29), (30), (5) ON CONFLICT (k) DO UPDATE SET v = 2 WHERE t.k % 3 > 0
CREATE TRIGGER odd_only BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION odd_only()
INSERT INTO t SELECT generate_series(60, 40, -1)
SELECT string_agg(what, ' ' ORDER BY id) FROM fired WHERE id <= 25
SELECT string_agg(what, ' ' ORDER BY id) FROM fired WHERE id > 25
TABLE t

-- Deferred triggers keep the order of their statements after large ones, and within one query.
CREATE TABLE jobs (k int, noted boolean DEFAULT true)
sluice: SELECT create_distributed_table('jobs', 'k')
DELETE FROM fired
CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired (what) VALUES (NEW.k); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER later AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.noted) EXECUTE FUNCTION later()
BEGIN
INSERT INTO jobs VALUES (6); INSERT INTO jobs VALUES (5); INSERT INTO jobs VALUES (4); INSERT INTO jobs VALUES (3)
INSERT INTO jobs SELECT 2, g = 3000 FROM generate_series(1, 3000) g
INSERT INTO jobs SELECT g, false FROM generate_series(1, 12000) g
DO $$ BEGIN FOR i IN REVERSE 19..11 LOOP INSERT INTO jobs VALUES (i); END LOOP; END $$
INSERT INTO jobs SELECT 1, g % 1400 = 0 FROM generate_series(1, 3000) g
INSERT INTO jobs VALUES (7); INSERT INTO jobs VALUES (8); INSERT INTO jobs VALUES (9); INSERT INTO jobs VALUES (10)
COMMIT
SELECT string_agg(what, ' ' ORDER BY id) FROM fired

-- Within them keys are still deferred, and a trigger can give a later statement's row its parent.
CREATE TABLE orders (id int)
CREATE TABLE invoices (id int PRIMARY KEY, total int)
CREATE TABLE lines (id int REFERENCES invoices INITIALLY DEFERRED, amount int)
CREATE TABLE notes (k int, invoice int REFERENCES invoices INITIALLY DEFERRED)
sluice: SELECT create_distributed_table('orders', 'id'), create_distributed_table('invoices', 'id'), create_distributed_table('lines', 'id'), create_distributed_table('notes', 'k')
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO lines VALUES (NEW.id + 1, 5); INSERT INTO notes VALUES (NEW.id + 2, NEW.id + 1);
  INSERT INTO fired (what) VALUES (NEW.id); IF NEW.id < 50 THEN INSERT INTO invoices SELECT NEW.id + 1, sum(amount) FROM lines WHERE id = NEW.id + 1; END IF; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER bill AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill()
INSERT INTO orders VALUES (20)
BEGIN
INSERT INTO orders VALUES (4); INSERT INTO orders VALUES (3); INSERT INTO orders VALUES (2); INSERT INTO orders VALUES (1)
INSERT INTO lines SELECT generate_series(2, 5), 1
COMMIT
error: INSERT INTO orders VALUES (50)
TABLE invoices
SELECT string_agg(what, ' ' ORDER BY id) FROM fired
DROP SCHEMA calling_order CASCADE
