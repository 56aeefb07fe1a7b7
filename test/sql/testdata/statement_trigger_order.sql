-- A BEFORE statement trigger acts before any of its statement's values is computed.
CREATE SEQUENCE ticks
CREATE TABLE log (said text)
CREATE TABLE t (id bigint PRIMARY KEY DEFAULT nextval('ticks'), name text UNIQUE, stale boolean, twice bigint GENERATED ALWAYS AS (id * 2) STORED)
CREATE TABLE other (k int)
sluice: SELECT create_distributed_table('t', 'id'), create_distributed_table('other', 'k')
CREATE FUNCTION tick() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (concat_ws(' ', nextval('ticks') + 100, tg_when, tg_op)); RETURN NULL; END $$
CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION tick()
CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION tick()
INSERT INTO t (name) VALUES ('a') RETURNING id
INSERT INTO t (name) VALUES ('b'), ('c'), ('d') RETURNING id
INSERT INTO t (name) SELECT 'e' || g FROM generate_series(1, 3) g RETURNING id
WITH added AS (INSERT INTO t (name) VALUES ('f'), ('g') RETURNING id) SELECT sum(id) FROM added
WITH o AS (INSERT INTO other VALUES (1), (2) RETURNING k) INSERT INTO t (name) SELECT 'h' || k FROM o RETURNING id
INSERT INTO t (name) VALUES ('a'), ('i') ON CONFLICT (name) DO UPDATE SET stale = true, twice = DEFAULT RETURNING id
MERGE INTO t USING (VALUES ('b'), ('j')) s (n) ON name = n WHEN MATCHED THEN UPDATE SET stale = true WHEN NOT MATCHED THEN INSERT (name) VALUES (n)
CREATE VIEW named AS SELECT id, name AS called FROM t
INSERT INTO named (called) VALUES ('k'), ('l') RETURNING id
DO $$ BEGIN INSERT INTO t (name) VALUES ('m'), ('n'); INSERT INTO t (name) VALUES ('o'); END $$
TABLE t
TABLE log
refused: WITH e AS (INSERT INTO t (name) VALUES ('p'), ('q')) INSERT INTO log VALUES ('main')

-- And before its conflicts are looked for.
DROP TRIGGER late ON t
CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM t WHERE stale; RETURN NULL; END $$
CREATE OR REPLACE TRIGGER early BEFORE INSERT ON t EXECUTE FUNCTION purge()
INSERT INTO t VALUES (1001, 'a'), (1002, 'b'), (1003, 'c') ON CONFLICT (name) DO NOTHING RETURNING id

-- An AFTER statement trigger comes after the checks of keys across shards.
CREATE TABLE tags (id int PRIMARY KEY)
CREATE TABLE posts (id int, tag int REFERENCES tags)
sluice: SELECT create_distributed_table('tags', 'id'), create_distributed_table('posts', 'id')
CREATE FUNCTION add_tags() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tags SELECT tag FROM added ON CONFLICT DO NOTHING; RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$
CREATE TRIGGER add_tags AFTER INSERT ON posts REFERENCING NEW TABLE added EXECUTE FUNCTION add_tags()
error: INSERT INTO posts SELECT g, g + 10 FROM generate_series(1, 8) g
error: INSERT INTO posts VALUES (1, 11)
INSERT INTO tags SELECT generate_series(11, 18)
INSERT INTO posts SELECT g, g + 10 FROM generate_series(1, 8) g
CREATE FUNCTION drop_posts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM posts WHERE tag IN (SELECT id FROM gone); RETURN NULL; END $$
CREATE TRIGGER drop_posts AFTER DELETE ON tags REFERENCING OLD TABLE gone EXECUTE FUNCTION drop_posts()
error: DELETE FROM tags WHERE id < 15
ALTER TABLE posts ALTER CONSTRAINT posts_tag_fkey DEFERRABLE INITIALLY DEFERRED
DELETE FROM tags WHERE id < 15
INSERT INTO posts VALUES (9, 19), (10, 20)
TABLE posts
