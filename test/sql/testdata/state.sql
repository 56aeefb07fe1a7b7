-- Code that changes the state of its backend.
CREATE TABLE tenants (k int)
sluice: SELECT create_distributed_table('tenants', 'k')
INSERT INTO tenants SELECT generate_series(1, 12)
CREATE FUNCTION for_now(v int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.now', v::text, true) $$
CREATE FUNCTION for_good(v text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM for_now(2), set_config('app.good', coalesce(v, ''), false);
 SET TIME ZONE 'Asia/Tokyo'; IF v = 'hurry' THEN SET LOCAL statement_timeout = '40s'; END IF; END $$
SET statement_timeout = '50s'
BEGIN
SELECT for_now(5)
SELECT DISTINCT current_setting('app.now') FROM tenants
SELECT for_good($1) with ann
SHOW statement_timeout
SAVEPOINT s
SELECT for_good('hurry') FROM tenants WHERE k = 7
SHOW statement_timeout
ROLLBACK TO s
SELECT DISTINCT current_setting('app.now'), current_setting('app.good') FROM tenants
COMMIT
SELECT DISTINCT current_setting('app.now'), current_setting('app.good'), timestamptz 'epoch' FROM tenants
DO $$ BEGIN PERFORM set_config('app.good', 'bob', false); END $$
SELECT DISTINCT current_setting('app.good') FROM tenants
refused: SELECT for_now(k) FROM tenants
refused: DO $$ BEGIN PERFORM set_config('app.' || 'x', '', false); END $$
CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.last', NEW.k::text, true); RETURN NEW; END $$
CREATE TRIGGER remember BEFORE UPDATE ON tenants FOR EACH ROW EXECUTE FUNCTION remember()
BEGIN
UPDATE tenants SET k = 4 WHERE k = 4
SELECT DISTINCT current_setting('app.last', true) FROM tenants
COMMIT
refused: UPDATE tenants SET k = k
DROP TRIGGER remember ON tenants

CREATE FUNCTION grab() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(77)'
CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; RETURN c; END $$
CREATE PROCEDURE in_batches() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$
refused: SELECT grab()
refused: SELECT opened()
refused: CALL in_batches()
SELECT count(*) FROM pg_stat_activity WHERE pid = pg_backend_pid()
error: SELECT pg_notify('', 'x') IS NULL

-- An extension's setting goes back to its default, and not to the empty string.
CREATE EXTENSION pg_trgm
BEGIN
SET LOCAL pg_trgm.similarity_threshold = 0.9
SELECT DISTINCT show_limit() FROM tenants
COMMIT
SELECT DISTINCT show_limit() FROM tenants

-- Collations that come with a type.
CREATE DOMAIN word AS text COLLATE "und-x-icu"
CREATE TYPE named AS (name text COLLATE "und-x-icu")
CREATE TABLE names (k int, n named)
sluice: SELECT create_distributed_table('names', 'k')
INSERT INTO names SELECT k, ROW(chr(65 + k + k % 2 * 32))::named FROM tenants
SELECT chr(65 + k + k % 2 * 32)::word::text FROM tenants ORDER BY 1
SELECT min(chr(65 + k + k % 2 * 32)::word) FROM tenants
SELECT (n).name FROM names ORDER BY 1

-- No statement names the function of an operator or domain, so the session would not learn of its setting.
CREATE FUNCTION noting(v int) RETURNS boolean LANGUAGE sql AS $$ SELECT set_config('app.noted', v::text, false) <> '' $$
CREATE FUNCTION noting_too(v int) RETURNS boolean LANGUAGE sql AS $$ SELECT noting(v) $$
refused: CREATE OPERATOR @@@ (RIGHTARG = int, FUNCTION = noting)
refused: CREATE DOMAIN noted AS int CHECK (noting_too(VALUE))
