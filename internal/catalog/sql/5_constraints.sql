-- Code notes its SET CONSTRAINTS in a setting, and the gateway has the other shards follow. Any role can forge a note,
-- so these have only their caller's rights. The format is in routine/constraints.go.

CREATE FUNCTION sluice.take_constraint_notes() RETURNS text LANGUAGE sql
  RETURN CASE WHEN sluice.backend_setting('sluice.constraints', true) <> ''
    THEN sluice.backend_setting('sluice.constraints', true) || set_config('sluice.constraints', '', true) END;

-- A shard that took part in the statement leaves out the checks before the last deferral, since its rows may be younger.
-- A name is left out if only the code's own role, or only its shard, can find it.
CREATE FUNCTION sluice.noted_constraints(notes text, took_part boolean) RETURNS text[] LANGUAGE sql STABLE RETURN ARRAY(
  WITH note AS (
    SELECT n, line::json -> 0 AS path, line::json -> 1 AS names, (line::json ->> 2)::boolean AS defers
    FROM string_to_table(notes, chr(10)) WITH ORDINALITY AS l (line, n) WHERE line <> ''
  )
  SELECT 'SET CONSTRAINTS ' || target || CASE WHEN defers THEN ' DEFERRED' ELSE ' IMMEDIATE' END
  FROM note, LATERAL (
    SELECT CASE WHEN count(*) = 0 THEN 'ALL' ELSE string_agg((
      SELECT format('%I.%I', nspname, conname)
      FROM json_array_elements_text(CASE wanted ->> 'Schema' WHEN '' THEN path ELSE json_build_array(wanted ->> 'Schema') END) WITH ORDINALITY AS p (schema, place)
        JOIN pg_namespace s ON nspname = schema JOIN pg_constraint ON connamespace = s.oid AND conname = wanted ->> 'Name'
      WHERE has_schema_privilege(s.oid, 'USAGE') ORDER BY place LIMIT 1), ', ') END
    FROM json_array_elements(names) AS wanted
  ) AS found (target)
  WHERE target IS NOT NULL AND (defers OR NOT took_part OR NOT EXISTS (SELECT FROM note later WHERE later.n > note.n AND later.defers))
  ORDER BY n);

CREATE FUNCTION sluice.follow_constraints(notes text, took_part boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  command pg_catalog.text;
BEGIN
  FOREACH command IN ARRAY sluice.noted_constraints(notes, took_part) LOOP
    EXECUTE command;
  END LOOP;
END $$;
