-- Foreign keys whose rows lie on other shards than their parents.
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public
SET search_path = crossing_keys, public
CREATE TABLE person (id int PRIMARY KEY, nick citext UNIQUE, sponsor int REFERENCES person ON DELETE SET NULL, best bigint)
CREATE TABLE post (id bigint PRIMARY KEY, topic int, author int NOT NULL REFERENCES person ON DELETE CASCADE, signed citext REFERENCES person (nick) ON UPDATE CASCADE)
CREATE TABLE reply (id int PRIMARY KEY, post int REFERENCES post ON DELETE CASCADE ON UPDATE CASCADE, above int REFERENCES reply ON DELETE CASCADE)
CREATE TABLE pin (post bigint REFERENCES post ON UPDATE CASCADE ON DELETE RESTRICT)
CREATE TABLE flag (name text PRIMARY KEY, post bigint DEFAULT 1 REFERENCES post ON DELETE SET DEFAULT)
CREATE TABLE vote (k int, flag text REFERENCES flag ON DELETE CASCADE ON UPDATE SET NULL)
ALTER TABLE person ADD FOREIGN KEY (best) REFERENCES post DEFERRABLE INITIALLY DEFERRED
INSERT INTO person SELECT g, 'N' || g, nullif(g - 1, 0) FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('reply', 'id')
sluice: SELECT create_distributed_table('person', 'id')
sluice: SELECT create_distributed_table('post', 'topic')
sluice: SELECT create_distributed_table('pin', 'post')
sluice: SELECT create_distributed_table('vote', 'k')
INSERT INTO post SELECT g, g % 5, 1 + g % 12, 'n' || 1 + g % 12 FROM generate_series(1, 36) g
INSERT INTO reply SELECT g, g, nullif(g - 1, 0) FROM generate_series(1, 9) g
INSERT INTO reply SELECT g, g FROM generate_series(10, 36) g
INSERT INTO flag VALUES ('a', 14), ('b', 15), ('c', 1)
INSERT INTO vote SELECT g, chr(97 + g % 3) FROM generate_series(1, 12) g
INSERT INTO pin VALUES (20), (NULL)
error: INSERT INTO post VALUES (100, 1, 99)
error: INSERT INTO post VALUES (100, 1, 1, 'nobody')
error: INSERT INTO reply VALUES (100, 99)
error: INSERT INTO flag VALUES ('x', 99)
error: INSERT INTO vote VALUES (1, 'x')
error: UPDATE post SET author = 99 WHERE id = 3
error: UPDATE person SET id = 99 WHERE id = 1 AND false OR 1 / (id - id) = 1
error: UPDATE person SET best = 99 WHERE id = 1
error: DELETE FROM post WHERE id = 20
error: DELETE FROM person WHERE id = 9
error: DELETE FROM post WHERE id = 1
UPDATE post SET id = 200 WHERE id = 20
UPDATE post SET id = id + 100 WHERE id BETWEEN 30 AND 36
UPDATE person SET nick = 'Renamed' WHERE id = 2
UPDATE person SET nick = 'RENAMED' WHERE id = 2
UPDATE flag SET name = 'z' WHERE name = 'b'
DELETE FROM flag WHERE name = 'c'
DELETE FROM person WHERE id = 3 RETURNING *
TABLE person
TABLE post
TABLE reply
TABLE flag
UPDATE vote SET k = k + 100 WHERE k < 6
TABLE vote
INSERT INTO reply VALUES (101, NULL, 102), (102, NULL, 103), (103, NULL, 101)
DELETE FROM reply WHERE id = 102
WITH p AS (INSERT INTO post VALUES (300, 1, 1) RETURNING id) INSERT INTO reply SELECT 300, id FROM p
INSERT INTO post VALUES (300, 2, 1) ON CONFLICT (id) DO UPDATE SET author = 4
error: INSERT INTO post VALUES (300, 2, 1) ON CONFLICT (id) DO UPDATE SET author = 3
TABLE reply

-- Deferred, and in a circle
BEGIN
INSERT INTO person VALUES (50, NULL, NULL, 500)
INSERT INTO post VALUES (500, 3, 50)
COMMIT
BEGIN
DELETE FROM post WHERE id = 500
INSERT INTO post VALUES (500, 4, 50)
SET CONSTRAINTS ALL IMMEDIATE
SAVEPOINT s
error: DELETE FROM post WHERE id = 500
ROLLBACK TO s
SET CONSTRAINTS person_best_fkey DEFERRED
UPDATE person SET best = 501 WHERE id = 50
SAVEPOINT s
error: SET CONSTRAINTS person_best_fkey IMMEDIATE
ROLLBACK TO s
UPDATE person SET best = 500 WHERE id = 50
COMMIT
BEGIN ISOLATION LEVEL READ COMMITTED
DELETE FROM post WHERE id = 500
SELECT count(*) FROM post
error: COMMIT
error: UPDATE person SET best = 7000 WHERE id = 50; UPDATE person SET nick = NULL WHERE id = 50
DELETE FROM person WHERE id = 50

-- Stored code
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF OLD.k = 9 THEN RAISE 'not 9'; END IF; RETURN OLD; END$$
CREATE TRIGGER tell BEFORE DELETE ON vote FOR EACH ROW EXECUTE FUNCTION tell()
error: DELETE FROM flag WHERE name = 'a'
CREATE FUNCTION write_post(t int, who int) RETURNS void LANGUAGE sql AS 'INSERT INTO post VALUES (600 + who, t, who)'
SELECT write_post(1, 4)
error: SELECT write_post(1, 3)
CREATE FUNCTION try_vote(t int) RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO vote VALUES (t, 'x'); EXCEPTION WHEN foreign_key_violation THEN END$$
undone: SELECT try_vote(1)
CREATE FUNCTION leave(who int) RETURNS void LANGUAGE sql AS 'DELETE FROM person WHERE id = who'
undone: SELECT leave(4)

-- Changes of the schema
CREATE TABLE note (k int, post bigint, at timestamptz, code char(3), amount numeric)
CREATE TABLE slot (k int, at timestamptz, code char(3), amount numeric, UNIQUE (at, code, amount))
sluice: SELECT create_distributed_table('note', 'k'), create_distributed_table('slot', 'k')
INSERT INTO note SELECT topic + 7, id FROM post
ALTER TABLE note ADD FOREIGN KEY (post) REFERENCES post
SELECT convalidated FROM pg_constraint WHERE conrelid = 'note'::regclass
error: INSERT INTO note VALUES (1, 999)
ALTER TABLE note DROP CONSTRAINT note_post_fkey
INSERT INTO note VALUES (1, 999)
error: ALTER TABLE note ADD CONSTRAINT later FOREIGN KEY (post) REFERENCES post
ALTER TABLE note ADD CONSTRAINT later FOREIGN KEY (post) REFERENCES post NOT VALID
error: ALTER TABLE note VALIDATE CONSTRAINT later
DELETE FROM note WHERE post = 999
BEGIN
SELECT count(*) FROM note
ALTER TABLE note VALIDATE CONSTRAINT later
ALTER TABLE note ADD CONSTRAINT again FOREIGN KEY (post) REFERENCES post
COMMIT
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'note'::regclass
ALTER TABLE note DROP CONSTRAINT again, ALTER CONSTRAINT later DEFERRABLE INITIALLY DEFERRED
ALTER TABLE note RENAME post TO about
ALTER TABLE post RENAME TO article
error: INSERT INTO note VALUES (1, 999)
ALTER TABLE note ADD FOREIGN KEY (code, amount, at) REFERENCES slot (code, amount, at) ON UPDATE CASCADE ON DELETE SET NULL (code)
INSERT INTO slot SELECT g, '2020-01-01 10:00:00.5+02', 'a', g + 0.5 FROM generate_series(1, 6) g
INSERT INTO note SELECT 7 - k, NULL, at, 'a  ', amount + 0.00 FROM slot
error: INSERT INTO note VALUES (1, NULL, '2020-01-01', 'a', 1.5)
UPDATE slot SET at = '0044-03-15 12:00+00 BC', amount = amount + 10.000 WHERE k < 3
UPDATE slot SET at = 'infinity', code = NULL WHERE k = 3
DELETE FROM slot WHERE k = 4
SELECT * FROM note WHERE about IS NULL
CREATE TABLE entry (k int, who int REFERENCES person ON DELETE CASCADE, day int) PARTITION BY RANGE (day)
CREATE TABLE entry_1 PARTITION OF entry FOR VALUES FROM (0) TO (10)
sluice: SELECT create_distributed_table('entry', 'k')
CREATE TABLE entry_2 PARTITION OF entry FOR VALUES FROM (10) TO (20)
INSERT INTO person VALUES (60), (61), (62)
INSERT INTO entry SELECT g, 60 + g % 3, g FROM generate_series(1, 19) g
error: INSERT INTO entry VALUES (1, 99, 15)
error: UPDATE entry SET who = 99, day = 15 WHERE k = 1
DELETE FROM person WHERE id = 60
ALTER TABLE entry ADD CONSTRAINT twice FOREIGN KEY (who) REFERENCES person (id) DEFERRABLE INITIALLY DEFERRED
ALTER TABLE entry DETACH PARTITION entry_2
DELETE FROM person WHERE id = 61
SELECT * FROM entry UNION ALL TABLE entry_2
TRUNCATE article CASCADE
DROP TABLE person CASCADE
INSERT INTO entry VALUES (1, 99, 1)
DROP SCHEMA crossing_keys CASCADE
