-- Shards build an index concurrently one by one, outside any transaction. Until one transaction gives it its name on
-- all of them it is a scaffold, named after its table's OID on shard 0. So is what a failed REINDEX CONCURRENTLY leaves.

-- Built is that OID, or 0 for what REINDEX has left. A REINDEX under way keeps its table locked.
CREATE VIEW sluice.scaffolds AS
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, indrelid AS relation, relispartition AS attached,
  coalesce(substring(relname FROM '^sluice_building_(\d{1,10})_')::bigint, 0) AS built
FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE indexrelid >= 16384 AND relkind = 'i' AND relnamespace <> 'pg_toast'::regnamespace AND sluice.is_scaffold(relname) AND CASE WHEN relname ^@ 'sluice_building_' THEN true
  WHEN NOT indisvalid AND NOT relispartition THEN NOT EXISTS (SELECT FROM pg_locks
    WHERE relation = indrelid AND mode = 'ShareUpdateExclusiveLock' AND granted AND pid <> pg_backend_pid()) END;

-- The scaffolds with that value of built. If an index is named, only the others on its table.
CREATE FUNCTION sluice.list_scaffolds(wanted bigint, beside text, token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN QUERY SELECT name FROM sluice.scaffolds WHERE built = wanted
    AND (beside = '' OR name <> beside AND relation = (SELECT indrelid FROM pg_index WHERE indexrelid = to_regclass(nullif(beside, ''))));
END $$;

-- Gives a scaffold its name, and returns its definition. That is NULL unless this shard has built it to the end.
CREATE FUNCTION sluice.publish_index(scaffold text, name name, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  index oid := to_regclass(scaffold);
BEGIN
  PERFORM sluice.authorize(token);
  IF index IS NOT NULL THEN
    EXECUTE format('ALTER INDEX %s RENAME TO %I', scaffold, name);
  END IF;
  RETURN (SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid = index AND indisvalid);
END $$;

-- Follows each DDL statement. No catalog shows what REINDEX has left on a shard other than 0, so that must not outlast the index that it copies.
CREATE FUNCTION sluice.settle_scaffolds() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  s record;
BEGIN
  FOR s IN SELECT * FROM sluice.scaffolds LOOP
    IF s.attached THEN
      RAISE serialization_failure USING MESSAGE = format('an index of %s is being built', s.relation::regclass);
    ELSIF s.built = 0 AND sluice.own_shard() <> 0
      AND EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = s.relation AND mode = 'AccessExclusiveLock') THEN
      EXECUTE 'DROP INDEX ' || s.name;
    END IF;
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.settle_scaffolds FROM PUBLIC;

-- Earlier releases built under the index's own name, and on shard 0 last. These two let an upgrade find what such a build has left.
CREATE FUNCTION sluice.index_names(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('relation', oid::regclass, 'id', oid::bigint,
    'names', ARRAY(SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = t.oid))), '[]') FROM sluice.tables t);
END $$;

-- Makes scaffolds of the indexes that shard 0 lacks. If this shard also lacks one of that table's, they may be one index under two names.
CREATE FUNCTION sluice.disown_indexes(first jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  extra record;
BEGIN
  PERFORM sluice.authorize(token);
  FOR extra IN SELECT indexrelid::regclass AS index, id FROM jsonb_to_recordset(first) AS f (relation text, id bigint, names text[])
    JOIN pg_index ON indrelid = to_regclass(relation) JOIN pg_class c ON c.oid = indexrelid
    WHERE indexrelid::regclass::text <> ALL (names) AND relkind = 'i' AND NOT relispartition AND NOT sluice.is_scaffold(relname)
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid)
      AND NOT EXISTS (SELECT FROM unnest(names) name WHERE to_regclass(name) IS NULL)
  LOOP
    EXECUTE format('ALTER INDEX %s RENAME TO sluice_building_%s_%s', extra.index, extra.id, lpad(to_hex(extra.index::oid::bigint), 8, '0'));
  END LOOP;
END $$;
