-- A row whose INSERT leaves the shard key to a trigger goes to that key's shard.
CREATE TABLE tenants (id int PRIMARY KEY)
CREATE TABLE pages (tenant int NOT NULL REFERENCES tenants, id serial PRIMARY KEY, title text, UNIQUE (tenant, title))
CREATE TABLE tickets (id bigint PRIMARY KEY, page int REFERENCES pages, code text)
CREATE TABLE log (n serial, said text)
sluice: SELECT create_distributed_table('tenants', 'id'), create_distributed_table('pages', 'tenant'), create_distributed_table('tickets', 'id')
INSERT INTO tenants SELECT generate_series(1, 8)
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tenant := current_setting('keys.tenant')::int; RETURN NEW; END $$
CREATE TRIGGER stamp BEFORE INSERT ON pages FOR EACH ROW EXECUTE FUNCTION stamp()
CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := ascii(NEW.code); RETURN CASE WHEN NEW.id <> 120 THEN NEW END; END $$
CREATE TRIGGER number BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION number()
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) VALUES (concat(tg_op, NEW)); RETURN NULL; END $$
CREATE TRIGGER tell AFTER INSERT OR DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION tell()

SET keys.tenant = 1
INSERT INTO pages (title) VALUES ('a'), ('b') RETURNING *
SET keys.tenant = 2
INSERT INTO pages (title) VALUES ($1) RETURNING * with a
SET keys.tenant = 3
BEGIN ISOLATION LEVEL REPEATABLE READ
INSERT INTO pages (title) SELECT title || tenant FROM pages ORDER BY id
SELECT * FROM pages WHERE tenant = 3
COMMIT
error: INSERT INTO pages (title) VALUES ('a1')
error: INSERT INTO pages (id, title) VALUES (1, 'taken')
SET keys.tenant = 4
INSERT INTO pages (id) VALUES (40)
DO $$ BEGIN INSERT INTO pages (id, title) VALUES (41, 'from code'); END $$
SET keys.tenant = 99
error: INSERT INTO pages (id) VALUES (50)
SELECT * FROM pages JOIN tenants t ON t.id = tenant
SELECT tenant FROM pages WHERE id = 40

ordered: INSERT INTO tickets (page, code) SELECT 1, chr(g) FROM generate_series(115, 122) g RETURNING *
error: INSERT INTO tickets (code) VALUES ('a'), ('b'), ('c'), ('a')
error: INSERT INTO tickets (page, code) VALUES (1, 'a'), (99, 'b')
refused: INSERT INTO tickets (code) SELECT chr(g) FROM generate_series(115, 119) g ON CONFLICT DO NOTHING
SELECT code FROM tickets WHERE id = 115 UNION ALL SELECT code FROM tickets WHERE id = 116 UNION ALL SELECT code FROM tickets WHERE id = 117
SELECT said FROM log ORDER BY n
error: DELETE FROM pages WHERE id = 1
