-- ALTER DATABASE ... SET. The settings lie in sluice.role_settings, under role 0.
--
-- A plain pg_dump leaves a database's settings out, but not a schema's labels. So one schema, public if
-- there is one, has a copy of them as its label, and restoring that label sets them again.

-- Whoever may grant CREATE on the database counts as its owner. The real owner is the superuser,
-- because an owner's function could change the settings on one shard alone.
CREATE FUNCTION sluice.lend_database() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_database SET datdba = (SELECT oid FROM pg_authid WHERE rolname = sluice.actor())
  WHERE datname = current_database() AND has_database_privilege(sluice.actor(), oid, 'CREATE WITH GRANT OPTION');
$$;

CREATE FUNCTION sluice.collect_database() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_database SET datdba = 'postgres'::regrole WHERE datname = current_database();
$$;

CREATE FUNCTION sluice.label_database() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  wanted text := (SELECT 'database settings ' || to_json(settings) FROM sluice.role_settings WHERE role = 0);
  holder oid;
BEGIN
  IF wanted IS NOT NULL THEN
    holder := (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|(information_schema|sluice)$)' ORDER BY nspname <> 'public', nspname LIMIT 1);
  END IF;
  DELETE FROM pg_seclabel WHERE classoid = 'pg_namespace'::regclass AND provider = 'sluice' AND (objoid, label) IS DISTINCT FROM (holder, wanted);
  INSERT INTO pg_seclabel SELECT holder, 'pg_namespace'::regclass, 0, 'sluice', wanted
    WHERE holder IS NOT NULL AND NOT EXISTS (SELECT FROM pg_seclabel WHERE objoid = holder AND classoid = 'pg_namespace'::regclass);
END $$;

-- The values need no check here: a gateway checks them at each login, with the rights of the role that logs in.
CREATE FUNCTION sluice.restore_database(settings json, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  database pg_database := (SELECT d FROM pg_database d WHERE datname = current_database());
  given text[] := ARRAY(SELECT s FROM json_array_elements_text(settings) AS s WHERE s LIKE '_%=%');
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.check_declaration(database.datdba, 'database ' || database.datname, sluice.actor());
  WITH old AS (DELETE FROM pg_db_role_setting WHERE setrole = 0 AND setdatabase = database.oid RETURNING setconfig)
  SELECT given || ARRAY(SELECT s FROM old, unnest(setconfig) AS s
    WHERE lower(split_part(s, '=', 1)) NOT IN (SELECT lower(split_part(g, '=', 1)) FROM unnest(given) AS g)) INTO given;
  INSERT INTO pg_db_role_setting SELECT database.oid, 0, given WHERE given <> '{}';
END $$;

-- has_database_privilege, less the CONNECT that only backends have. As for nextval, the planner puts these bodies in place of the built-in functions.
CREATE FUNCTION sluice.backend_database_privilege(name, text, text) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'has_database_privilege_name_name';
CREATE FUNCTION sluice.backend_database_privilege(name, oid, text) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'has_database_privilege_name_id';
CREATE FUNCTION sluice.backend_database_privilege(oid, text, text) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'has_database_privilege_id_name';
CREATE FUNCTION sluice.backend_database_privilege(oid, oid, text) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'has_database_privilege_id_id';

CREATE FUNCTION sluice.database_privilege(role anyelement, database anycompatible, privileges text) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  granted boolean := sluice.backend_database_privilege(role, database, privileges);
  named boolean := pg_typeof(role) = 'name'::regtype;
  grantee oid := coalesce((SELECT oid FROM pg_roles WHERE CASE WHEN named THEN rolname::text ELSE oid::text END = role::text), 0);
BEGIN
  IF granted IS NOT TRUE OR sluice.may_connect(grantee) OR (SELECT rolsuper FROM pg_roles WHERE oid = grantee)
    OR NOT EXISTS (SELECT FROM pg_database WHERE datname = current_database() AND database::text IN (datname::text, oid::text)) THEN
    RETURN granted;
  END IF;
  RETURN EXISTS (SELECT FROM string_to_table(privileges, ',') AS p WHERE p !~* '^\s*connect\s*$' AND sluice.backend_database_privilege(role, database, p));
END $$;

DO $$
DECLARE
  arguments text;
BEGIN
  FOREACH arguments IN ARRAY ARRAY['name, text', 'name, oid', 'oid, text', 'oid, oid', 'text', 'oid'] LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION pg_catalog.has_database_privilege(%s, text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
      RETURN sluice.database_privilege(%s)', arguments, CASE WHEN arguments LIKE '%,%' THEN '$1, $2, $3' ELSE 'current_user, $1, $2' END);
  END LOOP;
END $$;
