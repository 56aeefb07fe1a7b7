-- What brings the shards into step again after one has lost commits. See ddl.Runner.Mend.

-- Their consumers may have had transactions that are gone, and the log may have lost others that are not.
CREATE FUNCTION pg_sluice.lose_slots() RETURNS void LANGUAGE sql AS $$
  UPDATE sluice.feed_slots SET lost = true, held_until = 0 WHERE NOT lost;
$$;

CREATE FUNCTION sluice.own_version(token bytea) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT version FROM sluice.schema_version);
END $$;

-- Takes a version that no shard has had. Whatever a gateway has cached, it then reads all descriptions anew. Shard 0 returns those.
CREATE FUNCTION sluice.take_version(common bigint, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.lose_slots();
  UPDATE sluice.schema_version SET version = common, dropped = common;
  UPDATE sluice.objects SET version = common;
  RETURN CASE WHEN sluice.own_shard() = 0 THEN sluice.changes(0) END;
END $$;

-- Names the objects that this shard last heard of in another form than shard 0 has them in.
CREATE FUNCTION sluice.differing(changes jsonb, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT string_agg(DISTINCT concat_ws('.', either ->> 'Schema', coalesce(either ->> 'Name', 'an operator or cast')), ', ')
    FROM jsonb_each(nullif(changes -> 'Changed', 'null')) FULL JOIN sluice.objects USING (key), coalesce(value, description) either
    WHERE value - 'Storage' - 'Fingerprint' IS DISTINCT FROM description - 'Storage' - 'Fingerprint'); -- TRUNCATE changes only those
END $$;
