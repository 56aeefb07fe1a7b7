-- PostgreSQL's own notifications stay on one server, and keep a transaction from being prepared. Here a
-- notification is a row, which commits with its transaction. Gateways read the rows, and the node purges them.
CREATE FUNCTION pg_catalog.pg_notify(text, text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  counted constant bigint := coalesce(nullif(sluice.backend_setting('sluice.notified', true), '')::bigint, 0) + 1;
BEGIN
  IF coalesce($1, '') = '' THEN
    RAISE invalid_parameter_value USING MESSAGE = 'channel name cannot be empty';
  ELSIF octet_length($1) > 63 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'channel name too long';
  ELSIF octet_length($2) >= 8000 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'payload string too long';
  ELSIF sluice.told(3) IS NULL OR sluice.backend_setting('transaction_read_only', false)::boolean THEN
    PERFORM sluice.refuse('a notification cannot be sent from here', 'Send it from a statement, function or trigger, in a transaction that may write.');
  ELSIF (pg_sluice.state())[13] > 0 THEN -- the gateway sends it, in the order of the statement's rows
    PERFORM pg_sluice.post(ROW(sluice.actor(), 'SELECT pg_catalog.pg_notify($1, $2)', 0, '{25, 25}'::oid[], NULL, '{}'::text[])::text, ROW($1, $2)::text);
    RETURN;
  END IF;
  -- The column sent only gives the order within the transaction, so it comes from no clock: an hour for each batch, and then the count.
  INSERT INTO sluice.notifications
  VALUES (sluice.told(3)::bigint, pg_current_xact_id(), sluice.told(4)::numeric, sluice.told(5)::bigint,
    timestamptz 'epoch' + sluice.told(7)::integer * interval '1 hour' + set_config('sluice.notified', counted::text, true)::bigint * interval '1 microsecond',
    $1, coalesce($2, ''));
END $$;

-- Gives the notifications on those channels that an earlier term and snapshot did not show; see package notify.
-- A later term may give out again the xids that a snapshot took for finished.
-- A transaction's equal notifications count as one. Where there are too many, the largest channels are left out.
-- A row without a channel stands for purged ones: it has their highest term and xid, and a snapshot that showed them all.
CREATE FUNCTION pg_sluice.read_notifications(last_term bigint, seen pg_snapshot, channels json, overhead integer, most_each bigint, most bigint)
  RETURNS json LANGUAGE plpgsql STABLE SET enable_seqscan = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  -- Most shards have nothing in most rounds, and the full query takes long to start.
  IF NOT EXISTS (SELECT FROM sluice.notifications WHERE term > last_term) AND NOT EXISTS (SELECT FROM sluice.notifications WHERE xid >= pg_snapshot_xmin(seen)) THEN
    RETURN json_build_object('Shards', sluice.shard_count(), 'Term', sluice.told(3), 'Snapshot', pg_current_snapshot());
  END IF;
  RETURN (WITH fresh AS (
    SELECT * FROM sluice.notifications WHERE term > last_term
    UNION ALL SELECT * FROM sluice.notifications WHERE term + 0 <= last_term
      AND xid >= pg_snapshot_xmin(seen) AND (channel = '' OR NOT pg_visible_in_snapshot(xid, seen))
  ), missed AS (
    SELECT FROM fresh WHERE CASE WHEN channel = '' THEN term > last_term OR NOT pg_visible_in_snapshot(xid, seen)
      OR EXISTS (SELECT FROM pg_snapshot_xip(seen) running WHERE running < xid AND pg_visible_in_snapshot(running, payload::pg_snapshot)) END
  ), heard AS (
    SELECT session, seq, min(sent) AS sent, channel, payload FROM fresh WHERE (channel IN (SELECT json_array_elements_text(channels))) IS TRUE
    GROUP BY session, seq, channel, payload
  ), flooded AS (
    SELECT channel FROM (SELECT channel, size, sum(size) OVER (ORDER BY size) FROM
      (SELECT channel, sum(octet_length(payload) + overhead) FROM heard GROUP BY channel) AS sizes (channel, size)) AS sizes (channel, size, total)
    WHERE size > most_each OR total > most
  )
  SELECT json_build_object('Shards', sluice.shard_count(), 'Term', sluice.told(3), 'Snapshot', pg_current_snapshot(),
    'Missed', EXISTS (TABLE missed), 'Flooded', ARRAY(TABLE flooded), 'Rows',
    (SELECT json_agg(json_build_object('Session', session, 'Seq', seq, 'Sent', (extract(epoch FROM sent) * 1e6)::int8, 'Channel', channel, 'Payload', payload))
      FROM heard WHERE channel NOT IN (TABLE flooded))));
END $$;
