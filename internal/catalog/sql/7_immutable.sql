-- Whether a partition's key gives all sessions the same values. Users' functions are often IMMUTABLE only under the settings
-- that their application always has. A node does not know those, so it must not compute such values in a session's place.

-- Whether code has a name as a word of its own. One that follows a schema's name counts only if qualified is true.
CREATE FUNCTION sluice.has_word(code text, name text, qualified boolean) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN strpos(lower(code), lower(name)) > 0 AND CASE WHEN name !~ '\w' THEN true ELSE translate(code, '"', '') ~*
    (CASE WHEN qualified THEN '(?<!\w)' ELSE '(?<![\w.])' END || regexp_replace(translate(name, '"', ''), '\W', '.', 'g') || '(?!\w)') END;

-- Returns a word by which these functions, or those that they may call, can depend on the session: one that asks about it,
-- or that might mean something else under another search path than that of these schemas.
CREATE FUNCTION sluice.session_word(functions oid[], schemas name[]) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE names AS MATERIALIZED (
    SELECT name, nspname, function FROM (
      SELECT proname, pronamespace, oid FROM pg_proc
      UNION ALL SELECT oprname, oprnamespace, oprcode::oid FROM pg_operator
      UNION ALL SELECT typname, typnamespace, NULL FROM pg_type -- tables too
      UNION ALL SELECT collname, collnamespace, NULL FROM pg_collation
      UNION ALL SELECT cfgname, cfgnamespace, NULL FROM pg_ts_config
      UNION ALL SELECT dictname, dictnamespace, NULL FROM pg_ts_dict
    ) AS objects (name, schema, function) JOIN sluice.user_schemas s ON s.oid = schema
  ), code AS NOT MATERIALIZED (
    SELECT oid, concat(prosrc, pg_get_function_sqlbody(oid)) AS body, prosqlbody IS NOT NULL AS bound,
      EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting ^@ 'search_path=') AS own_path
    FROM pg_proc WHERE prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('internal', 'c'))
  ), called AS (
    SELECT * FROM code WHERE oid = ANY (functions)
    UNION SELECT callee.oid, callee.body, callee.bound, callee.own_path OR called.own_path
    FROM called, code callee
    WHERE callee.oid = ANY (ARRAY(SELECT function FROM names WHERE sluice.has_word(called.body, name, true)))
  )
  SELECT word FROM called, unnest('{current_setting, show, session_user, current_schema, current_schemas}'::text[]) word
  WHERE sluice.has_word(body, word, true)
  UNION ALL SELECT name FROM called, names WHERE NOT bound AND NOT own_path AND sluice.has_word(body, name, false)
  GROUP BY name HAVING count(DISTINCT nspname) > 1 OR min(nspname) <> ALL (schemas)
  LIMIT 1;
$$;

-- The functions in SQL or a procedural language that stored expressions call, apart from PostgreSQL's own.
CREATE FUNCTION sluice.users_functions(trees text) RETURNS oid[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT p.oid FROM regexp_matches(trees, 'funcid (\d+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid
    JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND lanname NOT IN ('internal', 'c'));

-- Fails unless a table's rows give all sessions the same list of values. Trees has that as PostgreSQL stores it.
-- This can miss a dependence, so nothing is stored on its word.
CREATE FUNCTION sluice.require_same_for_all(target regclass, trees text, list text) RETURNS void LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET constraint_exclusion = off SET enable_indexscan = off SET enable_bitmapscan = off
  SET timezone = '<-13>+13' SET datestyle = 'ISO, MDY' SET intervalstyle = postgres SET bytea_output = hex
  SET default_text_search_config = 'pg_catalog.english' AS $$
DECLARE
  functions CONSTANT oid[] := sluice.users_functions(trees);
  path CONSTANT text := sluice.usual_path(target);
  digest CONSTANT text := format($sql$SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.encode(pg_catalog.record_send(
    ROW(ctid, %s)), 'hex'), 0)) FROM ONLY %s$sql$, list, target);
  word text;
  west text;
  east text;
BEGIN
  IF functions = '{}' OR NOT (SELECT relispopulated FROM pg_class WHERE oid = target) THEN
    RETURN;
  END IF;
  word := sluice.session_word(functions, sluice.run_as_owner(target, 'SELECT pg_catalog.current_schemas(false)', path)::name[]);
  IF word IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('its function may depend on the session, through the name %I', word);
  END IF;

  -- No word shows a cast that asks for the time zone. So the rows are read in zones beyond both ends of the map, and in two styles.
  west := sluice.run_as_owner(target, digest, path);
  SET LOCAL timezone = '<+1501>-15:01';
  SET LOCAL datestyle = 'SQL, DMY';
  SET LOCAL intervalstyle = iso_8601;
  SET LOCAL bytea_output = escape;
  SET LOCAL default_text_search_config = 'pg_catalog.simple';
  BEGIN
    -- A session that lacks some schema may get PostgreSQL's function in place of one there.
    east := sluice.run_as_owner(target, digest, 'pg_catalog');
  EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
    east := sluice.run_as_owner(target, digest, path);
  END;
  IF east IS DISTINCT FROM west THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'its function depends on the session''s settings';
  END IF;
END $$;

REVOKE EXECUTE ON FUNCTION sluice.has_word, sluice.session_word, sluice.users_functions, sluice.require_same_for_all(regclass, text, text) FROM PUBLIC;
