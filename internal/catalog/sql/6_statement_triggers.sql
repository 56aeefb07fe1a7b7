-- A statement's trigger fires on each of its shards, and acts on one; see calls.Firings. These begin its function.

-- A query for the trigger's transition tables, by their names. Only the function itself can read those.
CREATE FUNCTION sluice.transition_query(target oid, trigger name) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT format('SELECT pg_catalog.json_build_object(%s)',
      string_agg(format('%L, sluice.spell_transition(ARRAY(SELECT ROW(t.*) FROM %1$I t))', name), ', '))
    FROM pg_trigger, unnest(ARRAY[tgoldtable, tgnewtable]) name WHERE (tgrelid, tgname) = (target, trigger) AND name IS NOT NULL AND NOT pg_sluice.is_reference(target));
END $$;

-- They read the same under any settings.
CREATE FUNCTION sluice.spell_transition(rows anyelement) RETURNS text LANGUAGE sql STABLE
  SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3 AS 'SELECT $1::pg_catalog.text';

-- Whether another shard acts for this one. A statement of stored code that is no call runs on this shard alone, and only hands its rows over.
CREATE FUNCTION sluice.acts_elsewhere(target oid, trigger name, operation text, rows json) RETURNS boolean LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  firing json;
  before boolean;
  stack text;
  functions text[];
BEGIN
  IF rows::text = '{}' AND NOT EXISTS (SELECT FROM sluice.shard_keys WHERE relation = target) THEN
    RETURN false;
  ELSIF operation = 'TRUNCATE' THEN
    PERFORM sluice.refuse(format('the TRUNCATE trigger %s would fire once on each shard', trigger), 'Use DELETE, or disable the trigger meanwhile.');
  ELSIF octet_length(rows::text) > :MAX_ANSWER THEN
    RAISE program_limit_exceeded USING MESSAGE = format('the transition tables of trigger %s may have at most %s MiB', trigger, :MAX_ANSWER >> 20),
      HINT = 'Write fewer rows at a time.';
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  -- The users' functions within the present statement. Those in SQL are shown without their schemas, and two of ours run the actions of keys.
  functions := ARRAY(SELECT frame[1] FROM regexp_matches(split_part(replace(stack, '"', ''), chr(10) || 'PL/pgSQL function pg_sluice.step_as_', 1),
    chr(10) || '(?:PL/pgSQL|SQL) function (?!(?:pg_)?sluice[.]|(?:run|act)_for_key )(?:[^(. ]*[.])?([^( ]*)', 'g') frame);
  -- The function's name keeps any other from using up the trigger's turn.
  SELECT tgtype & 2 = 2, json_build_object('Trigger', trigger, 'Event', concat_ws(' ', operation, functions[1]), 'Schema', nspname, 'Table', relname,
      'Before', tgtype & 2 = 2, 'Depth', pg_trigger_depth(), 'Rows', rows) INTO STRICT before, firing
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE (tgrelid, tgname) = (target, trigger);
  IF cardinality(functions) = 1 THEN
    state[7] := greatest(state[7], (NOT before)::integer);
    RETURN pg_sluice.await(state, json_build_object('Cue', 'STATEMENT', 'Firing', firing)) ->> 'Passes' = '0';
  ELSIF rows::text <> '{}' THEN
    PERFORM pg_sluice.await_turn();
    PERFORM pg_sluice.await(pg_sluice.state(), json_build_object('Want', 'count', 'Packed', sluice.pack(ROW()), 'Firing', firing));
  END IF;
  RETURN false;
END $$;
