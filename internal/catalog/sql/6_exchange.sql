-- Stands between two steps that a shard runs as one statement; see package plan/exchange. It hands the gateway the
-- count and rows of one, and returns the inputs of the next. That step, or else the statement's triggers, may need cues anew.
CREATE FUNCTION sluice.exchange(counted bigint, rows text[], token bytea) RETURNS text[] LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reply jsonb;
  state bigint[];
  unused text;
BEGIN
  PERFORM sluice.authorize(token);
  IF pg_column_size(rows) > :MAX_ANSWER THEN
    RAISE program_limit_exceeded USING MESSAGE = format('across shards, a statement whose writes share tables can take at most %s MiB of rows from a shard', :MAX_ANSWER >> 20),
      HINT = 'Write fewer rows at a time, or return fewer columns.';
  END IF;
  reply := pg_sluice.await(pg_sluice.state(), json_build_object('Cue', 'EXCHANGE', 'Count', counted, 'Texts', rows));
  state := pg_sluice.state();
  state[5] := reply -> 'Passes';
  state[8] := (state[5] = 0)::integer;
  state[10] := 0;
  IF reply -> 'Inputs' IS NULL THEN
    state[6] := state[5];
  END IF;
  unused := pg_sluice.set_state(state);
  RETURN coalesce((reply ->> 'Inputs')::text[], '{}');
END $$;
