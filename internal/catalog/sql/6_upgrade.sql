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
  PERFORM sluice.admit_owners(), sluice.make_derived(true);
  RETURN sluice.last_values(interleaved, token);
END $$;
