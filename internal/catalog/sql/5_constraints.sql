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

CREATE FUNCTION sluice.may_name_constraints(constraints oid[]) RETURNS boolean LANGUAGE sql STABLE
  RETURN NOT EXISTS (SELECT FROM pg_constraint WHERE oid = ANY (constraints) AND NOT has_schema_privilege(connamespace, 'USAGE'));

-- For constraints that only the code's own role could name. SET CONSTRAINTS ALL gives any role as much.
-- Of the checks that IMMEDIATE runs, a foreign key's changes to its table's owner. A user's code runs only for an exclusion constraint
-- on an expression, and for a deferrable trigger, which lasts until the end of the statement that made it.
-- One that is waiting has its table locked, so the test below cannot be outdated.
CREATE FUNCTION sluice.set_closed_constraints(constraints oid[], defers boolean) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  schema text;
  relation text;
  broken text;
BEGIN
  -- The gateway has not yet checked what a block has made, and calls this only afterwards.
  IF sluice.changing() = 'block' THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for function set_closed_constraints';
  END IF;
  PERFORM sluice.refuse(format('a constraint in a closed schema cannot be checked while %I may be waiting', conname), 'Grant USAGE on that schema to the caller.')
  FROM pg_constraint c JOIN pg_trigger ON tgconstraint = c.oid LEFT JOIN pg_index ON indexrelid = conindid AND contype = 'x'
  WHERE defers IS NOT TRUE AND tgdeferrable AND (NOT tgisinternal OR indexprs IS NOT NULL OR indpred IS NOT NULL)
    AND tgrelid IN (SELECT l.relation FROM pg_locks l WHERE pid = pg_backend_pid() AND mode <> 'AccessShareLock');
  EXECUTE sluice.constraints_command(constraints, defers);
EXCEPTION WHEN integrity_constraint_violation THEN
  -- The detail has values that the caller may have no right to read.
  GET STACKED DIAGNOSTICS schema = SCHEMA_NAME, relation = TABLE_NAME, broken = CONSTRAINT_NAME;
  RAISE USING ERRCODE = SQLSTATE, MESSAGE = SQLERRM, SCHEMA = schema, TABLE = relation, CONSTRAINT = broken;
END $$;

CREATE FUNCTION sluice.follow_constraints(notes text, took_part boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  note record;
BEGIN
  FOR note IN SELECT * FROM sluice.noted_constraints(notes, took_part) LOOP
    IF sluice.may_name_constraints(note.constraints) THEN
      EXECUTE sluice.constraints_command(note.constraints, note.defers);
    ELSE
      PERFORM sluice.set_closed_constraints(note.constraints, note.defers);
    END IF;
  END LOOP;
END $$;
