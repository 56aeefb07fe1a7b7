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
  END IF;
  -- The column sent only gives the order within the transaction, so it comes from no clock: an hour for each batch, and then the count.
  INSERT INTO sluice.notifications
  VALUES (sluice.told(3)::bigint, pg_current_xact_id(), sluice.told(4)::numeric, sluice.told(5)::bigint,
    timestamptz 'epoch' + sluice.told(7)::integer * interval '1 hour' + set_config('sluice.notified', counted::text, true)::bigint * interval '1 microsecond',
    $1, coalesce($2, ''));
END $$;
