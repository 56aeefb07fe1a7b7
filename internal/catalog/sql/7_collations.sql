-- What a new primary needs to adopt other collation libraries; see shard/postgres/collations.go.

-- A recorded version that is not the library's has the next primary rebuild indexes before it serves, so no role may choose one.
CREATE FUNCTION sluice.record_collations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
  WHERE oid >= 16384 AND sluice.is_own(tableoid, ctid, xmin) AND collversion IS DISTINCT FROM pg_collation_actual_version(oid);
END $$;

-- Even printing a partition's bounds evaluates parts of its key.
CREATE FUNCTION sluice.has_misplaced_rows(leaf regclass) RETURNS boolean LANGUAGE plpgsql SET constraint_exclusion = off AS $$
DECLARE
  path CONSTANT text := sluice.usual_path(leaf);
  bounds CONSTANT text := sluice.run_as_owner(leaf, format('SELECT pg_catalog.pg_get_partition_constraintdef(%L::pg_catalog.oid)', leaf::oid), path);
BEGIN
  IF NOT sluice.run_as_owner(leaf, format('SELECT EXISTS (SELECT FROM %s WHERE NOT (%s))', leaf, coalesce(bounds, 'true')), path)::boolean THEN
    RETURN false;
  END IF;
  PERFORM sluice.require_same_for_all(leaf, string_agg(partexprs::text, ' '), bounds)
    FROM pg_partition_ancestors(leaf) JOIN pg_partitioned_table ON partrelid = relid;
  RETURN true;
END $$;

-- A user's function is often IMMUTABLE only under its application's settings, which no node knows. So only a client may rebuild its index.
CREATE FUNCTION sluice.rebuild_index(target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  called CONSTANT regprocedure := (SELECT (sluice.users_functions(concat(indexprs, indpred)))[1] FROM pg_index WHERE indexrelid = target);
BEGIN
  IF called IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('it calls %s, which may depend on the session''s settings', called);
  END IF;
  EXECUTE 'REINDEX INDEX ' || target;
END $$;

-- Keeps queries from an index that could not be rebuilt. If it is to prevent duplicates, a hidden trigger keeps new rows from its table.
CREATE FUNCTION sluice.give_up_index(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lost pg_index;
  kind "char";
  name CONSTANT name := 'Index_sluice_' || target::oid;
  guard oid;
BEGIN
  UPDATE pg_index SET indisvalid = false, indisclustered = false, indisreplident = false WHERE indexrelid = target RETURNING * INTO lost;
  DELETE FROM pg_seclabel WHERE (objoid, classoid, provider) = (target, 'pg_class'::regclass, 'sluice mirrored');
  -- This makes backends read the table's indexes again.
  UPDATE pg_class SET relname = relname WHERE oid = lost.indrelid RETURNING relkind INTO kind;
  IF kind = 'r' AND (lost.indisunique OR lost.indisexclusion) AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (lost.indrelid, name)) THEN
    EXECUTE format('CREATE TRIGGER %I AFTER INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION sluice.unenforced(%L)', name, lost.indrelid::regclass, target::oid);
    UPDATE pg_trigger SET tgisinternal = true WHERE (tgrelid, tgname) = (lost.indrelid, name) RETURNING oid INTO guard;
    INSERT INTO pg_depend VALUES ('pg_trigger'::regclass, guard, 0, 'pg_class'::regclass, target, 0, 'a');
  END IF;
END $$;

CREATE FUNCTION sluice.unenforced() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lost name := (SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indexrelid = tg_argv[0]::oid AND NOT indisvalid);
BEGIN
  IF lost IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('cannot write %I: its index %I could not be rebuilt, and may admit duplicates', tg_table_name, lost),
      HINT = 'Delete any duplicates and run REINDEX INDEX, or drop the index.';
  END IF;
  RETURN NULL;
END $$;

-- The indexes that wait for a REINDEX. A mirrored one is sound here, and marked invalid because another shard has given it up.
CREATE VIEW sluice.unrebuilt AS
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, indexrelid AS index, indrelid AS relation,
  EXISTS (SELECT FROM pg_seclabel WHERE (objoid, classoid, provider) = (c.oid, c.tableoid, 'sluice mirrored')) AS mirrored
FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE NOT indisvalid AND indisready AND indislive AND relkind = 'i' AND NOT sluice.is_scaffold(relname);

-- Makes the named indexes the mirrored ones. Writes keep those up to date, so they can become valid again as they are.
CREATE FUNCTION sluice.mirror_unrebuilt(names jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED SET lock_timeout = '1s' AS $$
DECLARE
  i record;
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  FOR i IN SELECT index, relation, true AS valid FROM sluice.unrebuilt WHERE mirrored AND NOT names ? name
    UNION ALL SELECT indexrelid, indrelid, false FROM pg_index WHERE indisvalid AND indexrelid IN (SELECT to_regclass(jsonb_array_elements_text(names)))
  LOOP
    -- As in rename_index. A materialized view cannot be locked so, but it has rows on shard 0 alone.
    CONTINUE WHEN (SELECT relkind <> 'r' FROM pg_class WHERE oid = i.relation);
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', i.relation::regclass);
    UPDATE pg_index SET indisvalid = i.valid WHERE indexrelid = i.index AND indisready;
    UPDATE pg_class SET relname = relname WHERE oid = i.relation;
    DELETE FROM pg_seclabel WHERE (objoid, classoid, provider) = (i.index, 'pg_class'::regclass, 'sluice mirrored');
    INSERT INTO pg_seclabel SELECT i.index, 'pg_class'::regclass, 0, 'sluice mirrored', '' WHERE NOT i.valid;
  END LOOP;
END $$;

REVOKE EXECUTE ON FUNCTION sluice.record_collations, sluice.has_misplaced_rows, sluice.rebuild_index, sluice.give_up_index, sluice.unenforced FROM PUBLIC;
