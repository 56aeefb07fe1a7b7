-- Calls for which code does not wait; see catalog/posts.go. These run for each row, so they set no search path, and qualify all names.

-- The node knows that a notice is this function's by its context. Without a site, the values are the rows between which an insert has skipped some.
CREATE FUNCTION pg_sluice.post(site text, spelled text) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  state CONSTANT pg_catalog.int8[] := pg_sluice.state();
BEGIN
  IF pg_catalog.int84gt(state[13], 0) THEN
    RAISE INFO USING MESSAGE = spelled, DETAIL = site, HINT = CASE WHEN pg_catalog.int84gt(state[14], 0) THEN state[14] ELSE pg_catalog.int8um(state[10]) END;
    RETURN true;
  END IF;
  RETURN false;
END $$;

CREATE FUNCTION sluice.spell_row(given record) RETURNS text LANGUAGE plpgsql STABLE SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3 AS $$
BEGIN
  RETURN given::pg_catalog.text;
END $$;

-- Has the gateway run an insert later, with the caller's rights. It returns false if the code must make an ordinary call.
CREATE FUNCTION sluice.post(statement text, spelled text, types regtype[], declarations text[], settings text[]) RETURNS boolean LANGUAGE sql
  RETURN pg_sluice.post(ROW(current_user, statement, pg_trigger_depth(), types::oid[], declarations, settings)::text, spelled);

-- Stands in for a cue's turn, and counts the rows as far as the order of their posts needs it.
CREATE FUNCTION pg_sluice.count_row(state bigint[], timing text, operation text) RETURNS text LANGUAGE sql
  RETURN CASE WHEN sluice.backend_trigger_depth() <> state[4] + 1 THEN NULL
    WHEN timing = 'AFTER' THEN pg_sluice.set_state(state[:13] || (state[14] + 1) || state[15:])
    WHEN state[13] = 3 AND operation = 'INSERT' THEN pg_sluice.set_state(state[:9] || (state[10] + 1) || state[11:]) END;

-- Stands in for count_queued. State 11 is the last row that was not skipped.
CREATE FUNCTION pg_sluice.count_written(state bigint[]) RETURNS boolean LANGUAGE sql
  RETURN state[13] > 1 AND (state[13] = 2 OR state[10] = state[11] OR concat(
    CASE WHEN state[10] > state[11] + 1 THEN pg_sluice.post('', ROW(state[11], state[10])::text) END,
    pg_sluice.set_state(state[:10] || state[10] || state[12:])) IS NOT NULL);
