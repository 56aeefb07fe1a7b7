-- The change feed's rounds; see package feed. Gateways call these as the superuser.

CREATE FUNCTION pg_sluice.feed_state() RETURNS json LANGUAGE sql STABLE AS $$
  SELECT json_build_object('Used', EXISTS (TABLE sluice.feed_layouts) OR EXISTS (TABLE sluice.feed_slots), 'Head', h,
    'Slots', (SELECT json_agg(json_build_object('Name', name, 'Lag', lsn - confirmed, 'Lost', lost::integer)) FROM sluice.feed_slots))
  FROM sluice.feed_head h;
$$;

-- Gives the shard's position, and the transactions that have changes here and that an earlier position did not show.
CREATE FUNCTION pg_sluice.list_changes(term text, seen pg_snapshot) RETURNS SETOF json LANGUAGE plpgsql STABLE
  SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF term <> sluice.told(3) THEN
    seen := '1:1:';
  END IF;
  RETURN NEXT json_build_object('Shards', sluice.shard_count(), 'Term', sluice.told(3), 'Snapshot', pg_current_snapshot());
  RETURN QUERY SELECT row_to_json(p) FROM (
    SELECT sluice.own_shard() AS shard, * FROM (
      SELECT xid, (session - CASE WHEN session > 9223372036854775807 THEN 18446744073709551616 ELSE 0 END)::bigint AS session, seq,
        count(*) AS changes, sum(octet_length(line)) AS bytes
      FROM (SELECT * FROM sluice.feed_rows WHERE xid >= pg_snapshot_xmax(seen)
        UNION ALL SELECT * FROM sluice.feed_rows WHERE xid = ANY (ARRAY(SELECT pg_snapshot_xip(seen)))) AS r
      GROUP BY xid, r.session, seq
    ) AS t LEFT JOIN LATERAL (
      SELECT tick, counter FROM sluice.outcomes o WHERE (o.session, o.seq) = (t.session, t.seq) AND attempt IS NOT NULL LIMIT 1) AS o ON true) AS p;
END $$;

-- Rows without a line tell what is to come. A transaction's first lists the batches in which statements began that will free something.
-- At each of those, another has all that they free, up to a million values.
CREATE FUNCTION pg_sluice.read_changes(xids xid8[]) RETURNS TABLE (batch bigint, line text, frees bytea, takes bytea, will_free bytea) LANGUAGE plpgsql STABLE
  SET enable_seqscan = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT c.* FROM unnest(xids) wanted, LATERAL (
    WITH freed AS (
      SELECT CASE WHEN substr(r.frees, 1, 8) = int8send(0) THEN ('x' || encode(substr(r.frees, 9, 8), 'hex'))::bit(64)::bigint ELSE r.batch END AS begun,
        substr(string_agg(r.frees, ''), 1, 8000000) AS claims
      FROM sluice.feed_rows r WHERE xid = wanted AND r.frees <> '' GROUP BY 1)
    SELECT r.batch, r.line, r.frees, r.takes, r.list FROM (
      SELECT r.batch, place, r.line, r.frees, r.takes, NULL::bytea AS list FROM sluice.feed_rows r WHERE xid = wanted
      UNION ALL SELECT begun, NULL, NULL, claims, NULL, NULL FROM freed
      UNION ALL SELECT -1, NULL, NULL, NULL, NULL, string_agg(int8send(begun), '' ORDER BY begun) FROM freed HAVING count(*) > 0
    ) AS r ORDER BY r.batch, place NULLS FIRST) AS c;
END $$;

-- If a shard should have counted from another version than shard 0, the latest layout that differs only in OIDs will do.
CREATE FUNCTION pg_sluice.read_layout(wanted text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce((SELECT layout FROM sluice.feed_layouts WHERE id = wanted),
    (SELECT layout FROM sluice.feed_layouts WHERE id ^@ left(wanted, 10) ORDER BY id COLLATE "C" DESC LIMIT 1))::text;
$$;

-- Reads values as pg_sluice.capture has printed them. The caller then prints them under its own settings.
CREATE FUNCTION pg_sluice.read_values(sample anyelement, printed text[]) RETURNS SETOF anyelement LANGUAGE plpgsql STABLE
  SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET lc_monetary = 'C' AS $$
DECLARE
  value text;
BEGIN
  FOREACH value IN ARRAY printed LOOP
    RETURN NEXT value;
  END LOOP;
END $$;

CREATE FUNCTION pg_sluice.purge_changes(xids xid8[]) RETURNS void LANGUAGE sql SET enable_seqscan = off AS $$
  DELETE FROM sluice.feed_rows WHERE xid = ANY (xids);
$$;

-- Moves the end of the log, gives up the slots that have confirmed less than oldest, and reports whether any is left.
CREATE FUNCTION pg_sluice.extend_feed(beyond bigint, oldest bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  UPDATE sluice.feed_head SET lsn = beyond;
  UPDATE sluice.feed_slots SET lost = true WHERE confirmed < oldest AND NOT lost;
  RETURN EXISTS (SELECT FROM sluice.feed_slots WHERE NOT lost);
END $$;

-- The start of the chunk from which to read, to get all of the transaction at a position.
CREATE FUNCTION pg_sluice.restart_position(at bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT coalesce((SELECT first FROM sluice.feed_log WHERE beyond > (SELECT begun FROM sluice.feed_log WHERE beyond > at ORDER BY beyond LIMIT 1) ORDER BY beyond LIMIT 1), lsn)
  FROM sluice.feed_head;
$$;

-- Frees the slots whose holders have gone, and the log that no slot needs.
CREATE FUNCTION pg_sluice.tend_feed(now bigint) RETURNS void LANGUAGE sql AS $$
  DELETE FROM sluice.feed_slots WHERE temporary AND held_until < now;
  UPDATE sluice.feed_slots SET holder = NULL, pid = NULL, held_until = NULL WHERE held_until < now;
  DELETE FROM sluice.feed_streams WHERE (slot, holder) NOT IN (SELECT name, holder FROM sluice.feed_slots WHERE holder IS NOT NULL);
  DELETE FROM sluice.slot_gaps WHERE slot NOT IN (SELECT name FROM sluice.feed_slots);
  DELETE FROM sluice.feed_log WHERE beyond <= (SELECT pg_sluice.restart_position(min(confirmed)) FROM sluice.feed_slots WHERE NOT lost);
$$;

-- On any shard, gives up the changes if too many have waited for another shard. A row of no transaction tells the log of the hole.
CREATE FUNCTION pg_sluice.shed_changes(most bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT sum(bytes) > most OR count(*) > 1000000 FROM (SELECT sum(octet_length(line)) AS bytes FROM sluice.feed_rows GROUP BY xid) AS t) THEN
    DELETE FROM sluice.feed_rows;
    INSERT INTO sluice.feed_rows VALUES (pg_current_xact_id(), 0, 0, 0, '0/0', '');
  END IF;
END $$;

-- Gives the timestamps of those transactions whose home is this shard. Other shards may have a lookup's fence for them.
CREATE FUNCTION pg_sluice.find_commits(keys json) RETURNS SETOF json LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN QUERY SELECT json_build_object('Session', "Session", 'Seq', "Seq", 'Tick', tick, 'Counter', counter)
    FROM json_to_recordset(keys) AS wanted ("Session" int8, "Seq" int8),
      LATERAL (SELECT tick, counter FROM sluice.outcomes o WHERE (o.session, o.seq) = ("Session", "Seq") AND attempt IS NOT NULL LIMIT 1) AS o;
END $$;
