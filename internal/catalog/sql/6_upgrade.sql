-- The part of an upgrade that all shards do in one transaction, which then describes every object anew. It
-- runs whenever any script has changed, so it must leave alone what is up to date. It may lock users' objects.
-- Its result is for pass_values on shard 0.
CREATE FUNCTION sluice.upgrade(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  interleaved jsonb := (SELECT jsonb_agg(objoid::regclass::text) FROM sluice.labels WHERE label LIKE 'interleaved %');
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.release SET described = installed;
  PERFORM sluice.restore_increment(objoid, label) FROM sluice.labels WHERE label LIKE 'interleaved %';
  DELETE FROM pg_seclabel WHERE provider = 'sluice' AND label LIKE 'interleaved %';
  PERFORM pg_sluice.seal_triggers(ARRAY(SELECT oid FROM sluice.key_triggers));
  PERFORM pg_sluice.make_derived(pg_sluice.everything(), pg_sluice.catalogs(), true);
  RETURN sluice.last_values(interleaved, token);
END $$;

-- Release 0.4.0 could publish a global key without a shard that a split had just made, which then never served. That shard is
-- behind in its version, lacks the key's index, and still takes the key for one that is being filled. Shard 0 tells it how things stand.
CREATE FUNCTION sluice.published_keys(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN jsonb_build_object('version', (SELECT version FROM sluice.schema_version), 'filling', ARRAY(SELECT key FROM sluice.key_triggers WHERE fills),
    'indexes', (SELECT jsonb_object_agg(indexrelid::regclass, pg_get_indexdef(indexrelid)) FROM sluice.global_indexes WHERE indisvalid));
END $$;

CREATE FUNCTION sluice.catch_up(first jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  definition text;
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.schema_version SET version = (first -> 'version')::bigint WHERE version < (first -> 'version')::bigint;
  IF FOUND THEN
    FOR definition IN SELECT value FROM jsonb_each_text(nullif(first -> 'indexes', 'null')) WHERE to_regclass(key) IS NULL LOOP
      EXECUTE definition;
    END LOOP;
    PERFORM sluice.end_filling(tgrelid, key, token) FROM sluice.key_triggers WHERE fills AND NOT first -> 'filling' ? key;
  END IF;
END $$;
