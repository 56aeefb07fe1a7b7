-- DDL after writes under a deferred key that leaves out the shard key.
CREATE TABLE seat (id int PRIMARY KEY, place int UNIQUE INITIALLY DEFERRED, tag int UNIQUE DEFERRABLE)
INSERT INTO seat SELECT g, g, g FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('seat', 'id')
BEGIN
DELETE FROM seat WHERE id = 3
ALTER TABLE seat ADD note text
INSERT INTO seat VALUES (13, NULL, NULL)
CREATE INDEX ON seat (note)
UPDATE seat SET place = 3 WHERE id = 4
ALTER TABLE seat RENAME place TO spot
DELETE FROM seat WHERE id > 10
ALTER TABLE seat ALTER spot TYPE bigint
COMMIT
error: INSERT INTO seat VALUES (20, 3)
INSERT INTO seat VALUES (20, 4), (21, 11)

-- Each key stays as it was, deferred or not.
BEGIN
DELETE FROM seat WHERE id = 20
ALTER TABLE seat DROP note
UPDATE seat SET spot = 2 WHERE id = 1
UPDATE seat SET spot = 1 WHERE id = 2
SAVEPOINT swapped
error: UPDATE seat SET tag = 2 WHERE id = 1
ROLLBACK TO swapped
INSERT INTO seat VALUES (22, 5)
error: COMMIT

-- A duplicate that is pending stops the change, and is still pending afterwards.
BEGIN
INSERT INTO seat VALUES (22, 5)
SAVEPOINT doubled
error: ALTER TABLE seat ADD late int
ROLLBACK TO doubled
error: COMMIT

BEGIN ISOLATION LEVEL REPEATABLE READ
DELETE FROM seat WHERE id = 1
ALTER TABLE seat ADD late int
INSERT INTO seat VALUES (30, 30)
ALTER TABLE seat ALTER late SET DEFAULT 1
COMMIT

BEGIN
DELETE FROM seat WHERE id = 2
TRUNCATE seat
INSERT INTO seat VALUES (1, 1), (2, 2)
DROP TABLE seat
COMMIT

CREATE TABLE stay (id int, day int, room int, UNIQUE (day, room) INITIALLY DEFERRED) PARTITION BY LIST (day)
CREATE TABLE stay_1 PARTITION OF stay FOR VALUES IN (1)
CREATE TABLE stay_2 PARTITION OF stay FOR VALUES IN (2)
sluice: SELECT create_distributed_table('stay', 'id')
BEGIN
INSERT INTO stay SELECT g, 1 + g % 2, g FROM generate_series(1, 8) g
ALTER TABLE stay ADD note text
UPDATE stay SET room = 4 WHERE id = 2
UPDATE stay SET room = 2 WHERE id = 4
COMMIT
error: INSERT INTO stay VALUES (9, 1, 4)
SELECT * FROM stay
