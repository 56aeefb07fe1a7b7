-- Stored code that calls back to the gateway; see package shard/callback. A backend tells its node by a notice, and gets
-- the node's orders through dblink. While it waits it runs the transaction's other statements for this shard, as steps.

CREATE FUNCTION pg_sluice.dblink_rows(text, text) RETURNS SETOF record LANGUAGE c STRICT AS '$libdir/dblink', 'dblink_record';
REVOKE EXECUTE ON FUNCTION pg_sluice.dblink_rows FROM PUBLIC;

-- A step is told how many more triggers it lies within than its own backend is running. The planner puts this in place of the built-in function.
CREATE FUNCTION sluice.backend_trigger_depth() RETURNS integer LANGUAGE internal STABLE STRICT PARALLEL RESTRICTED AS 'pg_trigger_depth';
CREATE OR REPLACE FUNCTION pg_catalog.pg_trigger_depth() RETURNS integer LANGUAGE sql STABLE PARALLEL RESTRICTED
  RETURN sluice.backend_trigger_depth() + coalesce(sluice.told(9)::integer, 0);

-- The running statement's state. It must roll back with a block that fails, and no role may forge it. So it
-- is kept in a setting that only the superuser can change, and that does nothing once a backend has started.
--
--   1     how many steps the statement lies within
--   2     the number of its last call that still stands
--   3     the rank of the outermost block with a handler that it has entered since, or zero
--   4     the depth of triggers at its start
--   5, 6  how many rows may pass before it needs a cue for its BEFORE and its AFTER triggers, or -1 for all; for deferred ones, 5 is the last turn that may
--   7     1 once it has come to its AFTER triggers
--   8     1 while it must wait for its turn before it enters a function that may call
--   9     the value that max_parallel_workers_per_gather had before it
--   10    how many of the rows that it is to insert it has come to, if it needs cues
--   11    how many rows have queued their AFTER triggers, likewise
--   12    1 once it is to meet the other copies of a reference table at each trigger that calls
--   13    its shardwire.Posting
--   14    how many rows have come to their AFTER triggers, if it posts by row
--   15    how many lines of PG_CONTEXT lie outside it, if it is a step
--   16    how many lines its text has, likewise
--   17    the table whose statement triggers are firing, or zero
CREATE FUNCTION pg_sluice.state() RETURNS bigint[] LANGUAGE sql
  RETURN CASE WHEN sluice.backend_setting('session_preload_libraries', false) ^@ '{' THEN sluice.backend_setting('session_preload_libraries', false)::bigint[] END;

CREATE FUNCTION pg_sluice.set_state(state bigint[]) RETURNS text LANGUAGE sql RETURN set_config('session_preload_libraries', state::text, true);

CREATE FUNCTION pg_sluice.begin_statement(depth integer, cued boolean, posting integer, outside integer, lines integer) RETURNS text LANGUAGE sql
  RETURN pg_sluice.set_state(ARRAY[depth, 0, 0, sluice.backend_trigger_depth(), cued::integer - 1, cued::integer - 1, 0, cued::integer,
    sluice.backend_setting('max_parallel_workers_per_gather', false)::integer, 0, 0, 0, posting, 0, outside, lines, 0]);

CREATE FUNCTION pg_sluice.count_lines(written text) RETURNS integer LANGUAGE sql IMMUTABLE RETURN octet_length(written) - octet_length(replace(written, chr(10), '')) + 1;

-- The lines of a PG_CONTEXT that lie within the running statement. They are counted, since a step's own text can look like any frame.
-- That text follows them unless the step is read through a cursor.
CREATE FUNCTION sluice.within_statement(stack text) RETURNS text[] LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state CONSTANT bigint[] := pg_sluice.state();
  lines CONSTANT text[] := string_to_array(stack, chr(10));
  last CONSTANT integer := cardinality(lines) - coalesce(state[15], 0);
BEGIN
  RETURN lines[:last - CASE WHEN lines[last + 1] LIKE '% at EXECUTE' THEN state[16] ELSE 0 END];
END $$;

-- How many of those lines are the frames of users' functions.
CREATE FUNCTION pg_sluice.count_functions(lines text[]) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) FROM unnest(lines) line WHERE line ~ '^(SQL function |PL/pgSQL function (?!((pg_)?sluice|"(pg_)?sluice")[.]))');
END $$;

-- No call can be made in a parallel query, and a function that has been given calls keeps its user's PARALLEL SAFE.
CREATE FUNCTION sluice.allow_calls(cued boolean, posting integer, token bytea) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN sluice.authorize(token) IS NOT NULL THEN pg_sluice.begin_statement(0, cued, posting, 0, 0) || set_config('max_parallel_workers_per_gather', '0', true) END;
END $$;

-- The node knows that a notice is this function's by its context. It returns the ticket under which the next order comes.
CREATE FUNCTION pg_sluice.tell(kind text, report json) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  ticket CONSTANT text := gen_random_uuid();
BEGIN
  RAISE INFO USING MESSAGE = json_build_object('Kind', kind, 'Ticket', ticket, 'State', pg_sluice.state(),
    'Xid', pg_current_xact_id_if_assigned(), 'Noted', sluice.backend_setting('sluice.key_round', true) <> '', 'Body', report);
  RETURN ticket;
END $$;

CREATE FUNCTION sluice.end_calls(token bytea) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN sluice.authorize(token) IS NOT NULL THEN concat(pg_sluice.tell('end', NULL),
    CASE sluice.backend_setting('max_parallel_workers_per_gather', false) WHEN '0' THEN set_config('max_parallel_workers_per_gather', (pg_sluice.state())[9]::text, true) END,
    pg_sluice.set_state('{}')) END;
END $$;

CREATE FUNCTION pg_sluice.raise(given jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RAISE USING ERRCODE = given ->> 'Code', MESSAGE = given ->> 'Message', DETAIL = given ->> 'Detail', HINT = given ->> 'Hint', SCHEMA = given ->> 'SchemaName',
    TABLE = given ->> 'TableName', COLUMN = given ->> 'ColumnName', DATATYPE = given ->> 'DataTypeName', CONSTRAINT = given ->> 'ConstraintName';
END $$;

CREATE FUNCTION pg_sluice.ask(kind text, report json) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  ticket CONSTANT text := pg_sluice.tell(kind, report);
  given jsonb;
BEGIN
  -- The node answers with NULL every so often, since a backend that waits for dblink's rows cannot be cancelled.
  FOR tries IN 1..2 LOOP
    BEGIN
      IF ('sluice_calls' = ANY (sluice.dblink_connections())) IS NOT TRUE THEN
        PERFORM sluice.dblink_connect('sluice_calls', 'host=/proc/self/cwd/pg_stat_tmp port=2 user=sluice');
      END IF;
      WHILE given IS NULL LOOP
        SELECT o INTO given FROM pg_sluice.dblink_rows('sluice_calls', ticket) AS desk (o jsonb);
      END LOOP;
      EXIT;
    -- An earlier cancel may have left its question unanswered on the connection.
    EXCEPTION WHEN connection_exception OR internal_error THEN
      IF 'sluice_calls' = ANY (sluice.dblink_connections()) THEN
        PERFORM sluice.dblink_disconnect('sluice_calls');
      END IF;
    END;
  END LOOP;
  IF given ->> 'Kind' <> 'fail' THEN
    RETURN given;
  ELSIF given IS NULL THEN
    PERFORM sluice.restart_code('PostgreSQL lost its connection to the shard node');
  END IF;
  RETURN pg_sluice.raise(given -> 'Error');
END $$;

-- One of a step's arrays of text. The planner makes a constant of it.
CREATE FUNCTION sluice.step_array(arrays jsonb, place integer) RETURNS text[] LANGUAGE plpgsql IMMUTABLE SET array_nulls = on AS $$
BEGIN
  RETURN pg_catalog.jsonb_array_element_text(arrays, place);
END $$;

-- The same for a value of the sample's type.
CREATE FUNCTION sluice.step_value(hidden jsonb, place integer, sample anyelement) RETURNS anyelement LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN sluice.read_value(pg_catalog.jsonb_array_element_text(hidden, place), sample);
END $$;

-- Each role has a copy of this that runs with its rights, and that it cannot name.
-- The statement runs under the caller's search path, so all that follows the change of path qualifies its names.
CREATE FUNCTION pg_sluice.stepper(role name, statement text, token bytea, form text, settings text[], path text, room bigint, arrays jsonb) RETURNS json LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  has_rows boolean := form <> 'count';
  probes CONSTANT boolean := form = 'any';
  probe refcursor;
  has_binary CONSTANT boolean := form = 'binary';
  describes CONSTANT boolean := form = 'shape';
  -- See withConstants in package callback.
  a CONSTANT jsonb := arrays -> 0; b CONSTANT jsonb := arrays -> 1; c CONSTANT jsonb := arrays -> 2; d CONSTANT jsonb := arrays -> 3;
  e CONSTANT jsonb := arrays -> 4; f CONSTANT jsonb := arrays -> 5; g CONSTANT jsonb := arrays -> 6; h CONSTANT jsonb := arrays -> 7;
  usual text[];
  r record;
  texts text[];
  binaries text[];
  counted bigint;
BEGIN
  IF current_user <> role THEN
    RAISE insufficient_privilege;
  END IF;
  FOR i IN 1 .. cardinality(settings) BY 2 LOOP
    CONTINUE WHEN coalesce(sluice.backend_setting(settings[i], true), '') = settings[i + 1];
    usual := usual || ARRAY[settings[i], sluice.backend_setting(settings[i], true)];
    -- A backend that has not loaded a library gives its settings as empty, which means their defaults.
    PERFORM set_config(settings[i], CASE WHEN settings[i + 1] <> '' OR strpos(settings[i], '.') = 0 OR 'NO_SHOW_ALL' = ANY (pg_settings_get_flags(settings[i]))
      THEN settings[i + 1] END, true);
  END LOOP;
  path := pg_catalog.set_config('search_path', path, true);
  IF probes THEN -- a cursor runs nothing until it is read
    BEGIN
      OPEN probe FOR EXECUTE statement USING token, a, b, c, d, e, f, g, h;
      CLOSE probe;
    EXCEPTION WHEN invalid_cursor_definition THEN
      has_rows := false;
    END;
  END IF;
  IF describes THEN
    EXECUTE statement INTO r USING token, a, b, c, d, e, f, g, h;
    texts := ARRAY(SELECT pg_catalog.json_object_keys(pg_catalog.row_to_json(r)));
    binaries := ARRAY[pg_catalog.encode(pg_catalog.record_send(r), 'base64')];
  ELSIF has_rows THEN
    FOR r IN EXECUTE statement USING token, a, b, c, d, e, f, g, h LOOP
      path := r::pg_catalog.text;
      texts := pg_catalog.array_append(texts, path);
      room := pg_catalog.int84mi(room, pg_catalog.octet_length(path));
      IF pg_catalog.int84lt(room, 0) THEN
        RAISE program_limit_exceeded USING MESSAGE = 'a statement in stored code gets too many rows from other shards', HINT = 'Read them in portions.';
      ELSIF has_binary THEN
        binaries := pg_catalog.array_append(binaries, pg_catalog.encode(pg_catalog.record_send(r), 'base64'));
      END IF;
    END LOOP;
  ELSE
    EXECUTE statement USING token, a, b, c, d, e, f, g, h;
    GET DIAGNOSTICS counted = ROW_COUNT;
  END IF;
  -- A plain SET in the statement would outlast this function's clause, and reach the superuser's code.
  path := pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  FOR i IN 1 .. coalesce(cardinality(usual), 0) BY 2 LOOP
    PERFORM set_config(usual[i], CASE WHEN usual[i + 1] <> '' OR strpos(usual[i], '.') = 0 OR 'NO_SHOW_ALL' = ANY (pg_settings_get_flags(usual[i])) THEN usual[i + 1] END, true);
  END LOOP;
  RETURN json_build_object('Count', counted, 'Texts', texts, 'Binaries', binaries);
END $$;
REVOKE EXECUTE ON FUNCTION pg_sluice.stepper(name, text, bytea, text, text[], text, bigint, jsonb) FROM PUBLIC;

-- The copies are written straight to pg_proc, so that they keep no role from being dropped.
CREATE FUNCTION sluice.make_steppers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  copy pg_proc := (SELECT p FROM pg_proc p WHERE oid = 'pg_sluice.stepper(name, text, bytea, text, text[], text, bigint, jsonb)'::regprocedure);
BEGIN
  DELETE FROM pg_proc WHERE proname >= 'step_as_' AND proname < 'step_at' AND pronamespace = copy.pronamespace
    AND (proowner NOT IN (SELECT oid FROM pg_authid) OR prosrc <> copy.prosrc);
  FOR copy.proowner IN SELECT oid FROM pg_authid WHERE oid >= 16384 AND NOT rolsuper
    EXCEPT SELECT proowner FROM pg_proc WHERE proname >= 'step_as_' AND proname < 'step_at' AND pronamespace = copy.pronamespace
  LOOP
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    copy.proname := 'step_as_' || copy.proowner;
    copy.prosecdef := true;
    INSERT INTO pg_proc SELECT copy.*;
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.make_steppers FROM PUBLIC;

CREATE FUNCTION pg_sluice.step(given jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  types CONSTANT oid[] := given ->> 'Types';
  names text[];
  role CONSTANT name := given ->> 'Role';
  told CONSTANT text := sluice.backend_setting('backtrace_functions', false);
  unused text := set_config('backtrace_functions', concat_ws(',', pg_sluice.put_text_aside(given ->> 'Told'), encode(convert_to(role, 'UTF8'), 'hex'),
      greatest(0, (given -> 'Triggers')::integer - sluice.backend_trigger_depth())), true);
  relocates CONSTANT boolean := strpos(given ->> 'SQL', :RELOCATION_MARK) > 0;
  statement text;
  stack text;
  result json;
BEGIN
  unused := CASE WHEN relocates THEN set_config('sluice.relocating', 'on', true) END;
  FOR i IN 1 .. cardinality(types) LOOP
    names[i] := format_type(types[i], -1);
  END LOOP;
  statement := format(given ->> 'SQL', VARIADIC names);
  GET DIAGNOSTICS stack = PG_CONTEXT; -- the stepper adds two lines
  unused := pg_sluice.begin_statement((given -> 'Depth')::integer, (given -> 'Cued')::boolean, (given -> 'Posting')::integer,
    pg_sluice.count_lines(stack) + 2, pg_sluice.count_lines(statement));
  EXECUTE 'SELECT pg_sluice.step_as_' || to_regrole(quote_ident(role))::oid || '($1, $2, $3, $4, $5, $6, $7, $8)' INTO result
    USING role, statement, decode(given ->> 'Token', 'base64'), given ->> 'Form', (given ->> 'Settings')::text[], given ->> 'Path',
      (given -> 'Room')::bigint, given -> 'Hidden';
  unused := pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  unused := set_config('backtrace_functions', told, true) || CASE WHEN relocates THEN set_config('sluice.relocating', '', true) END;
  IF given ? 'Prepares' THEN
    SELECT json_build_object('Parameters', parameter_types::oid[]::bigint[]) INTO result FROM pg_prepared_statement() WHERE name = given ->> 'Prepares';
    EXECUTE format('DEALLOCATE %I', given ->> 'Prepares');
  ELSIF given ->> 'Form' = 'shape' THEN -- each NULL of the record is its type and a length
    SELECT json_build_object('Texts', result -> 'Texts', 'Parameters', array_agg(base::bigint ORDER BY at)) INTO result
    FROM decode(result -> 'Binaries' ->> 0, 'base64') sent, generate_series(5, length(sent), 8) at,
      sluice.base_type(('x' || encode(substr(sent, at, 4), 'hex'))::bit(32)::bigint::oid, -1);
  END IF;
  RETURN result;
END $$;

-- Tells the node something, and obeys until it has the answer. A savepoint is one level of recursion.
CREATE FUNCTION pg_sluice.serve(kind text, report json) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  given jsonb;
  inner_order jsonb;
  detail text; hint text; context text; in_schema text; in_table text; in_column text; in_type text; in_constraint text;
BEGIN
  LOOP
    given := pg_sluice.ask(kind, report);
    kind := given ->> 'Kind';
    IF kind = 'step' THEN
      report := pg_sluice.step(given);
    ELSIF kind = 'save' THEN
      BEGIN
        report := NULL;
        inner_order := pg_sluice.serve(kind, report);
        kind := inner_order ->> 'Kind';
        IF kind <> 'release' THEN
          RETURN inner_order;
        END IF;
      EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
        GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, hint = PG_EXCEPTION_HINT, context = PG_EXCEPTION_CONTEXT, in_schema = SCHEMA_NAME,
          in_table = TABLE_NAME, in_column = COLUMN_NAME, in_type = PG_DATATYPE_NAME, in_constraint = CONSTRAINT_NAME;
        kind := 'caught';
        report := json_build_object('Height', given -> 'Height', 'Error', json_build_object('Code', SQLSTATE, 'Message', SQLERRM, 'Detail', detail, 'Hint', hint,
          'Where', context, 'SchemaName', in_schema, 'TableName', in_table, 'ColumnName', in_column, 'DataTypeName', in_type, 'ConstraintName', in_constraint));
      END;
    ELSE
      RETURN given;
    END IF;
  END LOOP;
END $$;

-- Runs steps on a backend that is not waiting.
CREATE FUNCTION sluice.attend(token bytea) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
  RETURN CASE WHEN sluice.authorize(token) IS NOT NULL THEN (pg_sluice.serve('ready', NULL) ->> 'Kind') || pg_sluice.set_state('{}') END;
END $$;

-- Waits for the gateway, and then goes on with the given state.
CREATE FUNCTION pg_sluice.await(state bigint[], report json) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  reply CONSTANT jsonb := pg_sluice.serve('call', report);
  unused text := set_config('backtrace_functions', concat(pg_sluice.put_text_aside(reply ->> 'Told'), ',', sluice.told(8), ',', sluice.told(9), ',',
      coalesce(sluice.told(10), sluice.told(7))), true)
    || pg_sluice.set_state(ARRAY[state[1], (reply -> 'Standing')::bigint, 0] || state[4:7] || 0::bigint || state[9:]);
BEGIN
  RETURN CASE WHEN reply ? 'Error' THEN pg_sluice.raise(reply -> 'Error') ELSE reply END;
END $$;

CREATE FUNCTION pg_sluice.await_start() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pg_sluice.await(pg_sluice.state(), '{"Cue": "START"}') IS NULL;
END $$;

-- This, cue and count_queued run for each row. So they set no search path until they have to wait, and qualify all names.
CREATE FUNCTION pg_sluice.await_turn() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  RETURN CASE WHEN pg_catalog.int84eq((pg_sluice.state())[8], 1) THEN pg_sluice.await_start() END;
END $$;

-- Begins each function that may call. Were it to stop only at its first call, the calls of the statement's other shards would
-- come between its reads and its writes, and those that ran on this backend would be rolled back with its blocks.
CREATE FUNCTION sluice.await_turn() RETURNS boolean LANGUAGE sql RETURN pg_sluice.await_turn();

CREATE FUNCTION pg_sluice.call(role name, statement text, want text, steady boolean, arguments json, settings text[]) RETURNS text LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state CONSTANT bigint[] := pg_sluice.state();
  report CONSTANT json := json_build_object('Role', role, 'SQL', statement, 'Want', want, 'Steady', steady, 'Packed', arguments, 'Settings', settings,
    'Triggers', pg_trigger_depth(), 'InTrigger', sluice.backend_trigger_depth() > state[4]);
BEGIN
  IF statement IS NULL THEN
    RAISE null_value_not_allowed USING MESSAGE = 'query string argument of EXECUTE is null';
  END IF;
  RETURN pg_sluice.await(state, report) ->> 'SQL';
END $$;

-- A function's calls carry the settings that any function changes. A DO block lists its own in sluice.carried, which travels too.
CREATE FUNCTION sluice.with_carried(settings text[], names text[]) RETURNS text[] LANGUAGE sql STABLE
  RETURN settings || ARRAY(SELECT unnest(ARRAY[name, sluice.backend_setting(name, true)]) FROM unnest(names) name);

-- Has the gateway run a statement with the caller's rights, and returns a SELECT of its rows as constants.
-- This body is bound by OID, so it reaches a schema in which its caller can name nothing.
CREATE FUNCTION sluice.call(statement text, want text, steady boolean, arguments json, settings text[]) RETURNS text LANGUAGE sql
  RETURN pg_sluice.call(current_user, statement, want, steady, arguments, CASE WHEN sluice.backend_setting('sluice.carried', true) <> ''
    THEN sluice.with_carried(settings, sluice.backend_setting('sluice.carried', true)::text[] || 'sluice.carried'::text) ELSE settings END);

-- What record_send would give for as many NULLs, for a record that has a type without a binary form. Each error tells one field's type.
CREATE FUNCTION sluice.field_types(given record) RETURNS bytea LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  types regtype[] := ARRAY(SELECT 'boolean'::regtype FROM json_object_keys(row_to_json(given)));
  columns text[] := ARRAY(SELECT format('c%s boolean', n) FROM generate_subscripts(types, 1) n);
  misfit text[];
  detail text;
BEGIN
  FOR tries IN 0 .. cardinality(types) LOOP
    BEGIN
      EXECUTE format('SELECT FROM sluice.same_record($1) AS fields (%s)', array_to_string(columns, ', ')) USING given;
      EXIT;
    EXCEPTION WHEN datatype_mismatch THEN
      GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
      misfit := regexp_match(detail, '^Returned type (.+) does not match expected type boolean in column .*?([0-9]+)[)]?[.]$');
      types[misfit[2]::integer] := misfit[1];
      columns[misfit[2]::integer] := format('c%s %s', misfit[2], misfit[1]);
    END;
  END LOOP;
  RETURN int4send(cardinality(types)) || (SELECT string_agg(oidsend(type) || int4send(-1), '' ORDER BY n) FROM unnest(types) WITH ORDINALITY AS t (type, n));
END $$;

-- A call's arguments, spelled so that they read the same under any settings. The binary form tells their types.
CREATE FUNCTION sluice.pack(arguments record, declarations text[] DEFAULT NULL) RETURNS json LANGUAGE plpgsql STABLE
  SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3 AS $$
DECLARE
  sent pg_catalog.bytea;
BEGIN
  BEGIN
    sent := pg_catalog.record_send(arguments);
  EXCEPTION WHEN undefined_function OR assert_failure THEN -- regclass and its kin have none on most shards
    sent := sluice.field_types(arguments);
  END;
  RETURN pg_catalog.json_build_object('Text', arguments::pg_catalog.text, 'Binary', pg_catalog.encode(sent, 'base64'), 'Declarations', declarations);
END $$;

-- The same if a value may not read back as it prints. The gateway tells how to spell those, by their types.
CREATE FUNCTION sluice.pack_exactly(arguments record, declarations text[] DEFAULT NULL) RETURNS json LANGUAGE plpgsql
  SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET extra_float_digits = 3 AS $$
DECLARE
  packed CONSTANT pg_catalog.json := sluice.pack(arguments, declarations);
  spelling pg_catalog.text;
BEGIN
  PERFORM sluice.await_turn();
  spelling := sluice.call('', 'spelling', false, packed, '{}');
  IF spelling IS NULL THEN
    RETURN packed;
  END IF;
  EXECUTE spelling INTO spelling USING arguments;
  RETURN pg_catalog.jsonb_set(packed::pg_catalog.jsonb, '{Text}', pg_catalog.to_jsonb(spelling));
END $$;

-- These stand in for expressions, and for the statements of SQL functions. They run no text but the gateway's.
CREATE FUNCTION sluice.call_for_truth(statement text, want text, steady boolean, arguments json, settings text[], OUT truth boolean) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE sluice.call(statement, want, steady, arguments, settings) INTO truth;
END $$;

CREATE FUNCTION sluice.call_for_row(statement text, want text, steady boolean, arguments json, settings text[]) RETURNS record LANGUAGE plpgsql AS $$
DECLARE
  answer record;
BEGIN
  EXECUTE sluice.call(statement, want, steady, arguments, settings) INTO answer;
  RETURN answer;
END $$;

-- This one is for an item of a select list that is computed as its row is fetched. The sample has its type.
CREATE FUNCTION sluice.call_for_value(statement text, want text, steady boolean, arguments json, settings text[], sample anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE
  answer record;
BEGIN
  EXECUTE sluice.call(statement, want, steady, arguments, settings) INTO answer;
  RETURN answer.value;
END $$;

-- These stand in for a function that must run on its key's shard. The sample has its result's type.
CREATE FUNCTION sluice.call_volatile(statement text, arguments json, settings text[], sample anyelement, OUT answer anyelement) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.await_turn();
  EXECUTE sluice.call(statement, 'value', false, arguments, settings) INTO answer;
END $$;

CREATE FUNCTION sluice.call_stable(statement text, arguments json, settings text[], sample anyelement, OUT answer anyelement) LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM sluice.await_turn();
  EXECUTE sluice.call(statement, 'value', true, arguments, settings) INTO answer;
END $$;

-- The same in FROM.
CREATE FUNCTION sluice.call_volatile_rows(statement text, arguments json, settings text[], sample anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.await_turn();
  RETURN QUERY EXECUTE sluice.call(statement, 'rows', false, arguments, settings);
END $$;

CREATE FUNCTION sluice.call_volatile_records(statement text, arguments json, settings text[]) RETURNS SETOF record LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.await_turn();
  RETURN QUERY EXECUTE sluice.call(statement, 'rows', false, arguments, settings);
END $$;

CREATE FUNCTION sluice.call_stable_rows(statement text, arguments json, settings text[], sample anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM sluice.await_turn();
  RETURN QUERY EXECUTE sluice.call(statement, 'rows', true, arguments, settings);
END $$;

CREATE FUNCTION sluice.call_stable_records(statement text, arguments json, settings text[]) RETURNS SETOF record LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM sluice.await_turn();
  RETURN QUERY EXECUTE sluice.call(statement, 'rows', true, arguments, settings);
END $$;

CREATE FUNCTION sluice.call_void(statement text, arguments json, settings text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.await_turn(), sluice.call(statement, 'count', false, arguments, settings);
END $$;

-- Whole is the result's type if that is a row of one field. The answer's column may then be either, and a row is taken apart.
-- One that is NULL is left out, which makes the function's result NULL.
CREATE FUNCTION sluice.call_for_fields(statement text, want text, steady boolean, arguments json, settings text[], whole regtype) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  answer CONSTANT pg_catalog.text := sluice.call(statement, want, steady, arguments, settings);
  is_whole boolean;
BEGIN
  IF whole IS NOT NULL THEN
    EXECUTE pg_catalog.format('SELECT pg_catalog.oideq(pg_catalog.pg_typeof((SELECT c FROM (%s) AS answer (c) WHERE false)), $1)', answer) INTO is_whole USING whole;
  END IF;
  RETURN CASE WHEN is_whole THEN pg_catalog.format('%s SELECT (c).* FROM (%s) AS answer (c) %s', pg_catalog.substring(answer, '^/[*] [0-9]+ [*]/'), answer,
    CASE WHEN pg_catalog.texteq(want, 'first') THEN 'WHERE c IS DISTINCT FROM NULL' END) ELSE answer END;
END $$;

CREATE FUNCTION sluice.cast_answer(answer text, types regtype[]) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT format('SELECT %s FROM (%s) AS answer (%s)', string_agg('c' || n || '::' || format_type(type, -1), ', ' ORDER BY n), answer, string_agg('c' || n, ', ' ORDER BY n))
    FROM unnest(types) WITH ORDINALITY AS t (type, n));
END $$;

CREATE FUNCTION sluice.call_for_rows(statement text, want text, steady boolean, arguments json, settings text[], types regtype[], whole regtype)
  RETURNS SETOF record LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY EXECUTE sluice.cast_answer(sluice.call_for_fields(statement, want, steady, arguments, settings, whole), types);
END $$;

-- The same for an answer whose rows must not be computed before they are taken. It gives a cursor once for each, to be read with next_row.
CREATE FUNCTION sluice.call_for_cursor(statement text, want text, steady boolean, arguments json, settings text[], types regtype[], whole regtype)
  RETURNS TABLE (name refcursor, remaining integer) LANGUAGE plpgsql AS $$
DECLARE
  answer CONSTANT pg_catalog.text := sluice.call_for_fields(statement, want, steady, arguments, settings, whole);
BEGIN
  FOR n IN REVERSE pg_catalog.split_part(answer, ' ', 2)::integer .. 1 LOOP
    IF name IS NULL THEN
      OPEN name NO SCROLL FOR EXECUTE sluice.cast_answer(answer, types);
    END IF;
    remaining := n;
    RETURN NEXT;
  END LOOP;
END $$;

CREATE FUNCTION sluice.next_row(name refcursor, remaining integer) RETURNS record LANGUAGE plpgsql AS $$
DECLARE
  answer record;
BEGIN
  FETCH name INTO answer;
  IF pg_catalog.int4eq(remaining, 1) THEN
    CLOSE name;
  END IF;
  RETURN answer;
END $$;

-- Begins each block that has a handler, so that the gateway sets a savepoint before the block's first call. A block
-- ranks above all that enclose it. A false claim can only lose a savepoint, and the gateway notices if it needs that.
CREATE FUNCTION sluice.enter_block(depth integer) RETURNS boolean LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  stack text;
BEGIN
  IF state[1] IS NULL THEN
    RETURN false;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  state[3] := least(nullif(state[3], 0), greatest(1, (pg_sluice.count_lines(stack) - 1) * 10000::bigint + depth));
  RETURN pg_sluice.set_state(state) IS NULL;
END $$;

-- Whether the transaction has such a temporary table, which only shard 0 could see.
CREATE FUNCTION sluice.has_temporary(name text) RETURNS boolean LANGUAGE sql STABLE
  RETURN sluice.session_value('temporary ' || encode(convert_to(name, 'UTF8'), 'hex')) IS NOT NULL;

CREATE FUNCTION pg_sluice.is_reference(target oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_seclabel WHERE (objoid, classoid, provider, label) = (target, 'pg_class'::regclass, 'sluice', 'reference'));
END $$;

-- Whether a table is a reference table, and this is not its first copy. AFTER triggers that call do nothing there.
-- If the write cascades, the copies wait here while the first runs the trigger. So that finds each shard as PostgreSQL's would be.
CREATE FUNCTION sluice.is_further_copy(target oid) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state CONSTANT bigint[] := pg_sluice.state();
BEGIN
  IF state[12] = 1 AND sluice.backend_trigger_depth() = state[4] + 1 AND pg_sluice.is_reference(target) THEN
    PERFORM pg_sluice.await(state, '{"Cue": "COPY"}');
  END IF;
  RETURN sluice.own_shard() <> 0 AND pg_sluice.is_reference(target);
END $$;

-- Whether a user's function is running within the present statement. No other shard may have a turn then.
CREATE FUNCTION pg_sluice.is_amid_code() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF (pg_sluice.state())[1] = 0 THEN -- the context of a COPY ends with its data
    stack := split_part(stack, chr(10) || 'COPY ', 1);
  END IF;
  RETURN pg_sluice.count_functions(sluice.within_statement(stack)) > 0;
END $$;

-- In a statement on several shards, waits for a row's turn. The row that an insert updates on a conflict has had its turn.
CREATE FUNCTION pg_sluice.await_row(state bigint[], timing text, operation text, target oid) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  passes CONSTANT integer := CASE timing WHEN 'BEFORE' THEN 5 ELSE 6 END;
  reply jsonb;
BEGIN
  IF sluice.backend_trigger_depth() = state[4] + 1 AND (state[passes] >= 0 OR state[7] < passes - 5)
    AND (timing = 'AFTER' OR operation = 'INSERT' OR state[10] = 0) AND (state[12] = 0 OR NOT pg_sluice.is_reference(target)) AND NOT pg_sluice.is_amid_code() THEN
    state[7] := passes - 5;
    IF state[passes] = 0 THEN
      reply := pg_sluice.await(state, json_build_object('Cue', timing));
      state := pg_sluice.state();
      state[passes] := reply -> 'Passes';
      IF state[passes] = -2 THEN -- see inStep in package calls
        state[passes] := 1;
        state[12] := 1;
      END IF;
    END IF;
    state[passes] := greatest(-1, state[passes] - 1);
    state[10] := state[10] + (timing = 'BEFORE' AND operation = 'INSERT')::integer;
    RETURN pg_sluice.set_state(state);
  END IF;
  RETURN NULL;
END $$;

-- The first trigger of a table whose other triggers may call.
CREATE FUNCTION pg_sluice.cue() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  state CONSTANT pg_catalog.int8[] := pg_sluice.state();
  unused pg_catalog.text;
BEGIN
  IF pg_catalog.int84gt(state[13], 0) THEN
    unused := pg_sluice.count_row(state, tg_when, tg_op);
  ELSE
    unused := pg_sluice.await_row(state, tg_when, tg_op, tg_relid);
  END IF;
  IF pg_catalog.texteq(tg_op, 'DELETE') THEN
    RETURN OLD;
  END IF;
  RETURN NEW;
END $$;

CREATE FUNCTION pg_sluice.queue_row(state bigint[]) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF state[6] >= 0 AND sluice.backend_trigger_depth() = state[4] AND NOT pg_sluice.is_amid_code() THEN
    state[11] := state[11] + 1;
    RETURN pg_sluice.set_state(state) IS NOT NULL;
  END IF;
  RETURN true;
END $$;

-- The condition of the cue for AFTER triggers, which PostgreSQL evaluates as the row is written. Other rows have been skipped.
CREATE FUNCTION pg_sluice.count_queued() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  state CONSTANT pg_catalog.int8[] := pg_sluice.state();
BEGIN
  IF pg_catalog.int84gt(state[13], 0) THEN
    RETURN pg_sluice.count_written(state);
  END IF;
  RETURN pg_sluice.queue_row(state);
END $$;

-- Stands around the WHERE clause of a COPY, whose other rows come to no cue. A role that calls it changes only the order of its own statement's triggers.
CREATE FUNCTION sluice.admit_row(admitted boolean) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state bigint[] := pg_sluice.state();
  unused text;
BEGIN
  IF admitted IS NOT TRUE AND (state[5] >= 0 OR state[13] > 0) THEN
    state[5] := state[5] - (state[5] > 0)::integer;
    state[10] := state[10] + 1;
    unused := pg_sluice.set_state(state);
  END IF;
  RETURN admitted;
END $$;

-- Gives a table such triggers for these kinds of write, as in pg_trigger.tgtype. DROP TRIGGER would keep readers out too.
CREATE FUNCTION sluice.set_cues(target regclass, before integer, after integer, turn integer, statement integer, token bytea) RETURNS void
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
DECLARE
  t record;
  edge record;
BEGIN
  PERFORM sluice.authorize(token);
  EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', target);
  WITH gone AS (DELETE FROM pg_trigger WHERE tgrelid = target AND tgfoid IN ('pg_sluice.cue'::regproc, 'pg_sluice.bracket'::regproc) RETURNING oid)
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE gone);
  FOR t IN SELECT timing, string_agg(event, ' OR ' ORDER BY bit) AS events
    FROM (VALUES ('BEFORE', before), ('AFTER', after), ('TURN', turn), ('STATEMENT', statement)) AS w (timing, kinds)
      JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) AS e (bit, event) ON kinds & bit <> 0
    GROUP BY timing
  LOOP
    IF t.timing = 'STATEMENT' THEN -- triggers fire in the order of their names
      FOR edge IN SELECT * FROM (VALUES (chr(1), 'open'), (chr(1114111), 'close')) AS e (initial, side), unnest('{BEFORE, AFTER}'::text[]) timing LOOP
        EXECUTE format('CREATE TRIGGER %I %s %s ON %s EXECUTE FUNCTION pg_sluice.bracket(%s)', edge.initial || 'sluice_' || edge.timing, edge.timing, t.events, target, edge.side);
      END LOOP;
      CONTINUE;
    END IF;
    EXECUTE format('CREATE TRIGGER %I %s %s ON %s FOR EACH ROW %s', ' Cue_sluice_' || t.timing, replace(t.timing, 'TURN', 'AFTER'), t.events, target,
      CASE t.timing WHEN 'BEFORE' THEN 'EXECUTE FUNCTION pg_sluice.cue()' WHEN 'AFTER' THEN 'WHEN (pg_sluice.count_queued()) EXECUTE FUNCTION pg_sluice.cue()'
        ELSE 'WHEN (pg_sluice.queue_turn()) EXECUTE FUNCTION pg_sluice.cue(turn)' END);
  END LOOP;
  UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = target AND tgfoid = 'pg_sluice.cue'::regproc;
  UPDATE pg_trigger SET tgisinternal = true, tgenabled = 'A' WHERE tgrelid = target AND tgfoid = 'pg_sluice.bracket'::regproc;
  PERFORM pg_sluice.make_run_triggers(target), pg_sluice.make_turn_triggers();
  -- This makes backends read the table's triggers again, and shard 0 describe it.
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

-- Sets the notes of foreign keys aside, under a round that no statement has, or brings them back. Those of a statement that is still
-- writing rows must not be checked with the notes of the statements that its triggers call for. They keep a guard of the commit.
CREATE FUNCTION sluice.shelve_key_notes(shelf bigint, back boolean, token bytea) RETURNS void
  LANGUAGE plpgsql :PRIVILEGED SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  own CONSTANT xid8 := pg_current_xact_id_if_assigned();
  source bigint := pg_sluice.round();
  target bigint := -shelf;
BEGIN
  PERFORM sluice.authorize(token);
  IF back THEN
    target := coalesce(source, set_config('sluice.key_round', pg_sluice.moment()::text, true)::bigint);
    source := -shelf;
  END IF;
  SET CONSTRAINTS sluice.keys_checked DEFERRED;
  WITH moved AS (DELETE FROM sluice.key_notes WHERE xid = own AND round = source AND (change > 1 OR back) RETURNING *)
  INSERT INTO sluice.key_notes SELECT xid, target, row_number() OVER () = 1, noted, key, digest, owner, change, shown, subject FROM moved;
END $$;

-- A body as its user wrote it; see routine.WithOwnText. The gateway puts this around pg_proc.prosrc.
CREATE FUNCTION sluice.own_text(body text) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE
  RETURN coalesce(convert_from(decode(substring(body FROM chr(10) || '--sluice:((?:[0-9a-f]{2})+)$'), 'hex'), 'UTF8'),
    regexp_replace(body, '/[*]sluice  [*]/( IF pg_catalog[.]starts_with[(]SQLERRM |[^*]*[$]sluice_([0-9]+_)?block[$])[^*]*/[*]sluice[*]/', '', 'g'));

CREATE FUNCTION sluice.backend_functiondef(oid) RETURNS text LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'pg_get_functiondef';
CREATE FUNCTION sluice.function_definition(routine oid) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE
  RETURN (SELECT coalesce((SELECT replace(definition, prosrc, sluice.own_text(prosrc)) FROM pg_proc WHERE oid = routine), definition) COLLATE "default"
    FROM sluice.backend_functiondef(routine) definition);
CREATE OR REPLACE FUNCTION pg_catalog.pg_get_functiondef(oid) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE RETURN sluice.function_definition($1);

CREATE FUNCTION sluice.same_record(given record) RETURNS record LANGUAGE plpgsql STABLE AS 'BEGIN RETURN given; END';

-- What must follow a value of a type for it to have the modifier of a record's one field, and a collation.
-- The only place where SQL can read an expression's modifier is the error for a record that does not fit.
CREATE FUNCTION sluice.declaration(field record, type regtype, its_collation text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  t record;
  detail text;
BEGIN
  SELECT pg_catalog.oidne(typmodin, 0) AS modifiable, pg_catalog.oidne(typcollation, 0)
    AND pg_catalog.textne(typcollation::pg_catalog.regcollation::pg_catalog.text, its_collation) AS collated
  INTO t FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) type;
  IF t.modifiable THEN
    BEGIN
      PERFORM FROM sluice.same_record(field) AS misfit (f pg_catalog.bool);
    EXCEPTION WHEN datatype_mismatch THEN
      GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
    END;
  END IF;
  RETURN pg_catalog.concat(pg_catalog.textcat('::', pg_catalog.substring(detail, '^Returned type (.+) does not match expected type boolean')),
    CASE WHEN t.collated THEN pg_catalog.textcat(' COLLATE ', its_collation) END);
END $$;

-- The schema and name of a domain, if the caller may name it.
CREATE FUNCTION sluice.domain_name(type regtype) RETURNS json LANGUAGE sql STABLE
  RETURN (SELECT json_build_object('Schema', nspname, 'Name', typname) FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
    WHERE t.oid = type AND typtype = 'd' AND has_schema_privilege(n.oid, 'USAGE'));
