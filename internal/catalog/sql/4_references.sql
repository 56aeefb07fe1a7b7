-- Foreign keys whose rows may lie on different shards; see package globalkey. They use the notes of 4_global_keys.sql.

-- Turns PostgreSQL's own triggers for a constraint off, or on again. Disabled ones would show in psql.
CREATE FUNCTION pg_sluice.mute(constraint_oid oid, muted boolean) RETURNS void LANGUAGE sql AS $$
  UPDATE pg_trigger SET tgqual = (SELECT adbin FROM pg_attrdef WHERE adrelid = 'sluice.key_notes'::regclass AND muted)
  WHERE tgconstraint = constraint_oid AND tgfoid < 16384 AND (tgqual IS NULL) = muted;
  -- This makes backends read the tables' triggers again, and shard 0 describe them.
  UPDATE pg_class c SET relname = relname FROM pg_constraint k WHERE k.oid = constraint_oid AND c.oid IN (conrelid, confrelid);
$$;

CREATE FUNCTION pg_sluice.is_tidy() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER RETURN (SELECT NOT strays FROM sluice.layout);

-- Whether the query that is deleting a row is like that of a key with so many columns.
CREATE FUNCTION pg_sluice.is_cascade(pattern text, columns integer) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  caller text;
BEGIN
  GET DIAGNOSTICS caller = PG_CONTEXT;
  caller := split_part(caller, chr(10), 2);
  RETURN caller LIKE pattern AND strpos(caller, ' AND $' || columns + 1) = 0;
END $$;

-- Gives a foreign key these triggers in place of those that it has. With none, PostgreSQL checks it again.
-- One that is called early only lends its condition to PostgreSQL's own check of a deletion.
CREATE FUNCTION sluice.watch_reference(child regclass, name name, id text, triggers jsonb, token bytea) RETURNS void
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica SET standard_conforming_strings = on AS $$
DECLARE
  k pg_constraint;
  early pg_trigger;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT * INTO STRICT k FROM pg_constraint WHERE conrelid = child AND conname = name;
  EXECUTE format('LOCK ONLY %s, ONLY %s IN SHARE ROW EXCLUSIVE MODE', child, k.confrelid::regclass);
  PERFORM pg_sluice.drop_trigger(oid) FROM pg_trigger WHERE tgconstraint = k.oid AND tgfoid = 'pg_sluice.watch'::regproc;
  PERFORM pg_sluice.add_trigger(coalesce("Table"::regclass, CASE WHEN "OnParent" THEN k.confrelid ELSE k.conrelid END), id, "Name", "Event", "Condition", "Later", k.oid, false)
    FROM jsonb_to_recordset(nullif(triggers, 'null')) AS t ("OnParent" boolean, "Name" text, "Event" text, "Condition" text, "Later" text, "Table" text);
  PERFORM pg_sluice.mute(k.oid, false);
  SELECT * INTO early FROM pg_trigger WHERE tgconstraint = k.oid AND tgname = format('Key_sluice_%s_early', id);
  IF FOUND THEN
    PERFORM pg_sluice.drop_trigger(early.oid);
    UPDATE pg_trigger SET tgqual = early.tgqual WHERE tgconstraint = k.oid AND tgfoid < 16384 AND tgtype = early.tgtype;
  END IF;
  PERFORM pg_sluice.keep_suspended(k.oid), pg_sluice.mute(k.oid, id <> ''), sluice.make_runners();
END $$;

-- Checks and actions run as the table's owner and are not restricted, as in PostgreSQL.
-- A role without the owner's rights must not choose what the names in the owner's triggers mean.
CREATE FUNCTION pg_sluice.delegate(target text, statement text, columns jsonb, path text) RETURNS bigint[] LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET jit = off SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
  IF NOT pg_has_role(sluice.actor(), (SELECT relowner FROM pg_class WHERE oid = target::regclass), 'USAGE') THEN
    path := sluice.usual_path(target::regclass) || ', pg_temp';
  END IF;
  RETURN pg_sluice.call_runner(target::regclass, statement, ARRAY(SELECT ARRAY(SELECT jsonb_array_elements_text(c)) FROM jsonb_array_elements(columns) c), path);
END $$;

-- Runs a statement on a table, with a matrix of texts as $1. It has no SET clause in order to read the path, so its names are bound now.
CREATE FUNCTION sluice.run_for_key(target text, statement text, columns jsonb, token bytea) RETURNS jsonb LANGUAGE sql SECURITY DEFINER
BEGIN ATOMIC
  SELECT sluice.authorize(token);
  SELECT to_jsonb(pg_sluice.delegate(target, statement, columns, current_setting('search_path')));
END;

-- Before 18, PostgreSQL fires an action's AFTER triggers as the statement's role. Only its own actions can change roles between
-- a write and its triggers. So that role does the write itself, if it has the right to, and would reach all rows.
CREATE FUNCTION sluice.actor_can_act(schema name, relation name, privilege text) RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('server_version_num')::int < 180000 AND (SELECT has_schema_privilege(n.oid, 'USAGE')
    AND has_table_privilege(c.oid, 'SELECT') AND has_table_privilege(c.oid, privilege) AND NOT row_security_active(c.oid)
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = (schema, relation));

CREATE FUNCTION sluice.as_caller(statement text, subjects text[]) RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  EXECUTE statement USING subjects;
  RETURN NULL;
END $$;

-- This is run_for_key, for an action whose AFTER triggers depend on their role.
CREATE FUNCTION sluice.act_for_key(schema name, relation name, privilege text, statement text, columns jsonb, token bytea) RETURNS jsonb LANGUAGE sql
  RETURN CASE WHEN sluice.actor_can_act(schema, relation, privilege)
    THEN sluice.as_caller(statement, ARRAY(SELECT ARRAY(SELECT jsonb_array_elements_text(c)) FROM jsonb_array_elements(columns) c))
    ELSE sluice.run_for_key(format('%I.%I', schema, relation), statement, columns, token) END;

-- Such an action calls this for each row, before any of those triggers fires.
CREATE FUNCTION sluice.require_actor(key text) RETURNS void LANGUAGE sql
BEGIN ATOMIC
  SELECT sluice.refuse(format('the foreign key %I would fire AFTER triggers on another shard as %I, and not as %I', key, current_user, sluice.actor()),
    'Make their functions SECURITY DEFINER, or let that role read and change all of the referring rows. PostgreSQL 18 has no such limit.')
  WHERE current_user <> sluice.actor() AND current_setting('server_version_num')::int < 180000;
END;

-- Whether PostgreSQL would show the caller these columns of a table in an error.
CREATE FUNCTION sluice.shows_key(schema name, relation name, columns jsonb) RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT bool_and(NOT row_security_active(c.oid) AND has_column_privilege(c.oid, name, 'SELECT'))
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, jsonb_array_elements_text(columns) name WHERE (nspname, relname) = (schema, relation));

CREATE FUNCTION sluice.describe_references(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('Name', conname, 'Columns', sluice.column_names(target, conkey),
      'Parent', confrelid::bigint, 'ParentColumns', sluice.column_names(confrelid, confkey), 'OnUpdate', confupdtype,
      'OnDelete', confdeltype, 'Sets', sluice.column_names(target, confdelsetcols),
      'OID', k.oid::bigint, 'Place', (SELECT count(*) FROM pg_constraint WHERE conrelid = target AND contype = 'f' AND oid < k.oid),
      'Deferrable', nullif(condeferrable, false), 'Deferred', nullif(condeferred, false), 'NotValid', nullif(NOT convalidated, false),
      'Inherited', nullif(conparentid <> 0, false), 'MatchFull', nullif(confmatchtype = 'f', false),
      'Unenforced', nullif(to_jsonb(k) -> 'conenforced' = 'false', false),
      'RestrictViolation', nullif('r' IN (confupdtype, confdeltype) AND current_setting('server_version_num')::int >= 180000, false),
      'Watched', (SELECT coalesce((SELECT min(key) FROM sluice.key_triggers WHERE tgconstraint = k.oid), '-')
        FROM pg_trigger WHERE tgconstraint = k.oid AND tgfoid < 16384 HAVING bool_and(tgqual IS NOT NULL))) ORDER BY conname)
    FROM pg_constraint k WHERE conrelid = target AND contype = 'f');
END $$;
REVOKE EXECUTE ON FUNCTION sluice.describe_references FROM PUBLIC;
