-- Code notes its SET CONSTRAINTS in a setting, and the gateway has the other shards follow. Any role can forge a note,
-- so these give their caller no new right. The format is in routine/constraints.go.

CREATE FUNCTION sluice.take_constraint_notes() RETURNS text LANGUAGE sql
  RETURN CASE WHEN sluice.backend_setting('sluice.constraints', true) <> ''
    THEN sluice.backend_setting('sluice.constraints', true) || set_config('sluice.constraints', '', true) END;

-- The statements that follow from some notes. A shard that took part in the statement leaves out the checks before
-- the last deferral, since its rows may be younger. A name is left out if only the code's own shard can find it.
CREATE FUNCTION sluice.noted_constraints(notes text, took_part boolean) RETURNS TABLE (constraints oid[], defers boolean) LANGUAGE sql STABLE
BEGIN ATOMIC
  WITH note AS (
    SELECT n, line::json -> 0 AS path, line::json -> 1 AS names, (line::json ->> 2)::boolean AS defers
    FROM string_to_table(notes, chr(10)) WITH ORDINALITY AS l (line, n) WHERE line <> ''
  )
  SELECT (SELECT array_agg((
      SELECT c.oid
      FROM json_array_elements_text(CASE wanted ->> 'Schema' WHEN '' THEN path ELSE json_build_array(wanted ->> 'Schema') END) WITH ORDINALITY AS p (schema, place)
        JOIN pg_namespace s ON nspname = schema JOIN pg_constraint c ON connamespace = s.oid AND conname = wanted ->> 'Name'
      WHERE NOT pg_is_other_temp_schema(s.oid) ORDER BY place LIMIT 1))
    FROM json_array_elements(names) AS wanted), defers
  FROM note
  WHERE defers OR NOT took_part OR NOT EXISTS (SELECT FROM note later WHERE later.n > note.n AND later.defers)
  ORDER BY n;
END;

-- The command for some constraints, or for all if those are NULL. It is empty if there are none.
CREATE FUNCTION sluice.constraints_command(constraints oid[], defers boolean) RETURNS text LANGUAGE sql STABLE
  RETURN coalesce('SET CONSTRAINTS ' || CASE WHEN constraints IS NULL THEN 'ALL'
      ELSE (SELECT string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ') FROM pg_constraint WHERE oid = ANY (constraints)) END
    || CASE WHEN defers THEN ' DEFERRED' ELSE ' IMMEDIATE' END, '');

-- Those of some constraints that the caller may name, or the others.
CREATE FUNCTION sluice.constraints_by_access(constraints oid[], may_name boolean) RETURNS oid[] LANGUAGE sql STABLE STRICT
  RETURN ARRAY(SELECT oid FROM pg_constraint WHERE oid = ANY (constraints) AND has_schema_privilege(connamespace, 'USAGE') = may_name);

-- For constraints that only the code's own role could name. Deferring runs no code, and SET CONSTRAINTS ALL gives any role as much.
CREATE FUNCTION sluice.defer_closed_constraints(constraints oid[]) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  EXECUTE sluice.constraints_command(constraints, true);
END $$;

-- IMMEDIATE runs checks, and with them users' code, so it is never followed with more rights than the caller's.
-- A shard that has not followed it must not write what those constraints cover.
CREATE FUNCTION sluice.check_unfollowed(constraints oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_constraint, unnest(ARRAY[conrelid, confrelid]) AS covered, pg_lock_status()
    WHERE oid = ANY (constraints) AND pid = sluice.backend_pid() AND mode = 'RowExclusiveLock'
      AND (relation = covered OR covered IN (SELECT relid FROM pg_partition_ancestors(relation))))
  THEN
    RAISE feature_not_supported USING HINT = 'Grant USAGE on that schema to the caller, or use SET CONSTRAINTS ALL.',
      MESSAGE = 'code has made a constraint in a closed schema IMMEDIATE, and the transaction writes its table on another shard';
  END IF;
END $$;

-- Returns the constraints that it could not follow.
CREATE FUNCTION sluice.follow_constraints(notes text, took_part boolean) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  note record;
  closed pg_catalog.oid[];
BEGIN
  FOR note IN SELECT * FROM sluice.noted_constraints(notes, took_part) LOOP
    closed := sluice.constraints_by_access(note.constraints, false);
    EXECUTE sluice.constraints_command(sluice.constraints_by_access(note.constraints, true), note.defers);
    CONTINUE WHEN closed[1] IS NULL;
    IF note.defers THEN
      PERFORM sluice.defer_closed_constraints(closed);
    ELSE
      RETURN QUERY SELECT pg_catalog.unnest(closed);
    END IF;
  END LOOP;
END $$;
