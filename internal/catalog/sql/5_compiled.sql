-- A backend compiles a PL/pgSQL function once, and keeps the types that its declarations named under that moment's search path and role.

-- Returns the schemas that a session needs for all declarations to compile: those to have on its path, and those that it must be
-- allowed to use. It is NULL if a declaration holds a collation, or a name that several schemas have, and so may compile in several ways.
CREATE FUNCTION sluice.declared_schemas() RETURNS json LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH names AS MATERIALIZED (
    SELECT DISTINCT p.oid AS function, pronamespace, prosecdef, path,
      coalesce(word[1], lower(word[2]))::name AS head, coalesce(word[3], lower(word[4]))::name AS tail
    FROM pg_proc p LEFT JOIN unnest(proconfig) AS path ON path LIKE 'search_path=%' AND path NOT LIKE '%$user%',
      regexp_matches(prosrc, '\mdeclare\M(.*)\mbegin\M', 'i') AS declarations,
      regexp_matches(declarations[1], '(?:"([^"]+)"|([\w$]+))(?:\s*\.\s*(?:"([^"]+)"|([\w$]+)))?', 'g') AS word
    WHERE p.oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('sluice', 'pg_sluice') AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
  ), needs AS (
    SELECT names.*, nspname, typnamespace, typname = head AND path IS NULL AS searched
    FROM names JOIN pg_type ON typname IN (head, tail) JOIN pg_namespace n ON n.oid = typnamespace
    WHERE nspname <> 'pg_catalog' AND (typname = head AND coalesce(strpos(path, nspname) > 0, true) OR (nspname, typname) = (head, tail))
  )
  SELECT json_build_object(
    'path', ARRAY(SELECT DISTINCT nspname FROM needs WHERE searched),
    -- Whoever may not use a function's own schema can reach it only through a trigger elsewhere.
    'usage', ARRAY(SELECT DISTINCT nspname FROM needs WHERE NOT prosecdef AND (typnamespace <> pronamespace
      OR EXISTS (SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE tgfoid = function AND relnamespace <> pronamespace))))
  WHERE NOT EXISTS (SELECT FROM names
    WHERE path IS NULL AND (head = 'collate' OR EXISTS (SELECT FROM pg_type WHERE typname = head OFFSET 1)))
$$;

-- Whether the caller has what declared_schemas asks for.
CREATE FUNCTION sluice.reaches(schemas json) RETURNS boolean LANGUAGE sql STABLE
  RETURN schemas IS NOT NULL AND ARRAY(SELECT json_array_elements_text(schemas -> 'path')::name) <@ current_schemas(true)
    AND NOT EXISTS (SELECT FROM json_array_elements_text(schemas -> 'usage') AS s WHERE NOT has_schema_privilege(s, 'USAGE'));

-- The node calls this before a transaction runs code under another path or role than the one for which it got its backend.
CREATE FUNCTION sluice.check_compiled(schemas json) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT sluice.reaches(coalesce(schemas, sluice.declared_schemas())) THEN
    RAISE serialization_failure USING MESSAGE = 'the transaction has changed its search path, and needs another backend';
  END IF;
END $$;

-- A function is compiled again once its row has changed. A transaction that changes the
-- schema needs that if it is on a backend where others have compiled the old types.
CREATE FUNCTION sluice.recompile(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_proc SET proname = proname WHERE oid >= 16384 AND NOT sluice.is_own(tableoid, ctid, xmin)
    AND pronamespace NOT IN ('sluice'::regnamespace, 'pg_catalog'::regnamespace) AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql');
END $$;
