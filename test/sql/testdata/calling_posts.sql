-- Triggers that only add rows elsewhere do not wait for their calls. The rows are stored together, in PostgreSQL's order.
CREATE DOMAIN short AS varchar(5) NOT NULL
CREATE TABLE t (k int PRIMARY KEY, v int, name short DEFAULT 'x', at timestamptz DEFAULT '2020-02-03 04:05:06+07', f float8 DEFAULT 0.1::float8 + 0.2, tags text[] DEFAULT '{"a b",NULL}')
CREATE TABLE child (id int PRIMARY KEY, k int REFERENCES t ON DELETE CASCADE)
CREATE TABLE audit (id bigserial PRIMARY KEY, op text, who name, old jsonb, new jsonb CHECK (new ->> 'v' <> '-1'))
CREATE TABLE outbox (id serial, topic text UNIQUE, k int, name varchar(3))
CREATE TABLE history (op char(1), LIKE t)
sluice: SELECT create_distributed_table('t', 'k'), create_distributed_table('child', 'id'), create_distributed_table('audit', 'id'), create_distributed_table('history', 'v')
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
 INSERT INTO audit (op, who, old, new) VALUES (tg_table_name || ' ' || tg_op, 'it''s (me', to_jsonb(OLD), to_jsonb(NEW));
 GET DIAGNOSTICS n = ROW_COUNT; ASSERT found AND n = 1; RETURN NULL; END $$
CREATE FUNCTION publish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 IF NEW.k % 3 > 0 THEN INSERT INTO outbox (topic, k, name) VALUES ('t' || NEW.k, NEW.k, NEW.name); END IF;
 IF NEW.k % 4 = 0 THEN INSERT INTO audit (op) VALUES ('constant'); INSERT INTO history (SELECT 'I', NEW.*); END IF; RETURN NULL; END $$
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION audit()
CREATE TRIGGER audit AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION audit()
CREATE TRIGGER publish AFTER INSERT ON t FOR EACH ROW WHEN (NEW.v <> 7) EXECUTE FUNCTION publish()
INSERT INTO t (k, v) SELECT g, g FROM generate_series(1, 40) g
INSERT INTO t (k, v, name) VALUES (52, NULL, ''), (51, 1, 'a"\'), (50, 2, 'NUL') RETURNING k
INSERT INTO t (k) VALUES (53)

-- Rows that are skipped, or that update others, keep the order of the rest.
INSERT INTO t (k, v) SELECT g, 0 FROM generate_series(60, 30, -1) g ON CONFLICT DO NOTHING
INSERT INTO t (k, v) SELECT g, g FROM generate_series(70, 50, -1) g ON CONFLICT (k) DO UPDATE SET v = 5 WHERE t.k % 2 = 0
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.k % 5 > 1 THEN NEW END; END $$
CREATE TRIGGER skip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION skip()
INSERT INTO t (k, v) SELECT g, g FROM generate_series(100, 140) g
DROP TRIGGER skip ON t

-- Values travel whatever the session prints.
SET datestyle = 'German'
INSERT INTO t (k, v) VALUES (200, 1), (204, 2), (208, 3), (212, 4)
RESET datestyle
SELECT * FROM audit ORDER BY id
SELECT * FROM outbox ORDER BY id
TABLE history

-- A post's error is its statement's, and a handler around that catches it.
error: INSERT INTO t (k, v) SELECT g, 300 - g FROM generate_series(295, 305) g
error: INSERT INTO t (k, v, name) VALUES (301, 0, 'abc'), (302, 0, 'abcd')
DO $$ BEGIN UPDATE t SET v = k - 11; EXCEPTION WHEN check_violation THEN UPDATE t SET v = 1 WHERE k < 9; END $$
INSERT INTO child SELECT g, g % 9 + 1 FROM generate_series(1, 30) g
BEGIN ISOLATION LEVEL READ COMMITTED
DELETE FROM t WHERE k < 5
UPDATE t SET k = k + 1000 WHERE k BETWEEN 20 AND 29
COMMIT
SELECT op, who, old, new FROM audit

-- Values keep their types.
CREATE TABLE typed (k int, c char(2), b bit(3), cs char(2)[], q "char", d short)
CREATE TABLE spelled (k int, what text)
sluice: SELECT create_distributed_table('typed', 'k'), create_distributed_table('spelled', 'k')
CREATE FUNCTION spell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO spelled VALUES (NEW.k + 1, concat_ws('|', NEW.c, NEW.b, NEW.cs, NEW.q, pg_typeof(NEW.d))); RETURN NULL; END $$
CREATE TRIGGER spell AFTER INSERT ON typed FOR EACH ROW EXECUTE FUNCTION spell()
INSERT INTO typed SELECT g, left('US', g), B'101', '{DE,F}', 'q', 'd' FROM generate_series(1, 6) g
TABLE spelled

-- These could tell that a post comes late, and so wait for each.
CREATE TABLE seen (k int PRIMARY KEY, n bigint)
CREATE TABLE parent (k int PRIMARY KEY)
CREATE TABLE mention (n int, k int REFERENCES parent ON DELETE SET NULL)
sluice: SELECT create_distributed_table('seen', 'k'), create_distributed_table('parent', 'k'), create_distributed_table('mention', 'n')
CREATE FUNCTION mention() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO mention VALUES (NEW.k + 1, NEW.k); RETURN NULL; END $$
CREATE TRIGGER a AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION mention()
INSERT INTO parent SELECT generate_series(1, 9)
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen SELECT NEW.k, count(*) FROM mention WHERE n = NEW.k; RETURN NULL; END $$
CREATE TRIGGER b AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION look()
INSERT INTO parent SELECT generate_series(11, 19)
TABLE seen
DROP TRIGGER b ON parent
CREATE FUNCTION drop_odd() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM parent WHERE k = NEW.k AND k % 2 = 1; RETURN NULL; END $$
CREATE TRIGGER b AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION drop_odd()
INSERT INTO parent SELECT generate_series(21, 29)
TABLE mention
DROP SCHEMA calling_posts CASCADE
