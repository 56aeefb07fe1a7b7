-- Sluice's own statements on a user's table. Merely planning one runs users' code, such as an index's predicate, so
-- none may be planned or run as the superuser. SET ROLE would not do, since that code can undo it.

-- Locks a table's row in pg_class, and returns it. Whoever waits for such a row holds a lock that its holder needs in order
-- to update it. So callers queue at the table's row type, and the row is locked by an update, for which autovacuum can wait.
CREATE FUNCTION sluice.seize_class(target regclass) RETURNS pg_class LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT FROM pg_type WHERE oid = (SELECT reltype FROM pg_class WHERE oid = target) FOR UPDATE;
  UPDATE pg_class SET relname = relname WHERE oid = target RETURNING *;
$$;

-- Runs statements as a relation's owner, and returns the first value of the last one, which must be a query.
-- They must qualify every name, operators too: the search path is there for the users' code.
--
-- A SECURITY DEFINER function gives the role, and filling a materialized view the restrictions of PostgreSQL's own
-- maintenance: settings are put back, and no temporary object, prepared statement, held cursor or deferred
-- trigger is left for the caller to run. The view stays the superuser's, so that it is safe to read.
CREATE FUNCTION sluice.run_as_owner(target regclass, statements text, path text) RETURNS text LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $$
DECLARE
  work CONSTANT text := format('sluice.%I', 'maintenance ' || pg_current_xact_id());
  relation pg_class;
  barred pg_class;
  closed pg_namespace;
  runner regprocedure;
  result text;
BEGIN
  SELECT * INTO STRICT relation FROM pg_class WHERE oid = target;
  -- An owner may have given up rights, or be held to the policies. Only this transaction sees that lifted.
  IF relation.relforcerowsecurity OR NOT relation.relacl @> acldefault('r', relation.relowner) THEN
    barred := sluice.seize_class(target);
  END IF;
  UPDATE pg_class SET relforcerowsecurity = false, relacl = NULL WHERE oid = barred.oid;
  SELECT * INTO closed FROM pg_namespace WHERE oid = relation.relnamespace AND NOT has_schema_privilege(relation.relowner, oid, 'USAGE') FOR UPDATE;
  UPDATE pg_namespace SET nspacl = nspacl || makeaclitem(relation.relowner, nspowner, 'USAGE', false) WHERE oid = closed.oid;

  EXECUTE format('CREATE FUNCTION %s() RETURNS text LANGUAGE sql SECURITY DEFINER AS %L', work, statements);
  UPDATE pg_proc SET proowner = relation.relowner, proconfig = ARRAY['search_path=' || path, 'row_security=off']
    WHERE oid = to_regproc(work) RETURNING oid INTO STRICT runner;
  -- The caller may have turned triggers off, for its own commands.
  EXECUTE format('CREATE MATERIALIZED VIEW %s AS SELECT CASE set_config(%L, %L, true) WHEN %3$L THEN %1$s() END', work, 'session_replication_role', 'origin');
  EXECUTE 'TABLE ' || work INTO result;
  EXECUTE 'DROP MATERIALIZED VIEW ' || work;
  EXECUTE 'DROP FUNCTION ' || runner;

  UPDATE pg_namespace SET nspacl = closed.nspacl WHERE oid = closed.oid;
  UPDATE pg_class SET relforcerowsecurity = barred.relforcerowsecurity, relacl = barred.relacl WHERE oid = barred.oid;
  RETURN result;
END $$;

-- The search path under which a table's code most likely works: that of its owner's sessions, and then its own schema.
CREATE FUNCTION sluice.usual_path(target regclass) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT concat_ws(', ', coalesce((SELECT substr(s, length('search_path=') + 1) FROM sluice.role_settings, unnest(settings) s
      WHERE role IN (0, relowner) AND s ^@ 'search_path=' ORDER BY role DESC, database DESC LIMIT 1), '"$user", public'), relnamespace::regnamespace)
    FROM pg_class WHERE oid = target);
END $$;
REVOKE EXECUTE ON FUNCTION sluice.seize_class, sluice.run_as_owner, sluice.usual_path FROM PUBLIC;

-- run_as_owner for the gateway, under the session's search path. It has no SET clause in order to read that, so it qualifies its names.
CREATE FUNCTION sluice.as_owner(target regclass, statements text, token bytea) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN sluice.run_as_owner(target, statements, pg_catalog.current_setting('search_path'));
END $$;
