-- What belongs to the session, within larger statements.
CREATE TABLE jobs (id int PRIMARY KEY, rank int, setting text)
sluice: SELECT create_distributed_table('jobs', 'id')
INSERT INTO jobs SELECT g, 100 - g, 'calls.n' || g FROM generate_series(1, 20) g

SELECT set_config(name, value, false) FROM (VALUES ('calls.who', '4'), ('calls.team', '1'), ('calls.who', '5')) s (name, value)
SELECT set_config(setting, rank::text, false) FROM jobs WHERE id < 6
SELECT current_setting('calls.who'), current_setting('calls.team'), current_setting('calls.n3')
error: SELECT set_config(name, 'x', false) FROM (VALUES ('calls.who'), ('work_mem')) s (name)
SHOW calls.who
refused: SELECT set_config('calls.who', current_setting('calls.who') || n, false) FROM generate_series(1, 2) n

-- Each unlock tells which locks the session has.
SELECT CASE WHEN pg_try_advisory_lock(7011) THEN 'mine' END, pg_advisory_lock(7012), pg_advisory_lock_shared(7, 13), pg_try_advisory_lock(NULL::int8)
SELECT pg_advisory_unlock(7011)::int, pg_advisory_unlock(7011), pg_advisory_unlock_shared(7, $1) with 13
SELECT pg_advisory_unlock(7012)
WITH first AS MATERIALIZED (SELECT id FROM jobs ORDER BY rank LIMIT 5) SELECT id FROM first WHERE pg_try_advisory_lock(id + 7000) LIMIT 2
SELECT id, pg_try_advisory_lock(id + 7000) FROM jobs ORDER BY id LIMIT 1
SELECT id, pg_advisory_lock(id + 7000) FROM jobs WHERE id = 9
SELECT count(*) FROM (SELECT FROM jobs WHERE pg_try_advisory_lock(id + 8000) LIMIT 3) taken
SELECT count(*) FROM jobs WHERE pg_advisory_unlock(id + 8000)
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT pg_try_advisory_lock(id + 7000) FROM jobs WHERE id IN (11, 12)
ROLLBACK
SELECT id FROM jobs WHERE pg_advisory_unlock(id + 7000)
WITH RECURSIVE next AS (SELECT id, pg_try_advisory_lock(id + 7000) AS got FROM (SELECT id FROM jobs ORDER BY id LIMIT 1) j) SELECT id FROM next WHERE got
SELECT pg_advisory_unlock(7001)
CREATE FUNCTION mixed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_lock(id) FROM jobs; PERFORM pg_advisory_unlock(1); END $$
refused: SELECT mixed()

-- Stored code may ask for a plan.
CREATE FUNCTION is_planned(query text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE plan json; BEGIN
 EXECUTE 'EXPLAIN (FORMAT JSON) ' || query INTO plan; RETURN (plan -> 0 -> 'Plan' ->> 'Plan Rows')::numeric > 0; END $$
SELECT is_planned('SELECT * FROM jobs'), is_planned('SELECT * FROM jobs WHERE id = 1'), is_planned('DELETE FROM jobs RETURNING id')
error: SELECT is_planned('SELECT * FROM nowhere')
SELECT count(*) FROM jobs
