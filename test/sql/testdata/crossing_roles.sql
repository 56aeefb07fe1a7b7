-- An action's AFTER triggers run as the statement's role before PostgreSQL 18, and as the table's owner from then on.
CREATE ROLE deleter
GRANT deleter TO CURRENT_USER
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE posts (k int PRIMARY KEY, author int REFERENCES users ON DELETE CASCADE, editor int REFERENCES users ON DELETE SET NULL, edits int DEFAULT 0)
CREATE TABLE replies (k int REFERENCES posts ON DELETE CASCADE)
CREATE TABLE trail (k int, what text, by_deleter bool, seen bigint)
CREATE TABLE secrets (k int)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('posts', 'k'), create_distributed_table('replies', 'k'), create_distributed_table('trail', 'k'), create_distributed_table('secrets', 'k')
INSERT INTO users SELECT generate_series(1, 9)
INSERT INTO posts SELECT g, g % 6 + 1, (g + 3) % 6 + 1 FROM generate_series(1, 24) g
INSERT INTO replies SELECT generate_series(1, 24)
INSERT INTO secrets SELECT generate_series(1, 8)
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY
CREATE POLICY few ON secrets USING (k < 3)
DO $$ BEGIN EXECUTE 'GRANT USAGE ON SCHEMA ' || quote_ident(current_schema()) || ' TO deleter'; END $$
GRANT ALL ON users, posts, trail, secrets TO deleter
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trail VALUES (old.k, tg_op || tg_table_name, current_user = 'deleter', (SELECT count(*) FROM secrets)); RETURN old; END $$
CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.edits := old.edits + 1; RETURN new; END $$
CREATE TRIGGER count_edit BEFORE UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION count_edit()

-- The trigger is at the end of a further cascade, within the shard.
CREATE TRIGGER note AFTER DELETE ON replies FOR EACH ROW EXECUTE FUNCTION note()
SET ROLE deleter
DELETE FROM users WHERE id = 1
SELECT * FROM trail ORDER BY 1, 2
RESET ROLE
CREATE TRIGGER note AFTER UPDATE OR DELETE ON posts FOR EACH ROW EXECUTE FUNCTION note()
SET ROLE deleter
DELETE FROM users WHERE id = 2
RESET ROLE
DELETE FROM users WHERE id = 3
SELECT * FROM trail ORDER BY 1, 2
SELECT * FROM posts ORDER BY 1

-- Without rights on the children: there are none, or their triggers have a role of their own.
REVOKE ALL ON posts FROM deleter
SET ROLE deleter
DELETE FROM users WHERE id = 9
RESET ROLE
ALTER FUNCTION note() SECURITY DEFINER SET search_path FROM CURRENT
SET ROLE deleter
DELETE FROM users WHERE id = 4
RESET ROLE
SELECT * FROM trail ORDER BY 1, 2

-- A guard can ask for rights without naming a role or using a table. It stops the deleter before PostgreSQL 18.
GRANT ALL ON posts TO deleter
CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NOT has_table_privilege('replies', 'SELECT') THEN RAISE insufficient_privilege; END IF; RETURN old; END $$
CREATE TRIGGER guard AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION guard()
SET ROLE deleter
undone: DELETE FROM users WHERE id = 5
RESET ROLE
DELETE FROM users WHERE id = 5

-- A trigger that does the same for every role needs no right on the children.
DROP TRIGGER guard ON posts
REVOKE ALL ON posts FROM deleter
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('gone', old.k::text); RETURN NULL; END $$
CREATE TRIGGER tell AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION tell()
SET ROLE deleter
DELETE FROM users WHERE id = 6
RESET ROLE
TABLE posts
