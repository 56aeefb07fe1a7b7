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
  PERFORM sluice.guard_placement(), sluice.watch_publications();
  IF parent = 0 THEN
    PERFORM sluice.define_nextval(), sluice.settle_sequences(), sluice.guard_object_ids();
  END IF;
END $$;

-- The tables that may have another shard's rows. A child of shard 0 has copies of the plain tables and materialized views too.
CREATE FUNCTION sluice.stray_tables() RETURNS TABLE (target oid, pages bigint) LANGUAGE sql AS $$
  SELECT c.oid, pg_relation_size(c.oid) / current_setting('block_size')::bigint
  FROM pg_class c JOIN sluice.user_schemas s ON s.oid = relnamespace LEFT JOIN sluice.shard_keys ON relation = c.oid
  WHERE relkind IN ('r', 'm') AND pg_relation_size(c.oid) > 0 AND (relation IS NOT NULL OR sluice.own_shard() <> 0
    AND NOT EXISTS (SELECT FROM sluice.labels WHERE objoid = c.oid AND classoid = 'pg_class'::regclass)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))
  UNION ALL SELECT oid, pg_relation_size(oid) / current_setting('block_size')::bigint FROM sluice.key_entries WHERE pg_relation_size(oid) > 0;
$$;

-- The parent deletes the child's range, and the child all else. So a row that lay on the wrong shard stays on one half.
CREATE FUNCTION sluice.stray_condition(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce((SELECT format('%s OPERATOR(pg_catalog.%s) %s', sluice.row_shard(quote_ident(attname), atttypid),
      CASE WHEN shard = halves[1] THEN '=' ELSE '<>' END, CASE WHEN shard = halves[1] THEN halves[2] ELSE shard END)
    FROM (SELECT relation, attname, atttypid FROM sluice.shard_keys UNION ALL SELECT oid, 'digest', 'uuid'::regtype FROM sluice.key_entries) AS keys, sluice.layout
    WHERE relation = target), 'true');
$$;

-- Empties a table that has only strays, in a time that does not follow its size. It leaves to delete_strays one that is
-- in use, and one whose indexes could not be made anew without running users' code.
CREATE FUNCTION sluice.truncate_strays(target oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
  dressed pg_class;
BEGIN
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = target AND (indexprs IS NOT NULL OR indpred IS NOT NULL)) THEN
    RETURN;
  END IF;
  dressed := sluice.seize_class(target);
  UPDATE pg_class SET relkind = 'r', relhastriggers = false WHERE oid = target; -- which hides foreign keys too
  EXECUTE format('TRUNCATE ONLY %s', target::regclass);
  UPDATE pg_class SET relkind = dressed.relkind, relhastriggers = dressed.relhastriggers WHERE oid = target;
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END $$;

-- Deletes the strays in some pages of such a table, and returns their number. DDL waits for the deletion, so nobody could mend
-- code that makes it fail. It therefore runs none: the table is shown to this transaction without whatever may call any.
CREATE FUNCTION sluice.delete_strays(target oid, first bigint, beyond bigint) RETURNS bigint LANGUAGE plpgsql
  SET session_replication_role = replica SET constraint_exclusion = off AS $$
DECLARE
  dressed pg_class;
  statistics oid[];
  deleted bigint;
BEGIN
  SET LOCAL synchronous_commit = off; -- end_sweep's commit flushes them all
  IF (SELECT relhasrules FROM pg_class WHERE oid = target)
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgenabled IN ('A', 'R'))
    OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND (indexprs IS NOT NULL OR indpred IS NOT NULL))
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = target AND stxexprs IS NOT NULL) THEN
    dressed := sluice.seize_class(target);
  END IF;
  statistics := ARRAY(SELECT oid FROM pg_statistic_ext WHERE stxrelid = dressed.oid);
  UPDATE pg_statistic_ext SET stxrelid = 0 WHERE oid = ANY (statistics);
  UPDATE pg_class SET relkind = 'r', relhasrules = false, relhastriggers = false, relhasindex = false, relispopulated = true WHERE oid = dressed.oid;

  deleted := sluice.run_as_owner(target, format($sql$WITH gone AS (DELETE FROM ONLY %s WHERE ctid OPERATOR(pg_catalog.>=) '(%s,0)'::pg_catalog.tid
      AND ctid OPERATOR(pg_catalog.<) '(%s,0)'::pg_catalog.tid AND %s RETURNING 1) SELECT pg_catalog.count(*) FROM gone$sql$,
    target::regclass, first, beyond, sluice.stray_condition(target)), 'pg_catalog');

  UPDATE pg_statistic_ext SET stxrelid = target WHERE oid = ANY (statistics);
  UPDATE pg_class SET relkind = dressed.relkind, relhasrules = dressed.relhasrules, relhastriggers = dressed.relhastriggers,
    relhasindex = dressed.relhasindex, relispopulated = dressed.relispopulated WHERE oid = dressed.oid;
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
  UPDATE sluice.layout SET strays = false;
  PERFORM sluice.allow_for_strays();
END $$;

CREATE FUNCTION sluice.leave_for_child(remakings jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  DELETE FROM sluice.first_split;
  INSERT INTO sluice.first_split VALUES (leave_for_child.remakings);
END $$;

REVOKE EXECUTE ON FUNCTION sluice.split_layout, sluice.become_shard(integer, bytea), sluice.stray_tables, sluice.stray_condition, sluice.truncate_strays,
  sluice.delete_strays, sluice.end_sweep FROM PUBLIC;
