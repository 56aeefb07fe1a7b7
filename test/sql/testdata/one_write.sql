-- Writes in WITH that share tables with the rest of their statement. Each shard runs its steps as one statement.
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credits int NOT NULL DEFAULT 0)
CREATE TABLE jobs (id int PRIMARY KEY, lane text, state text DEFAULT 'ready', rank int, once text)
CREATE UNIQUE INDEX ON jobs (once) WHERE state <> 'dead'
CREATE TABLE members (team int, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (team, user_id))
CREATE TABLE lanes (name text PRIMARY KEY, jobs int)
CREATE TABLE tallies (name text PRIMARY KEY, n bigint)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('jobs', 'id'), create_distributed_table('members', 'team'), create_reference_table('lanes')
INSERT INTO users SELECT g, 'u' || g FROM generate_series(1, 12) g
INSERT INTO jobs SELECT g, 'lane' || g % 3, 'ready', g, 'o' || g FROM generate_series(1, 30) g
INSERT INTO members SELECT g % 3, g FROM generate_series(1, 12) g
INSERT INTO lanes VALUES ('lane0', 0), ('lane1', 0)
INSERT INTO tallies VALUES ('jobs', 0)

-- What job queues send.
WITH done AS (UPDATE jobs SET state = 'done' WHERE id <= 8 AND lane = 'lane1' RETURNING id, state),
 rest AS (SELECT id, state FROM jobs WHERE id <= 8 AND id NOT IN (SELECT id FROM done) FOR NO KEY UPDATE)
 SELECT * FROM done UNION ALL SELECT * FROM rest ORDER BY id
WITH gone AS (DELETE FROM jobs WHERE id <= 8 RETURNING *),
 again AS (INSERT INTO jobs SELECT id, lane, 'retry', rank, once FROM gone WHERE rank % 2 = 0 ON CONFLICT DO NOTHING RETURNING id),
 buried AS (INSERT INTO jobs SELECT id, lane, 'dead', rank, once FROM gone WHERE id NOT IN (SELECT id FROM again) RETURNING id)
 SELECT count(*) FROM buried
WITH gone AS (DELETE FROM jobs WHERE id BETWEEN 9 AND 14 RETURNING *)
 INSERT INTO jobs SELECT id + 100, lane, state, rank, 'o' || id + 3 FROM gone ORDER BY id ON CONFLICT DO NOTHING RETURNING id
WITH next AS (SELECT id FROM jobs WHERE state = 'ready' ORDER BY rank LIMIT 3 FOR UPDATE SKIP LOCKED),
 taken AS (UPDATE jobs SET state = 'busy' FROM next WHERE jobs.id = next.id RETURNING lane)
 UPDATE jobs SET rank = rank + 1000 WHERE lane IN (TABLE taken) AND id % 2 = 0
TABLE jobs

-- A row changes only once. The main query goes first, then the writes that it does not need, from last to first.
WITH paid AS (UPDATE users SET credits = credits - $1::int WHERE id = $2 RETURNING $1::int AS amount)
 UPDATE users SET credits = credits + amount FROM paid WHERE id IN (1, 2, 3, 4) RETURNING id, credits with 5|1
WITH a AS (UPDATE users SET credits = 1 WHERE id < 9), b AS (UPDATE users SET credits = 2 WHERE id > 5) UPDATE users SET credits = 3 WHERE id % 4 = 0
WITH a AS (UPDATE users SET credits = credits + 10 WHERE id < 9 RETURNING id), b AS (DELETE FROM users WHERE id BETWEEN 8 AND 10 RETURNING -id) TABLE b UNION ALL TABLE a
WITH dropped AS (DELETE FROM members WHERE user_id = 1) INSERT INTO members VALUES (1, 1), (2, 1), (7, 1) ON CONFLICT DO NOTHING
error: WITH a AS (UPDATE users SET credits = 1 WHERE id < 4 RETURNING id) INSERT INTO users SELECT id FROM a ON CONFLICT (id) DO UPDATE SET credits = 2
WITH none AS (DELETE FROM users WHERE id < 0 RETURNING *) INSERT INTO users SELECT * FROM none ON CONFLICT (id) DO UPDATE SET credits = 2
WITH RECURSIVE few AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM few WHERE n < 3), a AS (UPDATE users SET credits = 7 WHERE id > 2)
 UPDATE users SET credits = 8 WHERE id IN (TABLE few)
COPY (WITH a AS (UPDATE users SET credits = 9 WHERE id = 1 RETURNING id), b AS (UPDATE users SET credits = 9 WHERE id < 3 RETURNING id) TABLE a UNION ALL TABLE b) TO STDOUT
TABLE users
TABLE members

-- Values keep their text.
WITH a AS (UPDATE jobs SET lane = E'a"b\\c,(d) {e}' WHERE id = 20 RETURNING lane, '' AS empty, NULL::text AS nothing, 'NULL' AS word)
 UPDATE jobs SET lane = concat_ws('|', a.lane, empty, nothing, word) FROM a WHERE id IN (21, 22, 23) RETURNING jobs.lane, empty, nothing, word

-- Reference and plain tables.
WITH a AS (UPDATE lanes SET jobs = 1 WHERE name = 'lane0' RETURNING name), t AS (UPDATE tallies SET n = n + 1), j AS (UPDATE jobs SET rank = 0 WHERE lane IN (TABLE a))
 UPDATE lanes SET jobs = 2 WHERE name IN (SELECT lane FROM jobs WHERE rank > 0) RETURNING *
WITH a AS (INSERT INTO lanes VALUES ('lane1', 5), ('lane2', 5) ON CONFLICT DO NOTHING RETURNING name) UPDATE lanes SET jobs = jobs + (SELECT count(*) FROM a)
SELECT * FROM lanes, tallies, LATERAL (SELECT count(*) FROM jobs WHERE lane = lanes.name AND rank = 0) j

-- Foreign keys and triggers wait for the last write, and triggers fire in the order of the writes.
CREATE TABLE carts (id int PRIMARY KEY, items bigint)
CREATE TABLE items (cart int REFERENCES carts, n int, buyer int REFERENCES users)
CREATE TABLE log (n serial, what text)
sluice: SELECT create_distributed_table('carts', 'id'), create_distributed_table('items', 'cart')
WITH i AS (INSERT INTO items SELECT g / 2, g, 20 + g FROM generate_series(2, 9) g RETURNING *), c AS (INSERT INTO carts SELECT DISTINCT cart FROM i)
 INSERT INTO users SELECT buyer FROM i
error: WITH i AS (INSERT INTO items SELECT g, g FROM generate_series(11, 19) g RETURNING cart) INSERT INTO carts SELECT cart FROM i WHERE cart <> 15
error: WITH i AS (INSERT INTO items VALUES (11, 1, 40), (12, 1, 41) RETURNING *), c AS (INSERT INTO carts SELECT cart FROM i) INSERT INTO users VALUES (40)
WITH c AS (DELETE FROM carts WHERE id < 4 RETURNING id) DELETE FROM items WHERE cart IN (TABLE c)
CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE carts SET items = (SELECT count(*) FROM items WHERE cart = NEW.id) WHERE id = NEW.id; RETURN NULL; END $$
CREATE TRIGGER recount AFTER INSERT ON carts FOR EACH ROW EXECUTE FUNCTION recount()
WITH c AS (INSERT INTO carts SELECT generate_series(21, 26) RETURNING id) INSERT INTO items SELECT id, g FROM c, generate_series(1, id - 20) g
TABLE carts
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 INSERT INTO log (what) SELECT concat_ws(' ', tg_when, tg_table_name, NEW, CASE tg_when WHEN 'AFTER' THEN count(*) END) FROM items; RETURN NEW; END $$
CREATE TRIGGER note AFTER INSERT ON carts FOR EACH ROW EXECUTE FUNCTION note()
CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()
CREATE TRIGGER early BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()
WITH c AS (INSERT INTO carts SELECT generate_series(31, 36) RETURNING id) INSERT INTO items SELECT id, 1 FROM c ORDER BY id DESC
WITH c AS (INSERT INTO carts VALUES (41), (42), (43)) INSERT INTO items VALUES (43, 1), (41, 2), (42, 3), (41, 4)
SELECT what FROM log ORDER BY n

-- In stored code, and under a handler.
CREATE FUNCTION transfer(source int, amount int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
 WITH paid AS (UPDATE users SET credits = credits - amount WHERE id = source RETURNING 1) UPDATE users SET credits = credits + 60 / amount FROM paid WHERE id < 6;
 GET DIAGNOSTICS n = ROW_COUNT; RETURN n; EXCEPTION WHEN division_by_zero THEN RETURN 'nothing'; END $$
SELECT transfer(1, 5), transfer(2, 0), transfer(3, 6)
BEGIN ISOLATION LEVEL READ COMMITTED
SAVEPOINT s
error: WITH a AS (UPDATE users SET credits = 0 WHERE id > 2 RETURNING id) UPDATE users SET credits = 1 / (id - 2) WHERE id NOT IN (TABLE a)
ROLLBACK TO s
WITH a AS (UPDATE users SET credits = (SELECT max(rank) FROM jobs) WHERE id = 2 RETURNING id), b AS (INSERT INTO users VALUES (50, 'u3'), (51, 'new') ON CONFLICT (email) DO UPDATE SET credits = -1)
 UPDATE users SET credits = credits + (SELECT count(*) FROM users WHERE credits > 900) WHERE id NOT IN (TABLE a) AND id <> 3
COMMIT
sluice: EXPLAIN WITH a AS (UPDATE users SET credits = 0 WHERE id = 1) UPDATE users SET credits = 1
TABLE users

-- Rows that change shards arrive only after the statement.
WITH m AS (UPDATE items SET cart = 4 WHERE cart = 26 RETURNING n), a AS (UPDATE jobs SET rank = 1 WHERE id IN (TABLE m)) UPDATE jobs SET rank = 2 WHERE id < 9
refused: WITH m AS (UPDATE users SET id = id + 100 WHERE id = 51) UPDATE users SET credits = 0
TABLE items
TABLE jobs
