-- What only the gateway knows of a session, wherever code asks for it.
CREATE TABLE t (k int, seen text, port int DEFAULT inet_client_port(), level text DEFAULT current_setting('transaction_isolation'))
CREATE TABLE trail (port int)
CREATE FUNCTION modes() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN concat_ws(' ', current_setting('transaction_isolation'),
 current_setting('transaction_read_only'), current_setting('Transaction_Deferrable'), current_setting('default_transaction_isolation'), current_setting('statement_timeout', true)); END $$
CREATE FUNCTION named(name text) RETURNS text LANGUAGE sql STABLE RETURN current_setting(lower(upper(name)), true)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen := modes(); RETURN NEW; END $$
CREATE TRIGGER note BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION note()
sluice: SELECT create_distributed_table('t', 'k')
SET default_transaction_isolation = 'read committed'
SET statement_timeout = '1min'
SELECT modes(), named('statement_timeout'), named('datestyle'), named('no.such'), named(NULL)
INSERT INTO t (k) SELECT generate_series(1, 12)
SELECT seen, level, port IS NOT DISTINCT FROM inet_client_port(), count(*) FROM t GROUP BY 1, 2, 3
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY, DEFERRABLE
SELECT DISTINCT modes(), current_setting('transaction_' || CASE WHEN k > 0 THEN 'isolation' END) FROM t
SELECT name, setting FROM pg_settings WHERE name IN ('transaction_isolation', 'transaction_deferrable', 'default_transaction_isolation', 'statement_timeout', 'DateStyle')
COMMIT
CREATE FUNCTION shown(OUT level text) LANGUAGE plpgsql AS $$ BEGIN SHOW transaction_isolation INTO level; END $$
refused: SELECT shown()

-- Numbers in settings.
SET statement_timeout = '0100000'
SHOW statement_timeout
SET statement_timeout = '0x10s'
SHOW statement_timeout
SET statement_timeout = '010.51min'
SHOW statement_timeout
SET statement_timeout = '1e4'
SHOW statement_timeout
error: SET statement_timeout = '09'
error: SET statement_timeout = '1_000'
RESET statement_timeout

-- A prepared statement keeps the values that its literals had.
CREATE TABLE days (day date, at timestamptz)
sluice: SELECT create_distributed_table('days', 'day')
SET timezone = 'Asia/Tokyo'
PREPARE put (int) AS INSERT INTO days VALUES ('01/02/2020', '2020-01-02 10:00'), (date '03/04/2020' + $1, timestamptz '2020-01-02')
PREPARE get AS SELECT at - '2020-01-02 09:00', '01/02/2020' AS word, interval '-1 2:00' = '-1 +2:00', interval '1' day = '24h', json_build_object('1', '2'), '{01/02/2020}'::date[]
 FROM days WHERE day = '01/02/2020' GROUP BY at - '2020-01-02 09:00'
PREPARE late AS SELECT '12/31/2020'::date
SET timezone = 'UTC'
SET datestyle = 'ISO, DMY'
EXECUTE put (0)
BEGIN
SELECT * FROM days
SET intervalstyle = sql_standard
EXECUTE get
SET timezone = 'America/Lima'
EXECUTE get
EXECUTE put (1)
EXECUTE late
SELECT * FROM days
COMMIT
SET search_path = told, public
EXECUTE put (2)
SELECT * FROM days
RESET datestyle

BEGIN
CREATE FUNCTION add() RETURNS int LANGUAGE sql AS 'INSERT INTO trail (port) VALUES (1) RETURNING 1'
DECLARE c CURSOR FOR SELECT add()
SELECT count(*) FROM trail
FETCH c
SELECT count(*) FROM trail
ROLLBACK

-- An interval's fields say how its text is read.
RESET intervalstyle
PREPARE spans AS SELECT interval '-1' day, interval '-2' year, interval '-1 2' day to hour, '-1 2:03'::interval minute to second, interval '-1day 2hours', interval '-1-2'
SET intervalstyle = sql_standard
EXECUTE spans
PREPARE standard AS SELECT interval '-1 2' day to hour, interval '-3' hour
RESET intervalstyle
EXECUTE standard

-- Code sees the timeouts that it has set itself.
CREATE FUNCTION patient() RETURNS text LANGUAGE sql SET statement_timeout = 0 AS $$ SELECT current_setting('statement_timeout') $$
CREATE FUNCTION hasty() RETURNS text LANGUAGE plpgsql AS $$ BEGIN SET LOCAL statement_timeout = '50s'; RETURN current_setting('statement_timeout'); END $$
CREATE FUNCTION asking() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('statement_timeout') $$
SET statement_timeout = '2min'
BEGIN
SELECT patient(), asking()
SELECT hasty()
SELECT asking()
SET LOCAL statement_timeout = '3min'
SELECT asking() FROM generate_series(1, 2)
SELECT DISTINCT asking() FROM days
COMMIT
SELECT asking()
RESET statement_timeout
