-- What only the gateway knows of a session: the settings that it enforces itself, the ends of the connection and the client's text. It sends them
-- with the clock, to statements that may ask. As for nextval, the planner puts these bodies in place of the built-in functions.

CREATE FUNCTION sluice.session_value(name text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN convert_from(decode(sluice.told(6), 'hex'), 'UTF8')::json ->> lower(name COLLATE "C");

-- Whether the running code has given one of those settings a value of its own. The node itself sets the transaction's modes.
CREATE FUNCTION sluice.set_by_code(setting_name text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
  RETURN lower(setting_name COLLATE "C") ~ 'timeout$'
    AND EXISTS (SELECT FROM pg_show_all_settings() s WHERE s.name = lower(setting_name COLLATE "C") AND s.source = 'session');

-- For a constant name the planner leaves only one branch. The gateway marks a value to learn whether code sets it again.
CREATE FUNCTION sluice.setting(name text, missing_ok boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE WHEN lower(name COLLATE "C") = ANY (:SESSION_SETTINGS::text[]) AND NOT sluice.set_by_code(name)
    THEN coalesce(sluice.session_value(name), sluice.backend_setting(name, missing_ok))
    ELSE replace(sluice.backend_setting(name, missing_ok), :SETTING_MARK, '') END;

-- A body that used its argument twice would not always be put in place.
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.setting($1, false);
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.setting($1, $2);

CREATE OR REPLACE FUNCTION pg_catalog.inet_client_addr() RETURNS inet LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.session_value('client address')::inet;
CREATE OR REPLACE FUNCTION pg_catalog.inet_client_port() RETURNS integer LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.session_value('client port')::integer;
CREATE OR REPLACE FUNCTION pg_catalog.inet_server_addr() RETURNS inet LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.session_value('server address')::inet;
CREATE OR REPLACE FUNCTION pg_catalog.inet_server_port() RETURNS integer LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.session_value('server port')::integer;

CREATE FUNCTION sluice.backend_query() RETURNS text LANGUAGE internal PARALLEL RESTRICTED AS 'current_query';

-- A long text comes between underscores. It is decoded once, and kept where now() and its kin do not copy it.
-- Any role can change that setting, so the text's digest stays with the rest, which this returns.
CREATE FUNCTION pg_sluice.put_text_aside(told text) RETURNS text LANGUAGE sql
  RETURN CASE WHEN strpos(told, '_') = 0 THEN told
    WHEN set_config('sluice.long_text', convert_from(decode(split_part(told, '_', 2), 'hex'), 'UTF8'), true) IS NOT NULL
    THEN split_part(told, '_', 1) || split_part(told, '_', 3) END;

CREATE FUNCTION sluice.is_client_query(query text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
  RETURN encode(sha256(convert_to(query, 'SQL_ASCII')), 'hex') = sluice.session_value('query digest');

-- A backend that is told nothing is not running a client's statement.
CREATE FUNCTION sluice.client_query() RETURNS text LANGUAGE plpgsql PARALLEL RESTRICTED AS $$
DECLARE
  query pg_catalog.text := sluice.session_value('query');
BEGIN
  IF query IS NULL AND sluice.session_value('query digest') IS NOT NULL THEN
    query := sluice.backend_setting('sluice.long_text', true);
    IF sluice.is_client_query(query) IS NOT TRUE THEN
      RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'current_query() has lost the text of its statement', HINT = 'Leave the setting sluice.long_text alone.';
    END IF;
  ELSIF query IS NULL AND sluice.told(6) IS NOT NULL THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'current_query() cannot give a long statement to code that is only known at run time',
      HINT = 'Call it outside EXECUTE, and pass its value on with USING.';
  END IF;
  RETURN coalesce(query, sluice.backend_query());
END $$;
CREATE OR REPLACE FUNCTION pg_catalog.current_query() RETURNS text LANGUAGE sql PARALLEL RESTRICTED RETURN sluice.client_query();

-- A setting as pg_settings has it, with a duration in milliseconds.
CREATE FUNCTION sluice.listed_setting(name text, unit text, backend text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE WHEN name <> ALL (:SESSION_SETTINGS::text[]) OR sluice.told(6) IS NULL OR sluice.set_by_code(name) THEN replace(backend, :SETTING_MARK, '')
    WHEN unit = 'ms' THEN (extract(epoch FROM sluice.session_value(name)::interval) * 1000)::bigint::text
    ELSE sluice.session_value(name) END;

DO $$
DECLARE
  patience constant text := current_setting('lock_timeout');
  definition constant text := pg_get_viewdef('pg_settings');
BEGIN
  IF definition NOT LIKE '%listed_setting%' THEN
    SET LOCAL allow_system_table_mods = on;
    SET LOCAL lock_timeout = '1ms';
    EXECUTE 'CREATE OR REPLACE VIEW pg_settings AS '
      || regexp_replace(definition, '(a\.)?setting,', 'sluice.listed_setting(a.name, a.unit, a.setting) AS setting,');
    PERFORM set_config('lock_timeout', patience, true);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  NULL; -- A prepared transaction has read it, and cannot end before the shard serves. The next upgrade tries again.
END $$;

-- Spells a value so that it reads the same under any DateStyle, IntervalStyle and TimeZone.
CREATE FUNCTION sluice.spell(anyelement) RETURNS text LANGUAGE sql STABLE SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3
  AS 'SELECT $1::pg_catalog.text';

-- Converts a value to the target's type as storing it would: field by field, and without cutting what is too long.
CREATE FUNCTION sluice.assigned(value anycompatible, target anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  target := value;
  RETURN target;
END $$;
