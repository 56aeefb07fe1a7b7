-- The gateway reads sluice.sizes on every shard, and gives the rows to sluice.total_size on shard 0.

-- A relation's name, which unlike its OID is the same on every shard.
CREATE FUNCTION sluice.size_name(relation regclass) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN (SELECT CASE WHEN relkind = 't' THEN (SELECT sluice.size_name(o.oid) || ' toast' FROM pg_catalog.pg_class o WHERE o.reltoastrelid = relation)
    ELSE pg_catalog.format('%s.%I', relnamespace::regnamespace, relname) END FROM pg_catalog.pg_class WHERE oid = relation);
END $$;

CREATE VIEW sluice.spread_storage AS
SELECT part::regclass, name FROM sluice.labels JOIN pg_class t ON t.oid = objoid, LATERAL (
  SELECT t.oid, sluice.size_name(t.oid)
  UNION ALL SELECT reltoastrelid, sluice.size_name(t.oid) || ' toast' WHERE reltoastrelid <> 0
  UNION ALL SELECT indexrelid, sluice.size_name(indexrelid) FROM pg_index WHERE indrelid = t.oid) AS parts (part, name)
WHERE classoid = 'pg_class'::regclass AND label = 'shard key';

CREATE VIEW sluice.sizes AS SELECT sluice.own_shard() AS shard,
  (SELECT jsonb_object_agg(name, pg_relation_size(part)) FROM sluice.spread_storage) AS pg_relation_size,
  (SELECT jsonb_object_agg(name, pg_table_size(part)) FROM sluice.spread_storage) AS pg_table_size,
  (SELECT jsonb_object_agg(name, pg_indexes_size(part)) FROM sluice.spread_storage) AS pg_indexes_size,
  (SELECT jsonb_object_agg(name, pg_total_relation_size(part)) FROM sluice.spread_storage) AS pg_total_relation_size,
  jsonb_build_object(current_database(), pg_database_size(current_database())) AS pg_database_size;
GRANT SELECT ON sluice.sizes TO PUBLIC;

-- It is NULL for what is not spread.
CREATE FUNCTION sluice.total_size(name text, shards jsonb[]) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN (SELECT sum((sizes -> name)::text::bigint) FROM unnest(shards) sizes WHERE jsonb_typeof(sizes -> name) = 'number');

CREATE FUNCTION sluice.database_name(database name) RETURNS text LANGUAGE sql IMMUTABLE RETURN database::text;
CREATE FUNCTION sluice.database_name(database oid) RETURNS text LANGUAGE sql STABLE RETURN (SELECT datname::text FROM pg_database WHERE oid = database);

-- The gateway gathers this from every shard, for a statement that reads these columns of pg_class.
CREATE FUNCTION sluice.estimates() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(name, jsonb_build_object('reltuples', reltuples::bigint, 'relpages', relpages, 'relallvisible', relallvisible)), '{}')
  FROM sluice.spread_storage JOIN pg_class ON oid = part;
$$ SET search_path = pg_catalog, pg_temp;

-- It is NULL for what is not spread, or has been measured on no shard.
CREATE FUNCTION sluice.total_estimate(relation oid, field text, sums jsonb) RETURNS bigint LANGUAGE sql STABLE
  RETURN CASE WHEN relation >= 16384 THEN (sums -> sluice.size_name(relation) -> field)::bigint END;
