-- Deferrable keys and exclusion constraints that leave out the shard key.
CREATE TABLE rank (k int, place int UNIQUE DEFERRABLE, seat text, UNIQUE (seat) DEFERRABLE INITIALLY DEFERRED)
INSERT INTO rank SELECT g, g, 's' || g FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('rank', 'k')
UPDATE rank SET place = place + 1
error: UPDATE rank SET place = 2 WHERE k = 5
error: INSERT INTO rank VALUES (1, NULL, 's1')
error: INSERT INTO rank VALUES (2, NULL, 's1')
BEGIN
UPDATE rank SET seat = 's2' WHERE k = 1
SELECT k FROM rank WHERE seat = 's2'
UPDATE rank SET seat = 's1' WHERE k = 2
SET CONSTRAINTS rank_place_key DEFERRED
INSERT INTO rank VALUES (20, 5, 's4')
DELETE FROM rank WHERE k = 4
COMMIT
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO rank VALUES (21, NULL, 's7')
SAVEPOINT s
error: SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
error: COMMIT
refused: INSERT INTO rank VALUES (1, 2) ON CONFLICT DO NOTHING
ALTER TABLE rank RENAME seat TO chair
error: INSERT INTO rank VALUES (3, NULL, 's1')
TABLE rank
TRUNCATE rank
INSERT INTO rank VALUES (3, 1, 's1')
ALTER TABLE rank DROP CONSTRAINT rank_seat_key
INSERT INTO rank VALUES (4, 2, 's1')

-- Concurrent builds. PostgreSQL keeps an index that has failed.
CREATE TABLE badge (k int, code int, pad text)
sluice: SELECT create_distributed_table('badge', 'k')
INSERT INTO badge SELECT g, g, repeat('x', 500) FROM generate_series(1, 6000) g
CREATE UNIQUE INDEX CONCURRENTLY badge_code ON badge (code)
error: INSERT INTO badge VALUES (1, 5999)
error: INSERT INTO badge VALUES (2, 5999)
CREATE UNIQUE INDEX CONCURRENTLY badge_again ON badge (code)
ALTER TABLE badge ADD PRIMARY KEY USING INDEX badge_again
DROP INDEX CONCURRENTLY badge_code
UPDATE badge SET pad = NULL WHERE code = 77 RETURNING *
refused: CREATE UNIQUE INDEX CONCURRENTLY ON badge ((ARRAY[code::float8]))
error: CREATE UNIQUE INDEX CONCURRENTLY badge_rest ON badge ((code % 5999))
DROP INDEX IF EXISTS badge_rest
INSERT INTO badge VALUES (7, 6001)

CREATE EXTENSION btree_gist
CREATE TABLE stay (k int, room int, during tstzrange, nights int4range, void bool DEFAULT false, EXCLUDE USING gist (room WITH =, during WITH &&) WHERE (NOT void))
INSERT INTO stay SELECT g, g % 2, tstzrange('2020-01-01'::timestamptz + g * interval '1 day', '2020-01-03'::timestamptz + g * interval '1 day') FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('stay', 'k')
error: INSERT INTO stay VALUES (1, 0, '[2020-01-05 10:00,2020-01-05 11:00)')
error: INSERT INTO stay VALUES (2, 0, '[2020-01-05 10:00,2020-01-05 11:00)')
error: INSERT INTO stay VALUES (3, 0, '[2020-01-05 10:00,2020-01-05 11:00)')
error: INSERT INTO stay SELECT g, 5, '[2020-01-01,)' FROM generate_series(1, 2) g
INSERT INTO stay SELECT g, 0, 'empty' FROM generate_series(1, 6) g
INSERT INTO stay VALUES (1, NULL, '(,)'), (2, NULL, '(,)'), (3, 0, NULL), (4, 7, '(,)')
INSERT INTO stay VALUES (5, 0, '(,)', NULL, true)
error: UPDATE stay SET void = false WHERE void
SET timezone = 'Asia/Tokyo'
SET datestyle = 'German'
UPDATE stay SET during = tstzrange(lower(during) + interval '1 hour', upper(during)) WHERE room = 1
RESET timezone
RESET datestyle
DELETE FROM stay WHERE k = 4 AND room = 0
INSERT INTO stay VALUES (3, 0, '[2020-01-05 10:00,2020-01-05 11:00)')
UPDATE stay SET k = k + 1 WHERE room = 1
DELETE FROM stay WHERE room = 1
INSERT INTO stay VALUES (9, 1, '(,)')
UPDATE stay SET nights = int4range(k, k + 2) WHERE room IS NULL
error: ALTER TABLE stay ADD CONSTRAINT alone EXCLUDE USING gist (nights WITH &&)
UPDATE stay SET nights = int4range(k, k + 1) WHERE room IS NULL
ALTER TABLE stay ADD CONSTRAINT alone EXCLUDE USING gist (nights WITH &&) DEFERRABLE INITIALLY DEFERRED
error: INSERT INTO stay (k, nights) VALUES (3, '[2,5)')
UPDATE stay SET nights = int4range(k + 1, k + 2) WHERE room IS NULL
refused: INSERT INTO stay VALUES (1) ON CONFLICT DO NOTHING
refused: ALTER TABLE stay ADD EXCLUDE USING gist (room WITH <>, nights WITH &&)
CREATE TABLE hire (k int, car text, since date, until date, EXCLUDE USING gist (car WITH =, daterange(since, until, '[]') WITH &&), EXCLUDE (until WITH =))
sluice: SELECT create_distributed_table('hire', 'k')
INSERT INTO hire VALUES (1, 'a', '2020-01-01', '2020-01-05')
error: INSERT INTO hire VALUES (2, 'a', '2020-01-05', '2020-01-06')
error: INSERT INTO hire VALUES (3, 'b', '2020-01-05', '2020-01-05')
TABLE stay
DROP SCHEMA global_key_kinds CASCADE
