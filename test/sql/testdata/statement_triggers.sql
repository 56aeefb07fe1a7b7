-- A statement-level trigger acts once, with the rows of all shards.
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credits int NOT NULL DEFAULT 0)
CREATE TABLE jobs (id int PRIMARY KEY, user_id int REFERENCES users, note text, due timestamptz, share float8)
CREATE TABLE log (n serial, said text)
CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 INSERT INTO log (said) VALUES (concat_ws(' ', tg_name, tg_when, tg_level, tg_op, tg_table_name, (SELECT count(*) FROM jobs))); RETURN NULL; END $$
CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 UPDATE users u SET credits = credits + n FROM (SELECT user_id, count(*) n FROM added GROUP BY 1) a WHERE a.user_id = u.id; RETURN NULL; END $$
CREATE TRIGGER credit AFTER INSERT ON jobs REFERENCING NEW TABLE AS added FOR EACH STATEMENT EXECUTE FUNCTION credit()
sluice: SELECT create_distributed_table('users', 'id')
INSERT INTO users SELECT g, 'u' || g FROM generate_series(1, 6) g
INSERT INTO jobs VALUES (100, 1)
sluice: SELECT create_distributed_table('jobs', 'id')
CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON jobs EXECUTE FUNCTION say()
CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON jobs EXECUTE FUNCTION say()

-- Every way in which a write reaches its shards.
INSERT INTO jobs VALUES (1, 1)
INSERT INTO jobs VALUES (2, 2), (3, 2), (4, 3), (5, 2), (6, 1) RETURNING id
INSERT INTO jobs VALUES (5, 2), (7, 2), (6, 3), (8, 2), (9, 1), (10, 1) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO jobs SELECT g, g % 5 + 1 FROM generate_series(8, 30) g ON CONFLICT (id) DO UPDATE SET note = 'met'
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
INSERT INTO jobs SELECT id + 40, id FROM users
INSERT INTO jobs SELECT id, id FROM users WHERE email LIKE 'none%'
INSERT INTO jobs SELECT unnest($1::int[]), 4 with {51,52,53,54}
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
UPDATE jobs SET note = 'x' WHERE id % 2 = 0
UPDATE jobs SET note = 'x' WHERE id = -1
UPDATE jobs SET note = email FROM users WHERE users.id = user_id AND credits > 6
UPDATE jobs SET note = 'x' WHERE id IN (SELECT credits FROM users WHERE id < 0)
UPDATE jobs SET note = 'next' WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
DELETE FROM jobs WHERE id > 50
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
MERGE INTO jobs USING generate_series(28, 33) g ON id = g WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (g, 6)
WITH taken AS (DELETE FROM log RETURNING *) SELECT said FROM taken ORDER BY n
refused: WITH gone AS (DELETE FROM jobs WHERE id < 5 RETURNING *) INSERT INTO jobs SELECT id + 60, user_id FROM gone
CREATE OR REPLACE TRIGGER early BEFORE DELETE ON jobs EXECUTE FUNCTION say()
WITH gone AS (DELETE FROM jobs WHERE id < 5 RETURNING *) INSERT INTO jobs SELECT id + 60, user_id FROM gone
error: INSERT INTO jobs VALUES (70, 1), (71, 99), (72, 1)
SELECT said FROM log ORDER BY n
TABLE users

-- Statements of stored code, on one shard and on all.
DELETE FROM log
CREATE FUNCTION drop_job(which int) RETURNS void LANGUAGE sql AS 'DELETE FROM jobs WHERE id = which'
SELECT drop_job(5), drop_job(5)
DO $$ BEGIN UPDATE jobs SET note = 'all'; BEGIN DELETE FROM jobs WHERE id < 9; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN NULL; END; END $$
SELECT said FROM log ORDER BY n

-- Both tables keep their values under any settings, in EXECUTE and beside the code's own WITH.
DROP TRIGGER early ON jobs
DROP TRIGGER late ON jobs
DELETE FROM log
CREATE FUNCTION compare() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; n int; BEGIN
 FOR r IN SELECT w.id, w.note, i.note AS note2, i.due, i.share = 1 / 3::float8 AS exact FROM was w JOIN "Is" i USING (id) ORDER BY 1 LOOP INSERT INTO log (said) VALUES (to_jsonb(r)); END LOOP;
 EXECUTE 'WITH few AS (SELECT id FROM was WHERE id > $1) SELECT count(*) FROM few' INTO n USING 11;
 IF (SELECT count(*) FROM "Is") > 10 THEN RAISE 'too many'; END IF;
 INSERT INTO log (said) SELECT concat(n, ' ', to_jsonb(i) - 'share') FROM "Is" i ORDER BY id LIMIT 1; RETURN NULL; END $$
CREATE TRIGGER compare AFTER UPDATE ON jobs REFERENCING OLD TABLE was NEW TABLE "Is" EXECUTE FUNCTION compare()
UPDATE jobs SET note = E'a "b", {c}\\ ' || id, due = '2024-02-03 04:05:06+00', share = 1 / 3::float8 WHERE id BETWEEN 10 AND 15
UPDATE jobs SET note = NULL WHERE id < 0
error: UPDATE jobs SET note = 'too many'
CREATE FUNCTION rename_job(which int) RETURNS void LANGUAGE sql AS $$ UPDATE jobs SET note = '' WHERE id = which $$
SELECT rename_job(16)
UPDATE jobs SET id = id + 200 WHERE id BETWEEN 20 AND 25
SELECT said FROM log ORDER BY n

-- Row triggers come between, and a cascade fires its table's trigger once.
DELETE FROM log
CREATE TABLE steps (job int REFERENCES jobs ON DELETE CASCADE, n int)
CREATE TABLE watchers (k int, job int REFERENCES jobs ON DELETE CASCADE)
sluice: SELECT create_distributed_table('steps', 'job'), create_distributed_table('watchers', 'k')
CREATE FUNCTION name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (said) VALUES (concat_ws(' ', tg_name, tg_op, tg_table_name, NEW)); RETURN NEW; END $$
CREATE TRIGGER a BEFORE INSERT OR DELETE ON steps EXECUTE FUNCTION name()
CREATE TRIGGER b BEFORE INSERT ON steps FOR EACH ROW EXECUTE FUNCTION name()
CREATE TRIGGER c AFTER INSERT ON steps FOR EACH ROW EXECUTE FUNCTION name()
CREATE TRIGGER d AFTER INSERT OR DELETE ON steps EXECUTE FUNCTION name()
CREATE TRIGGER e AFTER INSERT OR DELETE ON watchers EXECUTE FUNCTION name()
INSERT INTO steps VALUES (10, 1), (11, 2), (12, 3), (13, 4), (10, 5)
INSERT INTO watchers SELECT g, g FROM generate_series(10, 15) g
DELETE FROM jobs WHERE id BETWEEN 10 AND 14
SELECT said FROM log ORDER BY n

-- One that uses no table.
CREATE FUNCTION count_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('log_n_seq'); RAISE NOTICE 'once'; RETURN NULL; END $$
CREATE TRIGGER count_up AFTER UPDATE OF credits ON users EXECUTE FUNCTION count_up()
SELECT setval('log_n_seq', 1000)
UPDATE users SET credits = 0
UPDATE users SET credits = 1 WHERE email = 'u2'
UPDATE users SET credits = 1 WHERE email = 'none'
UPDATE users SET email = email
SELECT nextval('log_n_seq')

-- Statements that name no shard, on partitions, with columns of any kind, and by a role that may only write.
CREATE TYPE mood AS ENUM ('low', 'high')
CREATE DOMAIN small AS int CHECK (VALUE < 100)
CREATE TABLE events (k int, gone int, t mood, n small, twice int GENERATED ALWAYS AS (k * 2) STORED, tags text[], day date, doc jsonb) PARTITION BY RANGE (k)
ALTER TABLE events DROP gone
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (5)
CREATE TABLE events_rest PARTITION OF events DEFAULT
sluice: SELECT create_distributed_table('events', 'k')
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
 INSERT INTO log (said) SELECT concat(tg_op, ' ', jsonb_agg(r ORDER BY k), ' ', max(t), ' ', (SELECT count(*) FROM events)) FROM changed r; RETURN NULL; END $$
CREATE TRIGGER added AFTER INSERT ON events REFERENCING NEW TABLE changed EXECUTE FUNCTION keep()
CREATE TRIGGER removed AFTER DELETE ON events REFERENCING OLD TABLE changed EXECUTE FUNCTION keep()
DELETE FROM log
CREATE ROLE event_writer
GRANT event_writer TO CURRENT_USER
GRANT USAGE ON SCHEMA statement_triggers TO event_writer
GRANT INSERT ON events TO event_writer
SET ROLE event_writer
SET datestyle = 'SQL, DMY'
INSERT INTO events (k, t, n, tags, day, doc) VALUES (1, 'high', 1, '{a,NULL,""}', '2024-02-03', '{"a": "}"}'), (4, 'low', NULL, '{}', NULL, 'null'), (7, NULL, 3, NULL, NULL, NULL)
RESET datestyle
RESET ROLE
INSERT INTO events (k) SELECT unnest($1::int[]) with {}
DELETE FROM events WHERE k = NULL
DELETE FROM events WHERE k = ANY ($1::int[]) with {}
DELETE FROM events WHERE k = 1 AND k = 4
DELETE FROM events_low WHERE k = 4
DELETE FROM events
SELECT said FROM log ORDER BY n
