-- Primary and unique keys that leave out the shard key.
CREATE TABLE patron (id bigserial PRIMARY KEY, club int, email text UNIQUE, visits int)
sluice: SELECT create_distributed_table('patron', 'club')
INSERT INTO patron (club, email) SELECT g, 'p' || g FROM generate_series(1, 12) g RETURNING *
error: INSERT INTO patron VALUES (1, 1)
error: INSERT INTO patron VALUES (1, 2)
error: INSERT INTO patron VALUES (1, 3) RETURNING id
error: INSERT INTO patron VALUES ($1, $2) with 1|4
error: INSERT INTO patron VALUES (1, NULL)
error: INSERT INTO patron VALUES (100, 5, 'p1')
error: INSERT INTO patron VALUES (100, 1, 'x'), (101, 2, 'y'), (102, 3, 'x')
error: INSERT INTO patron SELECT id + 100, club + 1, email FROM patron
error: INSERT INTO patron SELECT * FROM unnest($1::int8[], $2::int[]) with {100,101,100}|{1,2,3}
error: WITH w AS (INSERT INTO patron VALUES (1, 2) RETURNING *) SELECT count(*) FROM w, patron
error: COPY (INSERT INTO patron VALUES (1, 2) RETURNING id) TO STDOUT
error: EXPLAIN ANALYZE INSERT INTO patron VALUES (1, 2)
error: MERGE INTO patron p USING (VALUES (2)) v (club) ON p.club = v.club AND false WHEN NOT MATCHED THEN INSERT VALUES (1, v.club)
INSERT INTO patron VALUES (100, 1), (101, 2), (102, NULL)
error: UPDATE patron SET email = 'p1' WHERE club = 3
error: UPDATE patron SET email = 'same' WHERE id >= 100
UPDATE patron SET email = 'q1' WHERE id = 1
UPDATE patron SET email = 'p1' WHERE club = 3 RETURNING *
CREATE SEQUENCE turns
UPDATE patron SET visits = 0 * nextval('turns') + 0 * txid_current()
UPDATE patron SET email = email, id = id
DELETE FROM patron WHERE id >= 100
INSERT INTO patron VALUES (100, 3), (101, 4), (102, 5)
SELECT id, email, count(*) FROM patron GROUP BY id
SELECT id AS n, email, count(*) FROM patron GROUP BY 1
SELECT id AS n, email, count(*) FROM patron GROUP BY n ORDER BY n LIMIT 3
CREATE TABLE post (id int PRIMARY KEY, club int, body json)
sluice: SELECT create_distributed_table('post', 'club')
INSERT INTO post SELECT g, g % 5, '{}' FROM generate_series(1, 9) g
SELECT p.id, p.body, count(m.id) FROM post p LEFT JOIN patron m ON m.club = p.club GROUP BY p.id
SELECT p.id, p.club, count(*) FROM patron m LEFT JOIN post p ON m.club = p.club GROUP BY 1
SELECT p.id, p.club, m.email, count(*) FROM patron m JOIN post p ON m.id = p.id GROUP BY 1, m.id
SELECT * FROM patron WHERE email = 'p7' FOR UPDATE

-- A row that moves keeps its values.
UPDATE patron SET club = club + 1
error: INSERT INTO patron VALUES (1, 1)
DELETE FROM patron WHERE id = 1
INSERT INTO patron VALUES (1, 1)

-- Savepoints, and checks that are made early.
BEGIN
SET CONSTRAINTS ALL IMMEDIATE
INSERT INTO patron VALUES (200, 1)
SAVEPOINT a
INSERT INTO patron VALUES (201, 1)
DELETE FROM patron WHERE id = 2
error: INSERT INTO patron VALUES (202, 1), (200, 2)
ROLLBACK TO a
INSERT INTO patron VALUES (201, 2), (202, 3)
error: INSERT INTO patron VALUES (2, 1)
ROLLBACK TO a
SET CONSTRAINTS ALL IMMEDIATE
COMMIT
SELECT * FROM patron

-- Views, functions, triggers and cascades.
CREATE VIEW patrons AS SELECT id AS number, club, email AS address FROM patron
error: INSERT INTO patrons VALUES (1, 2)
error: UPDATE patrons SET address = 'p5' WHERE number = 1
UPDATE patrons SET address = 'v' WHERE number = 1
CREATE FUNCTION enrol(c int, n bigint) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN INSERT INTO patron VALUES (n, c); SET CONSTRAINTS ALL IMMEDIATE;
  UPDATE patron SET id = id + 1 WHERE club = c AND id = n; SET CONSTRAINTS ALL IMMEDIATE; RETURN n; END$$
SELECT enrol(1, 300)
error: SELECT enrol(2, 300)
INSERT INTO patron VALUES (300, 2)
CREATE FUNCTION invite(c int, n bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO patron VALUES (n, c)'
error: SELECT invite(club, 1000) FROM patron WHERE id < 10
SELECT invite(club, 1000 + id) FROM patron WHERE id < 10
CREATE FUNCTION wipe(c int) RETURNS void LANGUAGE sql AS 'DELETE FROM patron WHERE club = c; TRUNCATE patron'
refused: SELECT wipe(1)
CREATE TABLE tier (id int PRIMARY KEY)
CREATE TABLE card (number int PRIMARY KEY, club int, tier int UNIQUE REFERENCES tier ON DELETE CASCADE ON UPDATE CASCADE)
sluice: SELECT create_reference_table('tier'), create_distributed_table('card', 'club')
INSERT INTO tier VALUES (1), (2)
INSERT INTO card VALUES (1, 1, 1), (2, 2, 2)
DELETE FROM tier WHERE id = 1
UPDATE tier SET id = 1
error: INSERT INTO card VALUES (1, 3, 1)
INSERT INTO card VALUES (1, 3)
CREATE TABLE club (id int PRIMARY KEY)
CREATE TABLE locker (number int PRIMARY KEY, club int REFERENCES club ON DELETE CASCADE, UNIQUE (club, number))
sluice: SELECT create_distributed_table('club', 'id'), create_distributed_table('locker', 'club')
CREATE FUNCTION furnish() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO locker VALUES (NEW.id % 10, NEW.id); RETURN NULL; END$$
CREATE TRIGGER furnish AFTER INSERT ON club FOR EACH ROW EXECUTE FUNCTION furnish()
INSERT INTO club SELECT generate_series(1, 9)
error: INSERT INTO club SELECT generate_series(11, 19)
DELETE FROM club
INSERT INTO club SELECT generate_series(11, 19)

-- ON CONFLICT may use the keys that have the shard key.
INSERT INTO locker VALUES (1, 11) ON CONFLICT (club, number) DO UPDATE SET number = 21 RETURNING *
error: INSERT INTO locker VALUES (2, 12) ON CONFLICT ON CONSTRAINT locker_club_number_key DO UPDATE SET number = 21
refused: INSERT INTO patrons VALUES (2, 13) ON CONFLICT (number) DO NOTHING
CREATE FUNCTION quietly(c int) RETURNS void LANGUAGE sql AS 'INSERT INTO locker VALUES (2, c) ON CONFLICT DO NOTHING'
undone: SELECT quietly(13)
CREATE FUNCTION guardedly(c int) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM enrol(c, 1); EXCEPTION WHEN SQLSTATE '23505' THEN END$$
refused: SELECT guardedly(13)
CREATE OR REPLACE FUNCTION guardedly(c int) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM enrol(c, 1); EXCEPTION WHEN division_by_zero OR OTHERS THEN END$$
refused: SELECT guardedly(13)
CREATE OR REPLACE FUNCTION guardedly(c int) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM enrol(c, 400) / 0; EXCEPTION WHEN division_by_zero THEN END$$
SELECT guardedly(13)
INSERT INTO patron VALUES (400, 1), (401, 2)

-- Partial indexes, expressions and nulls.
CREATE TABLE sale (buyer int, "New" text, listing int, state text, a int, b int, UNIQUE NULLS NOT DISTINCT (a, b))
sluice: SELECT create_distributed_table('sale', 'buyer')
CREATE UNIQUE INDEX sold_once ON sale ((100 / listing)) INCLUDE (buyer) WHERE state NOT IN ('it''s off', E'\\%s') AND listing <> 0
CREATE UNIQUE INDEX ON sale (lower("New") COLLATE "C" text_pattern_ops DESC)
INSERT INTO sale VALUES (1, 'Ab', 1, 'paid', 1, NULL), (2, 'Ab ', 1, 'it''s off', NULL, 1), (3, NULL, 0, 'paid', NULL, NULL), (4, NULL, 1, E'\\%s', 1, 1)
error: INSERT INTO sale VALUES (5, 'aB', 2, 'paid', 2, 2)
error: INSERT INTO sale VALUES (5, 'c', 2, 'paid', 1, NULL)
error: INSERT INTO sale VALUES (5, 'c', 2, 'paid')
error: UPDATE sale SET state = 'paid' WHERE buyer = 2
UPDATE sale SET state = NULL WHERE buyer = 1
UPDATE sale SET state = 'paid' WHERE buyer = 2

-- Equal values that are spelled differently.
CREATE TYPE hue AS ENUM ('red', 'green')
CREATE DOMAIN shade AS hue
CREATE TABLE sample (k text, n numeric UNIQUE, c bpchar UNIQUE, v varchar(9) UNIQUE, h shade UNIQUE, t timestamptz UNIQUE, d date UNIQUE, y bytea UNIQUE,
  u uuid UNIQUE, i cidr UNIQUE, m macaddr UNIQUE, w time UNIQUE, s timestamp UNIQUE, o bool UNIQUE, x int2, g int GENERATED ALWAYS AS (x / 10) STORED UNIQUE)
sluice: SELECT create_distributed_table('sample', 'k')
INSERT INTO sample VALUES ('1', 1.50, 'a ', 'a ', 'red', '2024-01-01 00:00Z', '2024-02-03', 'a', 'a0eebc999c0b4ef8bb6d6bb9bd380a11', '10.1', '0800.2b01.0203', '1:00 pm', 'infinity', true, 11)
SET timezone = 'Asia/Tokyo'; SET datestyle = 'German'; SET bytea_output = escape
error: INSERT INTO sample (k, n) VALUES ('2', 1.5)
error: INSERT INTO sample (k, c) VALUES ('2', 'a')
INSERT INTO sample (k, v) VALUES ('2', 'a')
error: INSERT INTO sample (k, h) VALUES ('2', 'red')
error: INSERT INTO sample (k, t) VALUES ('2', '2024-01-01 09:00')
error: INSERT INTO sample (k, d) VALUES ('2', '2024-02-03')
error: INSERT INTO sample (k, y) VALUES ('2', '\x61')
error: INSERT INTO sample (k, u) VALUES ('2', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11')
error: INSERT INTO sample (k, i) VALUES ('2', '10.1.0.0/16')
error: INSERT INTO sample (k, m) VALUES ('2', '08:00:2b:01:02:03')
error: INSERT INTO sample (k, w) VALUES ('2', '13:00')
error: INSERT INTO sample (k, s) VALUES ('2', 'infinity')
error: INSERT INTO sample (k, o) VALUES ('2', 'yes')
error: INSERT INTO sample (k, x) VALUES ('2', 12)
RESET timezone; RESET datestyle; RESET bytea_output
CREATE UNIQUE INDEX one_red ON sample ((1)) WHERE h::hue = 'red'
ALTER TYPE hue RENAME VALUE 'red' TO 'pink'
ALTER TYPE hue RENAME VALUE 'green' TO 'red'
error: INSERT INTO sample (k, h) VALUES ('2', 'pink')
INSERT INTO sample (k, h) VALUES ('2', 'red')

CREATE TABLE flag (k int, h hue)
sluice: SELECT create_distributed_table('flag', 'k')
CREATE UNIQUE INDEX one_pink ON flag ((1)) WHERE h = 'pink'
ALTER TYPE hue RENAME VALUE 'pink' TO 'rose'
TRUNCATE flag
ALTER TYPE hue RENAME TO tint
TRUNCATE flag
error: INSERT INTO flag VALUES (1, 'rose'), (2, 'rose')
CREATE UNIQUE INDEX ON flag (h) WHERE h <> 'rose'
DO $$BEGIN EXECUTE 'ALTER TYPE tint RE' || 'NAME VALUE ''rose'' TO ''ruby'''; END$$
error: INSERT INTO flag VALUES (1, 'red'), (2, 'red')

-- Partitions.
CREATE TABLE booking (id int, day int, venue int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
CREATE TABLE booking_1 PARTITION OF booking FOR VALUES FROM (0) TO (10)
INSERT INTO booking VALUES (1, 1, 1)
sluice: SELECT create_distributed_table('booking', 'venue')
CREATE TABLE booking_2 PARTITION OF booking FOR VALUES FROM (10) TO (20)
CREATE TABLE booking_3 (venue int, day int NOT NULL, id int NOT NULL)
INSERT INTO booking_3 VALUES (1, 21, 1)
ALTER TABLE booking ATTACH PARTITION booking_3 FOR VALUES FROM (20) TO (30)
INSERT INTO booking VALUES (1, 11, 2)
error: INSERT INTO booking VALUES (1, 1, 2)
error: INSERT INTO booking_2 VALUES (1, 11, 1)
error: UPDATE booking SET day = 21 WHERE venue = 2
UPDATE booking SET day = 22 WHERE venue = 2
INSERT INTO booking VALUES (1, 11, 1)
INSERT INTO booking VALUES (1, 11, 1) ON CONFLICT DO NOTHING
ALTER TABLE booking DETACH PARTITION booking_3
error: INSERT INTO booking_3 VALUES (1, 22, 1)
TRUNCATE booking
INSERT INTO booking VALUES (1, 1, 2)

-- While shards share a sequence, no script can use lastval.
DROP SCHEMA global_keys CASCADE
