-- The part of an upgrade that all shards do in one transaction, which then describes every object anew. It
-- runs whenever any script has changed, so it must leave alone what is up to date. It may lock users' objects.
CREATE FUNCTION sluice.upgrade(token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.release SET described = installed;
END $$;
