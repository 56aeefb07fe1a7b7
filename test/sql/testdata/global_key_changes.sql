-- DDL on tables whose keys leave out the shard key.
CREATE TABLE badge (id int PRIMARY KEY, door int, code varchar(9), color int)
INSERT INTO badge SELECT g, g, 'c' || g, g % 11 FROM generate_series(1, 12) g
sluice: SELECT create_distributed_table('badge', 'door')
error: INSERT INTO badge VALUES (1, 2)
error: ALTER TABLE badge ADD UNIQUE (color)
ALTER TABLE badge ADD UNIQUE (code)
error: INSERT INTO badge VALUES (20, 2, 'c1')

-- Names.
ALTER TABLE badge RENAME code TO pin
ALTER TABLE badge RENAME CONSTRAINT badge_code_key TO one_pin
ALTER TABLE badge RENAME TO pass
error: INSERT INTO pass VALUES (20, 2, 'c1')
CREATE UNIQUE INDEX twin ON pass (pin)
ALTER TABLE pass DROP CONSTRAINT one_pin
error: INSERT INTO pass VALUES (20, 2, 'c1')
REINDEX INDEX CONCURRENTLY twin
VACUUM FULL pass
error: INSERT INTO pass VALUES (20, 2, 'c1')

-- Types and values.
ALTER TABLE pass ALTER pin TYPE text, ALTER door TYPE bigint
error: INSERT INTO pass VALUES (20, 2, 'c1')
ALTER TABLE pass ALTER id TYPE int USING id + 100
error: INSERT INTO pass VALUES (101, 2)
INSERT INTO pass VALUES (1, 2)
error: ALTER TABLE pass ALTER id TYPE bigint USING id % 100
DO $$BEGIN ALTER TABLE pass ALTER id TYPE int USING -id; END$$
error: INSERT INTO pass VALUES (-101, 2)
ALTER TABLE pass ADD serial serial UNIQUE
error: UPDATE pass SET serial = 1
error: ALTER TABLE pass ADD issued timestamptz DEFAULT now() UNIQUE
ALTER TABLE pass DROP serial
DROP INDEX CONCURRENTLY twin
INSERT INTO pass VALUES (20, 2, 'c1')
CREATE TABLE pass_copy (LIKE pass INCLUDING ALL)
sluice: SELECT create_distributed_table('pass_copy', 'color')
INSERT INTO pass_copy TABLE pass
error: INSERT INTO pass_copy SELECT id, door, pin, 2 FROM pass WHERE color = 1

-- In one transaction.
BEGIN
TRUNCATE pass
INSERT INTO pass VALUES (20, 1)
TRUNCATE pass
INSERT INTO pass VALUES (20, 2, 'a'), (21, 3, 'b')
CREATE UNIQUE INDEX ON pass (pin)
SAVEPOINT s
error: INSERT INTO pass VALUES (22, 1, 'a')
ROLLBACK TO s
ALTER TABLE pass DROP CONSTRAINT badge_pkey
INSERT INTO pass VALUES (20, 1)
ROLLBACK TO s
error: INSERT INTO pass VALUES (20, 1)
ROLLBACK
error: INSERT INTO pass VALUES (-101, 2)
DROP TABLE pass_copy

-- What is not built.
refused: DO $$BEGIN CREATE UNIQUE INDEX ON pass (color); EXCEPTION WHEN unique_violation THEN END$$
refused: CREATE UNIQUE INDEX ON pass ((id::oid))
refused: CREATE UNIQUE INDEX ON pass ((ARRAY[id::numeric]))
CREATE FUNCTION doubled(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 2 * $1
CREATE DOMAIN small AS int CHECK (doubled(VALUE) < 10)
refused: CREATE UNIQUE INDEX ON pass (id) WHERE color = ANY ('{1}'::small[])

DROP SCHEMA global_key_changes CASCADE
