-- Compiles sluice.layout into functions, which cost no lookup and do not depend on a snapshot. All other scripts may call them.
CREATE FUNCTION sluice.compile_layout() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  layout sluice.layout := (SELECT l FROM sluice.layout l);
  definition text := 'CREATE OR REPLACE FUNCTION sluice.%s RETURNS integer LANGUAGE sql STABLE PARALLEL SAFE RETURN %s';
  owner text;
BEGIN
  SELECT format('(%L::integer[])[width_bucket((v >> 32) & 4294967295, %L::bigint[])]', array_agg(n - 1 ORDER BY start), array_agg(start ORDER BY start))
    INTO owner FROM unnest(layout.starts) WITH ORDINALITY AS s (start, n);
  EXECUTE format(definition, 'shard_of_hash(v bigint)', owner);
  EXECUTE format(definition, 'own_shard()', layout.shard);
  EXECUTE format(definition, 'shard_count()', cardinality(layout.starts));
END $$;
REVOKE EXECUTE ON FUNCTION sluice.compile_layout FROM PUBLIC;
SELECT sluice.compile_layout();
GRANT SELECT ON sluice.layout TO PUBLIC;
