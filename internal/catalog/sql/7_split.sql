-- Splitting a shard; see package split.

-- Gives the upper half of a shard's range to a new one. It counts as one change of the schema.
CREATE FUNCTION sluice.split_layout(parent integer, child integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  layout sluice.layout := (SELECT l FROM sluice.layout l);
  first bigint := layout.starts[parent + 1];
  beyond bigint := (SELECT coalesce(min(start), 4294967296) FROM unnest(layout.starts) start WHERE start > first);
BEGIN
  IF child <> cardinality(layout.starts) THEN
    RAISE serialization_failure USING MESSAGE = format('the cluster has %s shards, so the next is not %s', cardinality(layout.starts), child);
  ELSIF beyond - first < 2 THEN
    PERFORM sluice.refuse(format('the range of shard %s is too narrow to split', parent), 'The rows of one key always stay together.');
  END IF;
  UPDATE sluice.schema_version SET version = version + 1;
  UPDATE sluice.layout SET starts = starts || (first + beyond) / 2, halves = ARRAY[parent, child], strays = strays OR shard IN (parent, child);
  -- The child has its parent's OIDs.
  UPDATE sluice.objects SET version = (SELECT version FROM sluice.schema_version),
    description = jsonb_set(description, '{OIDs}', (description -> 'OIDs') || (description -> 'OIDs' -> parent))
  WHERE key LIKE 't%' AND description ? 'OIDs';
  PERFORM sluice.compile_layout(), sluice.allow_for_strays();
  INSERT INTO sluice.unswept SELECT sluice.copied_tables() WHERE layout.shard IN (parent, child) ON CONFLICT DO NOTHING;
END $$;

-- The split's transaction runs this on every old shard.
CREATE FUNCTION sluice.split_shard(parent integer, child integer, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  PERFORM sluice.split_layout(parent, child);
END $$;

-- The command runs this on every shard once the rows are deleted. It only spares scans a condition.
CREATE FUNCTION sluice.end_split(shards integer, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.schema_version SET version = version + 1;
  UPDATE sluice.layout SET halves = '{}' WHERE cardinality(starts) = shards;
  IF NOT FOUND THEN
    PERFORM sluice.refuse('another split has committed since', 'It will end both.');
  END IF;
END $$;

-- So does DDL that has waited for the deletion, since the command may have been interrupted.
CREATE FUNCTION sluice.forget_halves(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.layout SET halves = '{}';
END $$;

-- That condition, with the range that the scan was planned for: a further split must not change it while the scan runs.
-- Its cost makes PostgreSQL test it first, so that no user's expression can fail on another shard's row.
CREATE FUNCTION sluice.owns(key anyelement, first bigint, last bigint) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE COST 0.001 AS $$
BEGIN
  RETURN sluice.hashes_within(sluice.key_hash(key), first, last);
END $$;

CREATE FUNCTION sluice.hashes_within(hash bigint, first bigint, last bigint) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN ((hash >> 32) - first) & 4294967295 <= last - first;

-- The child runs this on its copy, which ends before that transaction's commit.
CREATE FUNCTION sluice.become_shard(child integer, token bytea) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  parent integer := (SELECT shard FROM sluice.layout);
  guard record;
  remaking jsonb;
BEGIN
  UPDATE sluice.layout SET shard = child;
  PERFORM sluice.split_layout(parent, child);
  FOR remaking IN SELECT jsonb_array_elements(remakings) FROM sluice.first_split WHERE child = 1 LOOP
    EXECUTE format('SELECT sluice.%I(%s, $1)', remaking ->> 0,
      array_to_string(ARRAY(SELECT quote_literal(jsonb_array_elements_text(remaking - 0))), ', ')) USING token;
  END LOOP;
  -- Listeners and the change feed get these from the parent.
  TRUNCATE sluice.notifications, sluice.feed_rows, sluice.feed_log, sluice.feed_layouts, sluice.feed_slots, sluice.slot_gaps, sluice.feed_streams;
  FOR guard IN SELECT tgname, tgrelid::regclass AS relation FROM pg_trigger WHERE tgfoid = 'sluice.misplaced'::regproc LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', guard.tgname, guard.relation);
  END LOOP;
  PERFORM pg_sluice.guard_placement(touched, written), pg_sluice.watch_publications(touched, written) FROM pg_sluice.survey('all');
  IF parent = 0 THEN
    PERFORM sluice.define_nextval(), pg_sluice.settle_sequences(pg_sluice.everything(), pg_sluice.catalogs()), sluice.guard_object_ids();
  END IF;
END $$;

-- The tables in which a split leaves another shard's rows. A child of shard 0 has copies of the plain tables and materialized views too.
CREATE FUNCTION sluice.copied_tables() RETURNS SETOF oid LANGUAGE sql AS $$
  SELECT c.oid FROM pg_class c JOIN sluice.user_schemas s ON s.oid = relnamespace LEFT JOIN sluice.shard_keys ON relation = c.oid
  WHERE relkind IN ('r', 'm') AND (relation IS NOT NULL OR (SELECT shard FROM sluice.layout) <> 0
    AND NOT EXISTS (SELECT FROM sluice.labels WHERE objoid = c.oid AND classoid = 'pg_class'::regclass)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))
  UNION ALL SELECT oid FROM sluice.key_entries;
$$;

-- SQL for the text that is hashed to place a row, or NULL if all the table's rows belong to shard 0.
CREATE FUNCTION sluice.placing_text(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format(CASE WHEN (sluice.base_type(atttypid, -1)).is_enum THEN 'sluice.key_text(sluice.enum_label(%I))' ELSE 'sluice.key_text(%I)' END, attname)
  FROM (SELECT relation, attname, atttypid FROM sluice.shard_keys UNION ALL SELECT oid, 'digest', 'uuid'::regtype FROM sluice.key_entries) AS keys
  WHERE relation = target;
$$;

-- Those that still have some, smallest first.
CREATE FUNCTION sluice.stray_tables() RETURNS TABLE (target oid, pages bigint, keyed boolean) LANGUAGE sql AS $$
  SELECT relation, coalesce(pg_relation_size(relation), 0) / current_setting('block_size')::bigint, sluice.placing_text(relation) IS NOT NULL
  FROM sluice.unswept WHERE relation IN (SELECT sluice.copied_tables()) ORDER BY 2, 1;
$$;

-- How many rows and index entries this backend has lately read of each table that still has strays.
CREATE FUNCTION sluice.stray_reads() RETURNS jsonb LANGUAGE sql AS $$
  SELECT coalesce(jsonb_object_agg(relation, sluice.rows_read(relation)), '{}') FROM sluice.unswept;
$$;

CREATE FUNCTION sluice.rows_read(target oid) RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_stat_get_xact_tuples_returned(target) + (SELECT coalesce(sum(pg_stat_get_xact_tuples_returned(indexrelid)), 0)::bigint FROM pg_index WHERE indrelid = target);
$$;

-- Whether any of these tables, in a JSON array of names, may show the caller's snapshot strays of the split into so many shards.
CREATE FUNCTION sluice.has_strays(shards integer, tables jsonb, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM set_config('sluice.stray_reads', sluice.stray_reads()::text, true);
  RETURN (SELECT cardinality(starts) FROM sluice.layout) <> shards
    OR EXISTS (SELECT FROM sluice.unswept WHERE relation IN (SELECT to_regclass(jsonb_array_elements_text(tables))));
END $$;

-- Whether the transaction has read a table with strays since that call.
CREATE FUNCTION sluice.has_read_strays(token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN EXISTS (SELECT FROM jsonb_each(sluice.backend_setting('sluice.stray_reads', false)::jsonb) WHERE sluice.rows_read(key::oid) > value::bigint);
END $$;

-- Keeps DDL from a table until the transaction ends. A materialized view takes no LOCK, and DDL leaves one with strays alone.
CREATE FUNCTION sluice.hold_table(target oid, mode text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  name text := target::regclass;
BEGIN
  IF (SELECT relkind FROM pg_class WHERE oid = target) = 'r' THEN
    EXECUTE format('LOCK ONLY %s IN %s MODE', name, mode);
  END IF;
  IF to_regclass(name) IS DISTINCT FROM target THEN
    RAISE undefined_table USING MESSAGE = format('the table %s has been renamed or dropped', name);
  END IF;
END $$;

-- Empties a table that has only strays, in a time that does not follow its size. It leaves to delete_strays one that is
-- in use, and one whose indexes could not be made anew without running users' code.
CREATE FUNCTION sluice.truncate_strays(target oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
  dressed pg_class;
BEGIN
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = target AND (indexprs IS NOT NULL OR indpred IS NOT NULL)) THEN
    RETURN;
  END IF;
  PERFORM sluice.hold_table(target, 'ACCESS EXCLUSIVE');
  dressed := sluice.seize_class(target);
  UPDATE pg_class SET relkind = 'r', relhastriggers = false WHERE oid = target; -- which hides foreign keys too
  EXECUTE format('TRUNCATE ONLY %s', target::regclass);
  UPDATE pg_class SET relkind = dressed.relkind, relhastriggers = dressed.relhastriggers WHERE oid = target;
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END $$;

-- The deletion runs no user's code, which could fail for ever. So its transactions see a table without whatever may call any,
-- until dress_table. The rest is in the settings of their sessions; see package sweep. This returns NULL if there is nothing to hide.
CREATE FUNCTION sluice.undress_table(target oid) RETURNS pg_class LANGUAGE plpgsql AS $$
DECLARE
  on_delete CONSTANT integer := 8;
  dressed pg_class;
BEGIN
  -- An index has no dependency on PostgreSQL's own functions, operators and types.
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = target AND (relhasrules OR relkind <> 'r'))
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgenabled IN ('A', 'R') AND tgtype & on_delete <> 0)
    AND NOT EXISTS (SELECT FROM pg_index JOIN pg_depend ON (classid, objid) = ('pg_class'::regclass, indexrelid)
      WHERE indrelid = target AND (indexprs IS NOT NULL OR indpred IS NOT NULL) AND refclassid NOT IN ('pg_class'::regclass, 'pg_constraint'::regclass))
    AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = target AND stxexprs IS NOT NULL) THEN
    RETURN NULL;
  END IF;
  dressed := sluice.seize_class(target);
  UPDATE pg_statistic_ext SET stxrelid = 0 WHERE stxrelid = target;
  UPDATE pg_class SET relkind = 'r', relhasrules = false, relhastriggers = false, relhasindex = false, relispopulated = true WHERE oid = target;
  RETURN dressed;
END $$;

CREATE FUNCTION sluice.dress_table(dressed pg_class) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF dressed.oid IS NOT NULL THEN
    UPDATE pg_statistic_ext SET stxrelid = dressed.oid WHERE stxrelid = 0;
    UPDATE pg_class SET relkind = dressed.relkind, relhasrules = dressed.relhasrules, relhastriggers = dressed.relhastriggers,
      relhasindex = dressed.relhasindex, relispopulated = dressed.relispopulated WHERE oid = dressed.oid;
  END IF;
END $$;

-- Lists the rows in some pages, for the node to hash: PostgreSQL takes ten times as long for that. Each has six bytes in places.
-- In keys a zero byte follows its placing text, which is the byte 255 if that is NULL. For a long text it has the byte 254 and
-- the hash in hexadecimal digits, which bounds the list by the pages. The table must still have this file.
CREATE FUNCTION sluice.list_keys(target oid, file oid, first bigint, beyond bigint, OUT places bytea, OUT keys bytea) LANGUAGE plpgsql AS $$
DECLARE
  dressed pg_class;
BEGIN
  PERFORM sluice.hold_table(target, 'ROW EXCLUSIVE');
  IF pg_relation_filenode(target) <> file THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('the table %s has been rewritten', target::regclass);
  END IF;
  dressed := sluice.undress_table(target);
  EXECUTE format($sql$SELECT string_agg(tidsend(ctid), ''), string_agg(CASE WHEN length(key) > 256
      THEN '\xfe'::bytea || textsend(left(encode(sha256(key), 'hex'), 16)) ELSE coalesce(key, '\xff') END, '\x00') || '\x00'::bytea
    FROM (SELECT ctid, textsend(%s) AS key FROM ONLY %s WHERE ctid >= '(%s,0)' AND ctid < '(%s,0)' OFFSET 0) listed$sql$,
    coalesce(sluice.placing_text(target), 'NULL'), target::regclass, first, beyond) INTO places, keys;
  PERFORM sluice.dress_table(dressed);
END $$;

-- Follows that in its transaction, and returns how many of the rows were still in their places.
CREATE FUNCTION sluice.delete_strays(target oid, places tid[]) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  dressed pg_class := sluice.undress_table(target);
  deleted bigint;
BEGIN
  -- The subquery spares the planner an estimate for each place.
  EXECUTE format('DELETE FROM ONLY %s WHERE ctid = ANY ((SELECT $1)::tid[]) AND tableoid = $2', target::regclass) USING places, target;
  GET DIAGNOSTICS deleted = ROW_COUNT;
  PERFORM sluice.dress_table(dressed);
  RETURN deleted;
END $$;

-- Follows the deletion from those tables, and removes the rest of what only shard 0 keeps.
CREATE FUNCTION sluice.end_sweep() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF sluice.own_shard() <> 0 THEN
    UPDATE pg_class SET relispopulated = false WHERE relkind = 'm' AND relispopulated;
    -- lo_unlink would keep a lock on each.
    DELETE FROM pg_largeobject;
    DELETE FROM pg_largeobject_metadata;
    DELETE FROM pg_description WHERE classoid = 'pg_largeobject'::regclass;
    DELETE FROM pg_shdepend WHERE classid = 'pg_largeobject'::regclass;
  END IF;
  DELETE FROM sluice.unswept;
  UPDATE sluice.layout SET strays = false;
  PERFORM sluice.allow_for_strays();
END $$;

CREATE FUNCTION sluice.leave_for_child(remakings jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  DELETE FROM sluice.first_split;
  INSERT INTO sluice.first_split VALUES (leave_for_child.remakings);
END $$;

REVOKE EXECUTE ON FUNCTION sluice.split_layout, sluice.become_shard(integer, bytea), sluice.copied_tables, sluice.placing_text, sluice.stray_tables,
  sluice.stray_reads, sluice.rows_read, sluice.hold_table, sluice.truncate_strays, sluice.undress_table, sluice.dress_table, sluice.list_keys, sluice.delete_strays(oid, tid[]), sluice.end_sweep FROM PUBLIC;
