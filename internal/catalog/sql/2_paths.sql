-- The search path for a table's own code, when Sluice computes its indexes' or keys' values.
--
-- A printed expression means what it should only under the path pg_catalog, under which it was printed. The bodies of the functions
-- that it calls need the path of the table's writers. So a statement is parsed under the first, and planned and run under the second.

-- Session is the client's path. A role without the owner's rights must not choose what names mean in the owner's code.
CREATE FUNCTION pg_sluice.code_path(target text, session text) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owner CONSTANT oid := (SELECT relowner FROM pg_class WHERE oid = target::regclass);
  usual CONSTANT text := sluice.usual_path(target::regclass);
BEGIN
  RETURN CASE WHEN session = '' OR NOT pg_has_role(sluice.actor(), owner, 'USAGE') THEN usual
    WHEN sluice.actor() = pg_get_userbyid(owner) THEN session || ', ' || usual ELSE usual || ', ' || session END || ', pg_temp';
END $$;

-- Changes to that path, and is true. It claims to be immutable so that the planner calls it: after all of the statement
-- has been parsed and, from a condition above a subquery, before that subquery's functions and indexes are looked into.
CREATE FUNCTION sluice.use_code_path(target text, session text) RETURNS boolean LANGUAGE sql IMMUTABLE SECURITY DEFINER
  RETURN set_config('search_path', pg_sluice.code_path(target, session), true) IS NOT NULL;

-- Returns a value that was computed from a printed default, whose operators are in those schemas.
CREATE FUNCTION sluice.within_path(value anyelement, schemas name[]) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF NOT schemas OPERATOR(pg_catalog.<@) pg_catalog.current_schemas(true) THEN
    RAISE feature_not_supported USING MESSAGE = 'across shards, a default cannot compare with an operator outside the search path',
      HINT = pg_catalog.format('Add %s to search_path.', pg_catalog.array_to_string(schemas, ', '));
  END IF;
  RETURN value;
END $$;
