-- Rows cannot swap unique values, on whatever shards they are. They can pass them on.
CREATE TABLE queue (id int PRIMARY KEY, place int UNIQUE, badge int UNIQUE)
sluice: SELECT create_distributed_table('queue', 'id')
INSERT INTO queue SELECT g, g, g FROM generate_series(1, 12) g
error: UPDATE queue SET place = 3 - place WHERE id IN (1, 2)
error: UPDATE queue SET place = 4 - place WHERE id IN (1, 3)
error: UPDATE queue SET place = 5 - place WHERE id IN (1, 4)
error: UPDATE queue SET place = place % 3 + 1 WHERE id <= 3
-- Each of the two needs the other to go first, for another key.
error: UPDATE queue SET place = CASE id WHEN 1 THEN 2 ELSE 50 END, badge = CASE id WHEN 2 THEN 1 ELSE 50 END WHERE id IN (1, 2)
error: UPDATE queue SET place = CASE id WHEN 1 THEN 3 END, badge = CASE id WHEN 3 THEN 1 END WHERE id IN (1, 3)
error: UPDATE queue SET place = 3 - place, id = id + 100 WHERE id IN (1, 2)
error: UPDATE queue SET id = 3 - id WHERE id IN (1, 2)
error: UPDATE queue SET id = 4 - id WHERE id IN (1, 3)
error: UPDATE queue SET id = 5 - id WHERE id IN (1, 4)
UPDATE queue SET place = place - 1, badge = badge - 2
UPDATE queue SET id = id - 1
WITH gone AS (DELETE FROM queue RETURNING *) INSERT INTO queue SELECT id + 100, 11 - place, badge FROM (SELECT * FROM gone ORDER BY id) sorted
TABLE queue
-- They still can when a move has changed their order.
CREATE TABLE lines (id int PRIMARY KEY, place int UNIQUE)
sluice: SELECT create_distributed_table('lines', 'id')
INSERT INTO lines SELECT g, g FROM generate_series(1, 300) g
UPDATE lines SET id = id - 1
UPDATE lines SET id = id - 1
UPDATE lines SET id = id - 1
TABLE lines
-- Not so against the order of both the rows and their values, even if no two neighbours share a shard.
CREATE TABLE steps (id int PRIMARY KEY)
CREATE TABLE rungs (k int, place int UNIQUE)
sluice: SELECT create_distributed_table('steps', 'id'), create_distributed_table('rungs', 'k')
INSERT INTO steps SELECT generate_series(13, 17)
INSERT INTO rungs SELECT g % 2 * 2, g FROM generate_series(1, 40) g
CREATE FUNCTION climbs(statement text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN true; EXCEPTION WHEN unique_violation THEN RETURN false; END $$
SELECT climbs('UPDATE steps SET id = id + 1')
SELECT climbs('UPDATE rungs SET place = place + 1')
CREATE TABLE ranks (id int, place int UNIQUE DEFERRABLE)
sluice: SELECT create_distributed_table('ranks', 'id')
INSERT INTO ranks SELECT g, g FROM generate_series(1, 8) g
UPDATE ranks SET place = 9 - place
TABLE ranks
-- A function may swap by way of a third value, which must be free.
CREATE TABLE seats (hall int, n int, ticket int UNIQUE)
sluice: SELECT create_distributed_table('seats', 'hall')
INSERT INTO seats SELECT g / 2, g % 2, g FROM generate_series(2, 17) g
CREATE FUNCTION trade(h int, spare int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  UPDATE seats SET ticket = spare WHERE hall = h AND n = 0; UPDATE seats SET ticket = 2 * h WHERE hall = h AND n = 1;
  UPDATE seats SET ticket = 2 * h + 1 WHERE hall = h AND n = 0; END $$
error: SELECT trade(1, 4)
error: SELECT trade(1, 6)
error: SELECT trade(1, 8)
SELECT trade(1, 0)
TABLE seats
-- Rows cannot swap parts of their ranges, but can pass them on.
CREATE TABLE shifts (id int, during tsrange, EXCLUDE USING gist (during WITH &&))
sluice: SELECT create_distributed_table('shifts', 'id')
INSERT INTO shifts SELECT g, tsrange('2024-01-01'::date + 2 * g, '2024-01-01'::date + 2 * g + 2) FROM generate_series(1, 8) g
error: UPDATE shifts SET during = tsrange('2024-01-01'::date + 2 * (3 - id), '2024-01-02'::date + 2 * (3 - id)) WHERE id IN (1, 2)
error: UPDATE shifts SET during = tsrange('2024-01-01'::date + 2 * (4 - id), '2024-01-02'::date + 2 * (4 - id)) WHERE id IN (1, 3)
error: UPDATE shifts SET during = tsrange('2024-01-01'::date + 2 * (5 - id), '2024-01-02'::date + 2 * (5 - id)) WHERE id IN (1, 4)
UPDATE shifts SET during = tsrange(lower(during) - interval '1 hour', upper(during) - interval '1 hour')
UPDATE shifts SET id = id + 100, during = tsrange(lower(during) - interval '1 hour', upper(during) - interval '1 hour')
TABLE shifts
