-- A block can run code that the gateway has not seen: a function that it has just made, or one whose types it has just changed.
-- For as long as it runs, the types of dates and times therefore have input functions that go by the transaction's time.
-- That covers every way from text to a time. No other transaction sees the change, which is undone before the statement ends.
-- The DDL lock keeps two transactions from making it at once.

CREATE FUNCTION sluice.chars_text(sluice.chars) RETURNS text LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'textin';

CREATE VIEW sluice.time_inputs AS
SELECT type::regtype::oid AS type, to_regproc('pg_catalog.' || type || '_in') AS own, to_regproc('sluice.timely_' || type || '_in') AS timely
FROM unnest('{date, time, timetz, timestamp, timestamptz}'::text[]) AS type;

DO $$
DECLARE
  type text;
BEGIN
  FOREACH type IN ARRAY '{date, time, timetz, timestamp, timestamptz}'::text[] LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION sluice.own_%s_in(sluice.chars, oid, integer) RETURNS %1$s LANGUAGE internal STABLE STRICT PARALLEL SAFE AS %L', type, type || '_in');
    -- PL/pgSQL names its schema in an error's context, by which the gateway knows to leave that out.
    EXECUTE format('CREATE OR REPLACE FUNCTION sluice.timely_%s_in(sluice.chars, oid, integer) RETURNS %1$s LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS %L', type,
      format('BEGIN RETURN sluice.own_%s_in(sluice.text_chars(sluice.fix_clock(sluice.chars_text($1), pg_catalog.now())), $2, $3); END', type));
  END LOOP;
END $$;

CREATE FUNCTION sluice.use_timely_input() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_type SET typinput = timely FROM sluice.time_inputs WHERE oid = type AND typinput <> timely;
  IF FOUND THEN
    DISCARD PLANS; -- PL/pgSQL keeps the input functions that it has used in this transaction
  END IF;
END $$;

CREATE FUNCTION sluice.use_own_input() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_type SET typinput = own FROM sluice.time_inputs WHERE oid = type AND typinput <> own;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.use_timely_input, sluice.use_own_input FROM PUBLIC;
