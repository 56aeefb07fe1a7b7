-- A statement's trigger fires on each of its shards, and acts on one; see calls.Firings. These begin its function.

-- A query for the trigger's transition tables, by their names. Only the function itself can read those.
-- Spellings has the schema, name and list of columns for each table with values that do not read back as they print.
CREATE FUNCTION sluice.transition_query(target oid, trigger name, spellings text[]) RETURNS text LANGUAGE plpgsql STABLE
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  columns CONSTANT text := (SELECT spellings[i][3] FROM generate_subscripts(spellings, 1) i WHERE to_regclass(format('%I.%I', spellings[i][1], spellings[i][2])) = target);
BEGIN
  RETURN (SELECT format('SELECT pg_catalog.json_build_object(%s)',
      string_agg(format('%L, sluice.spell_transition(ARRAY(SELECT ROW(%2$s) FROM %1$I t))', name, coalesce(columns, 't.*')), ', '))
    FROM pg_trigger, unnest(ARRAY[tgoldtable, tgnewtable]) name WHERE (tgrelid, tgname) = (target, trigger) AND name IS NOT NULL AND NOT pg_sluice.is_reference(target));
END $$;

-- They read the same under any settings.
CREATE FUNCTION sluice.spell_transition(rows anyelement) RETURNS text LANGUAGE sql STABLE
  SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3 AS 'SELECT $1::pg_catalog.text';

-- Two hidden triggers with this function stand before and after a table's statement triggers; see sluice.set_cues. Only PostgreSQL can fire them.
CREATE FUNCTION pg_sluice.bracket() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state bigint[] := pg_sluice.state();
BEGIN
  IF state[1] IS NOT NULL THEN
    state[17] := CASE tg_argv[0] WHEN 'open' THEN tg_relid ELSE 0 END;
    PERFORM pg_sluice.set_state(state);
  END IF;
  RETURN NULL;
END $$;

-- Returns NULL if another shard acts for this one, and else the secret that lets a call have the transition tables.
-- A statement of stored code that is no call runs on this shard alone, and only hands its rows over.
CREATE FUNCTION sluice.begin_firing(target oid, trigger name, operation text, rows json) RETURNS text LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  firing json;
  before boolean;
  stack text;
BEGIN
  IF rows::text = '{}' AND NOT EXISTS (SELECT FROM sluice.shard_keys WHERE relation = target) THEN
    RETURN '';
  ELSIF operation = 'TRUNCATE' THEN
    PERFORM sluice.refuse(format('the TRUNCATE trigger %s would fire once on each shard', trigger), 'Use DELETE, or disable the trigger meanwhile.');
  ELSIF octet_length(rows::text) > :MAX_ANSWER THEN
    RAISE program_limit_exceeded USING MESSAGE = format('the transition tables of trigger %s may have at most %s MiB', trigger, :MAX_ANSWER >> 20),
      HINT = 'Write fewer rows at a time.';
  END IF;
  SELECT tgtype & 2 = 2, json_build_object('Trigger', trigger, 'Event', operation, 'Schema', nspname, 'Table', relname,
      'Before', tgtype & 2 = 2, 'Depth', pg_trigger_depth(), 'Rows', rows) INTO STRICT before, firing
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE (tgrelid, tgname) = (target, trigger);
  GET DIAGNOSTICS stack = PG_CONTEXT;
  -- Functions in SQL are shown without their schemas. Two of ours run the actions of keys, and only call others of ours.
  stack := regexp_replace(array_to_string(sluice.within_statement(stack), chr(10)),
    '(\nPL/pgSQL function ((pg_)?sluice|"(pg_)?sluice")[.][^\n]*)(\nSQL function "(run|act)_for_key"[^\n]*)+', '\1', 'g');
  IF pg_sluice.count_functions(string_to_array(stack, chr(10))) > 1 THEN
    IF rows::text = '{}' THEN
      RETURN '';
    END IF;
    PERFORM pg_sluice.await_turn();
    RETURN pg_sluice.await(pg_sluice.state(), json_build_object('Want', 'count', 'Packed', sluice.pack(ROW()), 'Firing', firing)) ->> 'SQL';
  ELSIF state[17] IS DISTINCT FROM target::bigint THEN -- between the brackets, a lone function is that of one of the table's own triggers
    PERFORM sluice.refuse(format('the statement trigger %s cannot fire here', trigger), 'Write its table in a query, and not from DDL.');
  END IF;
  state[7] := greatest(state[7], (NOT before)::integer);
  RETURN pg_sluice.await(state, json_build_object('Cue', 'STATEMENT', 'Firing', firing)) ->> 'SQL';
END $$;
