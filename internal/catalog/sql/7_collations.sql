-- What a new primary needs to adopt other collation libraries; see shard/postgres/collations.go.

-- A recorded version that is not the library's has the next primary rebuild indexes before it serves, so no role may choose one.
CREATE FUNCTION sluice.record_collations() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
  WHERE oid >= 16384 AND sluice.is_own(tableoid, ctid, xmin) AND collversion IS DISTINCT FROM pg_collation_actual_version(oid);
$$;

-- Even printing a partition's bounds evaluates parts of its key.
CREATE FUNCTION sluice.has_misplaced_rows(leaf regclass) RETURNS boolean LANGUAGE plpgsql SET constraint_exclusion = off AS $$
DECLARE
  path CONSTANT text := sluice.usual_path(leaf);
  bounds CONSTANT text := sluice.run_as_owner(leaf, format('SELECT pg_catalog.pg_get_partition_constraintdef(%L::pg_catalog.oid)', leaf::oid), path);
BEGIN
  IF NOT sluice.run_as_owner(leaf, format('SELECT EXISTS (SELECT FROM %s WHERE NOT (%s))', leaf, coalesce(bounds, 'true')), path)::boolean THEN
    RETURN false;
  END IF;
  PERFORM sluice.require_same_for_all(leaf, string_agg(partexprs::text, ' '), bounds, 'true')
    FROM pg_partition_ancestors(leaf) JOIN pg_partitioned_table ON partrelid = relid;
  RETURN true;
END $$;

-- REINDEX takes the owner's rights by itself.
CREATE FUNCTION sluice.rebuild_index(target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command CONSTANT text := 'REINDEX INDEX ' || target;
  index CONSTANT pg_index := (SELECT i FROM pg_index i WHERE indexrelid = target);
  path CONSTANT text := sluice.usual_path(index.indrelid);
  printing CONSTANT text := 'SELECT pg_catalog.pg_get_expr(%I, indrelid) FROM pg_catalog.pg_index WHERE indexrelid OPERATOR(pg_catalog.=) %L';
BEGIN
  PERFORM sluice.require_same_for_all(index.indrelid, concat(index.indexprs, index.indpred),
    sluice.run_as_owner(index.indrelid, format(printing, 'indexprs', target::oid), 'pg_catalog'),
    sluice.run_as_owner(index.indrelid, format(printing, 'indpred', target::oid), 'pg_catalog'));
  PERFORM set_config('search_path', path, true);
  EXECUTE command;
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

REVOKE EXECUTE ON FUNCTION sluice.record_collations, sluice.has_misplaced_rows, sluice.rebuild_index, sluice.give_up_index, sluice.unenforced FROM PUBLIC;
