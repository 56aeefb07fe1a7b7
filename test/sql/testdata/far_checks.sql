-- DDL whose functions would read rows of other shards is refused, and blames no row for what they miss.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE staff (id int PRIMARY KEY)
CREATE TABLE kinds (id int PRIMARY KEY)
CREATE DOMAIN user_id AS int
CREATE TABLE jobs (id int PRIMARY KEY, owner int, helper user_id)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('jobs', 'id'), create_reference_table('kinds')
INSERT INTO users SELECT generate_series(1, 12)
INSERT INTO staff TABLE users
INSERT INTO kinds TABLE users
INSERT INTO jobs SELECT g, g % 12 + 1, g % 12 + 1 FROM generate_series(1, 30) g
CREATE FUNCTION known(u int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM users WHERE id = u)'
CREATE FUNCTION employed(u int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM staff WHERE id = u)'
CREATE FUNCTION of_kind(u int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM kinds WHERE id = u)'
CREATE FUNCTION found(u int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT id FROM far_checks.users WHERE id = u'
refused: ALTER TABLE jobs ADD CHECK (known(owner))
refused: ALTER TABLE jobs ADD CHECK (employed(owner))
refused: ALTER TABLE staff ADD CHECK (known(id))
refused: ALTER TABLE kinds ADD CHECK (known(id))
refused: DO $$ BEGIN ALTER TABLE jobs ADD CHECK (known(owner)); END $$
refused: ALTER TABLE jobs ADD boss int DEFAULT 1 CHECK (known(boss))
refused: ALTER TABLE jobs ADD boss int NOT NULL DEFAULT found(1)
refused: ALTER TABLE jobs ALTER owner SET NOT NULL, ALTER owner TYPE bigint USING found(owner)
refused: ALTER DOMAIN user_id ADD CHECK (known(VALUE))
refused: CREATE UNIQUE INDEX ON jobs (coalesce(found(owner) * 100 + id, 0))
error: ALTER TABLE jobs ADD CHECK (of_kind(owner + 1))
error: ALTER TABLE staff ADD CHECK (employed(id + 1))
ALTER TABLE jobs ADD CHECK (of_kind(owner))
