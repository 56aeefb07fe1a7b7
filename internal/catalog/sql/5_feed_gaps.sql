-- Nothing is captured between the drop of a publication and the making of another with its name. A slot that is older must not go on as if
-- nothing had been written. Tables that are not published are to pay nothing, so their pages have to tell when the name comes back.

CREATE FUNCTION pg_sluice.file_of(target oid) RETURNS text LANGUAGE sql AS $$
  SELECT pg_relation_filenode(target) || ' ' || pg_relation_size(target);
$$;

-- It means something only within one transaction.
CREATE FUNCTION pg_sluice.rows_written(target oid) RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_stat_get_xact_tuples_inserted(target) + pg_stat_get_xact_tuples_updated(target) + pg_stat_get_xact_tuples_deleted(target);
$$;

-- Vacuum counts too. Writers wait meanwhile, so tables that are too large to be read are taken for written.
CREATE FUNCTION pg_sluice.written_since(tables oid[], since pg_lsn) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  most CONSTANT bigint := 1 << 30;
BEGIN
  IF (SELECT sum(pg_relation_size(t)) FROM unnest(tables) t) > most THEN
    RETURN true;
  END IF;
  RETURN EXISTS (SELECT FROM unnest(tables) t, generate_series(0, pg_relation_size(t) / current_setting('block_size')::integer - 1) page
    WHERE (pg_sluice.page_header(sluice.raw_page(t::regclass::text, page))).lsn > since);
END $$;

CREATE FUNCTION pg_sluice.page_header(page bytea, OUT lsn pg_lsn, OUT checksum smallint, OUT flags smallint, OUT lower integer, OUT upper integer,
  OUT special integer, OUT pagesize integer, OUT version smallint, OUT prune_xid xid) LANGUAGE c STRICT AS '$libdir/pageinspect', 'page_header';

-- Follows each change of publications. It has locked these tables, to change their triggers.
CREATE FUNCTION pg_sluice.watch_names(locked oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  now CONSTANT bigint := (SELECT version FROM sluice.schema_version);
  was sluice.publication_names;
  own CONSTANT xid8 := pg_current_xact_id();
BEGIN
  FOR was IN DELETE FROM sluice.publication_names WHERE gap IS NOT NULL AND name IN (SELECT pubname FROM pg_publication) RETURNING * LOOP
    -- To others, a publication that one transaction replaces has never been away.
    IF EXISTS (SELECT FROM jsonb_each(was.files) WHERE pg_sluice.file_of(key::oid) <> value ->> 0) OR pg_sluice.written_since(ARRAY(
      SELECT t FROM (SELECT jsonb_object_keys(was.files)::oid UNION SELECT unnest(locked)) AS tables (t)
      WHERE was.dropper <> own OR pg_sluice.rows_written(t) <> (was.files -> t::text -> 1)::bigint), was.since)
    THEN
      PERFORM pg_sluice.capture('G' || was.gap, NULL, was.name, NULL, NULL);
    END IF;
  END LOOP;
  INSERT INTO sluice.publication_names SELECT pubname FROM pg_publication EXCEPT SELECT name FROM sluice.publication_names;
  UPDATE sluice.publication_names SET gap = now, dropper = own, since = sluice.backend_wal_insert_lsn(),
      files = (SELECT jsonb_object_agg(t, jsonb_build_array(pg_sluice.file_of(t), pg_sluice.rows_written(t))) FROM unnest(locked) t)
    WHERE gap IS NULL AND name NOT IN (SELECT pubname FROM pg_publication);
  IF FOUND THEN
    INSERT INTO sluice.slot_gaps SELECT name, now FROM sluice.feed_slots;
  END IF;
END $$;

-- A stream has come to a gap in one of its publications.
CREATE FUNCTION pg_sluice.pass_gap(passer name, publication name, met bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (passer, met) IN (SELECT slot, gap FROM sluice.slot_gaps) THEN
    RAISE undefined_object USING MESSAGE = format('publication "%s" did not exist for a time, and its tables may have been written meanwhile', publication),
      HINT = 'Drop the slot, and copy the tables anew. To replace a publication, drop it and make the other in one transaction.';
  END IF;
END $$;
