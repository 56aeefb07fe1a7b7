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
  PERFORM sluice.compile_layout();
END $$;

-- Refuses a split whose deletion would set off users' code.
CREATE FUNCTION sluice.check_split(parent integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.refuse(format('shard %s cannot be split, because %s %I of %s would fire as rows leave it', parent, kind, name, relation::regclass),
      'Make it an ordinary one for now, with ENABLE in place of ENABLE ALWAYS or ENABLE REPLICA.')
    FROM (SELECT 'trigger', tgname, tgrelid FROM pg_trigger WHERE tgenabled IN ('A', 'R') AND tgtype & 8 <> 0
      UNION ALL SELECT 'rule', rulename, ev_class FROM pg_rewrite WHERE ev_enabled IN ('A', 'R') AND ev_type = '4') AS code (kind, name, relation)
    LEFT JOIN sluice.labels ON objoid = relation AND classoid = 'pg_class'::regclass
    WHERE label = 'shard key' OR label IS NULL AND parent = 0;
END $$;

-- The split's transaction runs this on every old shard.
CREATE FUNCTION sluice.split_shard(parent integer, child integer, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM FROM sluice.schema_version FOR UPDATE;
  PERFORM sluice.check_split(parent);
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

-- That condition. Its cost makes PostgreSQL test it first, so that no user's expression can fail on another shard's row.
CREATE FUNCTION sluice.owns(key anyelement) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE COST 0.001 AS $$
BEGIN
  RETURN sluice.shard_of(key) OPERATOR(pg_catalog.=) sluice.own_shard();
END $$;

-- The child runs this on its copy, which ends before that transaction's commit.
CREATE FUNCTION sluice.become_shard(child integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  parent integer := (SELECT shard FROM sluice.layout);
  guard record;
BEGIN
  UPDATE sluice.layout SET shard = child;
  PERFORM sluice.split_layout(parent, child);
  -- Listeners get these from the parent.
  TRUNCATE sluice.notifications;
  FOR guard IN SELECT tgname, tgrelid::regclass AS relation FROM pg_trigger WHERE tgfoid = 'sluice.misplaced'::regproc LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', guard.tgname, guard.relation);
  END LOOP;
  PERFORM sluice.guard_placement();
  IF parent = 0 THEN
    PERFORM sluice.define_nextval(), sluice.settle_sequences(), sluice.guard_object_ids();
  END IF;
END $$;

-- The tables that may have another shard's rows, each with the condition for those. A child of shard 0 has copies of the plain tables too.
CREATE FUNCTION sluice.stray_tables() RETURNS TABLE (name text, condition text, pages bigint) LANGUAGE sql AS $$
  SELECT c.oid::regclass::text, CASE WHEN relation IS NULL THEN 'true'
      ELSE format('sluice.shard_of(%I::%s) <> %s', attname, format_type((sluice.base_type(atttypid, -1)).base, -1), sluice.own_shard()) END,
    pg_relation_size(c.oid) / current_setting('block_size')::bigint
  FROM pg_class c JOIN sluice.user_schemas s ON s.oid = relnamespace LEFT JOIN sluice.shard_keys ON relation = c.oid
  WHERE relkind = 'r' AND (relation IS NOT NULL OR sluice.own_shard() <> 0
    AND NOT EXISTS (SELECT FROM sluice.labels WHERE objoid = c.oid AND classoid = 'pg_class'::regclass)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'));
$$;

-- Follows the deletion from those tables, and removes the rest of what only shard 0 keeps.
CREATE FUNCTION sluice.end_sweep() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  view regclass;
BEGIN
  IF sluice.own_shard() <> 0 THEN
    FOR view IN SELECT oid FROM pg_class WHERE relkind = 'm' AND relispopulated LOOP
      EXECUTE format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', view);
    END LOOP;
    -- lo_unlink would keep a lock on each.
    DELETE FROM pg_largeobject;
    DELETE FROM pg_largeobject_metadata;
    DELETE FROM pg_description WHERE classoid = 'pg_largeobject'::regclass;
    DELETE FROM pg_shdepend WHERE classid = 'pg_largeobject'::regclass;
  END IF;
  UPDATE sluice.layout SET strays = false;
END $$;

REVOKE EXECUTE ON FUNCTION sluice.split_layout, sluice.check_split, sluice.become_shard, sluice.stray_tables, sluice.end_sweep FROM PUBLIC;
