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
DROP SCHEMA calling_order CASCADE
