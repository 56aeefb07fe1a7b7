-- A transaction has one time on all shards: the gateway's. The node sets it before statements whose functions,
-- triggers, policies, views or checks may ask for it, and PostgreSQL's ways of asking are redirected to that.

-- Any role can change a custom setting, and so could forge the time that an audit trigger records. backtrace_functions
-- is a string that all may read and only a superuser may set, and a list of numbers in it has no effect. They are the
-- transaction's and the statement's time in microseconds, the primary's term, and the transaction's session and number.
-- A sixth part, in hexadecimal digits, is for session_value, and a seventh counts the transaction's batches. After a call, a tenth has the statement's first.
CREATE FUNCTION sluice.set_clock(numbers text, token bytea) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  -- An assignment, unlike PERFORM, needs no executor.
  numbers := CASE WHEN sluice.authorize(token) IS NOT NULL THEN pg_catalog.set_config('backtrace_functions',
    CASE WHEN pg_catalog.textlike(numbers, E'%\\_%') THEN pg_sluice.put_text_aside(numbers) ELSE numbers END, true) END;
END $$;

CREATE FUNCTION sluice.backend_setting(text, boolean) RETURNS text LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'show_config_by_name_missing_ok';
CREATE FUNCTION sluice.told(part integer) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN nullif(split_part(sluice.backend_setting('backtrace_functions', false), ',', part), '');
CREATE FUNCTION sluice.clock(part integer) RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
  RETURN timestamptz 'epoch' + sluice.told(part)::bigint * interval '1 microsecond';
CREATE FUNCTION pg_catalog.now() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN coalesce(sluice.clock(1), backend_now());
CREATE FUNCTION pg_catalog.transaction_timestamp() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN now();
CREATE FUNCTION pg_catalog.statement_timestamp() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
  RETURN coalesce(sluice.clock(2), backend_statement_timestamp());
CREATE OR REPLACE FUNCTION pg_catalog.age(timestamptz) RETURNS interval LANGUAGE sql STABLE STRICT PARALLEL SAFE RETURN age(now()::date::timestamptz, $1);
CREATE OR REPLACE FUNCTION pg_catalog.age(timestamp) RETURNS interval LANGUAGE sql STABLE STRICT PARALLEL SAFE RETURN age(now()::date::timestamp, $1);

-- CURRENT_TIMESTAMP and its kin are no functions. In a stored expression each gets wrapped in one of these, which
-- ignores it. The call is marked as an implicit cast, so that the expression still prints as it was written.
-- A precision is a second argument, which is where PostgreSQL looks for a cast's modifier.
DO $$
DECLARE
  type text;
BEGIN
  FOREACH type IN ARRAY '{date, time, timetz, timestamp, timestamptz}'::text[] LOOP
    FOR digits IN -1 .. CASE type WHEN 'date' THEN -1 ELSE 6 END LOOP
      EXECUTE format('CREATE OR REPLACE FUNCTION sluice.%I(%s%s) RETURNS %2$s LANGUAGE sql STABLE PARALLEL SAFE RETURN now()::%2$s%4$s',
        format('clock %s %s', type::regtype::oid, digits), type, CASE WHEN digits >= 0 THEN ', integer' END, '(' || nullif(digits, -1) || ')');
    END LOOP;
  END LOOP;
END $$;

CREATE FUNCTION sluice.node_tree(cstring) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'textin';

CREATE FUNCTION sluice.with_clock(expression pg_node_tree) RETURNS pg_node_tree LANGUAGE plpgsql STRICT AS $$
DECLARE
  tree text := expression::text;
  m text[];
  call text;
  keyword text;
  digits text;
BEGIN
  FOR m IN SELECT DISTINCT regexp_matches(tree, '\{SQLVALUEFUNCTION :op [0-8] :type (\d+) :typmod (-?\d+) ', 'g') LOOP
    call := format('FUNCEXPR :funcid %s :funcresulttype %s :funcretset false :funcvariadic false :funcformat 2 :funccollid 0 :inputcollid 0 :args ',
      format('sluice."clock %s %s"', m[1], m[2])::regproc::oid, m[1]);
    keyword := format('(\{SQLVALUEFUNCTION :op [0-8] :type %s :typmod %s [^}]*\})', m[1], m[2]);
    -- The bytes are those of a little-endian machine.
    digits := coalesce(' {CONST :consttype 23 :consttypmod -1 :constcollid 0 :constlen 4 :constbyval true :constisnull false :location -1 :constvalue 4 [ '
      || nullif(m[2], '-1') || ' 0 0 0 0 0 0 0 ]}', '');
    -- The gateway writes the call out in a command that fills rows.
    tree := regexp_replace(tree, format('\{%s\(%s(?: \{CONST [^}]*\})?\) :location -?\d+\}|%2$s', replace(call, 'format 2', 'format [02]'), keyword),
      '{' || call || '(\1\2' || digits || ') :location -1}', 'g');
  END LOOP;
  RETURN sluice.node_tree(textout(sluice.with_guards(tree)));
END $$;

CREATE FUNCTION sluice.is_users(schema oid, function name) RETURNS boolean LANGUAGE sql STABLE
  RETURN schema <> 'pg_catalog'::regnamespace AND (schema <> to_regnamespace('sluice') OR function ^@ 'default_');

-- Applies with_clock to the expressions that this transaction has stored, or to old ones too.
CREATE FUNCTION pg_sluice.bind_stored(touched oid[], written regclass[], old_too boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  keyword text;
  place record;
BEGIN
  IF NOT (written && '{pg_attrdef, pg_constraint, pg_policy, pg_trigger, pg_rewrite, pg_proc}' OR 0 = ANY (touched)) THEN
    RETURN;
  END IF;
  FOR place IN SELECT * FROM (
    SELECT 'pg_attrdef', 'adbin', adrelid, oid, adbin, ctid, xmin FROM pg_attrdef WHERE 'pg_attrdef'::regclass = ANY (written) AND adrelid = ANY (touched)
    UNION ALL SELECT 'pg_constraint', 'conbin', conrelid, oid, conbin, ctid, xmin FROM pg_constraint
      WHERE 'pg_constraint'::regclass = ANY (written) AND conrelid = ANY (touched) AND oid >= 16384
    UNION ALL SELECT 'pg_policy', field, polrelid, oid, tree, ctid, xmin FROM pg_policy, LATERAL (VALUES ('polqual', polqual), ('polwithcheck', polwithcheck)) AS v (field, tree)
      WHERE 'pg_policy'::regclass = ANY (written) AND polrelid = ANY (touched)
    UNION ALL SELECT 'pg_trigger', 'tgqual', tgrelid, oid, tgqual, ctid, xmin FROM pg_trigger
      WHERE 'pg_trigger'::regclass = ANY (written) AND tgrelid = ANY (touched) AND NOT tgisinternal
    UNION ALL SELECT 'pg_rewrite', field, ev_class, oid, tree, ctid, xmin FROM pg_rewrite, LATERAL (VALUES ('ev_action', ev_action), ('ev_qual', ev_qual)) AS v (field, tree)
      WHERE 'pg_rewrite'::regclass = ANY (written) AND ev_class = ANY (touched)
    UNION ALL SELECT 'pg_proc', field, 0, oid, tree, ctid, xmin FROM pg_proc, LATERAL (VALUES ('prosqlbody', prosqlbody), ('proargdefaults', proargdefaults)) AS v (field, tree)
      WHERE 'pg_proc'::regclass = ANY (written) AND oid >= 16384 AND CASE WHEN old_too OR age(xmin) <= 0 THEN sluice.is_users(pronamespace, proname) END
    UNION ALL SELECT 'pg_type', 'typdefaultbin', 0, oid, typdefaultbin, ctid, xmin FROM pg_type WHERE 'pg_type'::regclass = ANY (written) AND 0 = ANY (touched) AND oid >= 16384
  ) AS stored (catalog, field, owner, id, expression, address, writer)
  WHERE expression IS NOT NULL AND (old_too OR age(writer) <= 0)
  LOOP
    keyword := coalesce(keyword, 'SQLVALUEFUNCTION :op [0-8] |' || sluice.conversions_pattern());
    CONTINUE WHEN place.expression::text !~ keyword;
    CONTINUE WHEN NOT (old_too OR sluice.is_own(place.catalog::regclass, place.address, place.writer)) OR sluice.with_clock(place.expression)::text = place.expression::text;
    EXECUTE format('UPDATE %I SET %I = sluice.with_clock(%2$I) WHERE oid = $1', place.catalog, place.field) USING place.id;
    DELETE FROM pg_depend WHERE (classid, objid, refclassid) = (place.catalog::regclass, place.id, 'pg_proc'::regclass)
      AND refobjid IN (SELECT oid FROM pg_proc WHERE pronamespace = 'sluice'::regnamespace AND proname ^@ 'clock ');
    -- This makes the backend read the relation's definition again.
    UPDATE pg_class SET relname = relname WHERE oid = place.owner;
  END LOOP;
END $$;

-- PostgreSQL merges a check with an inherited one only if their trees are equal. So this unwraps the checks of one name in some
-- tables and their descendants, just before a command that may repeat them. bind_stored follows that command.
-- Keywords says whether CURRENT_TIMESTAMP and its kin are unwrapped too.
CREATE FUNCTION sluice.unwrap_checks(tables oid[], check_name name, keywords boolean) RETURNS void LANGUAGE sql AS $$
  WITH RECURSIVE family (member) AS (
    SELECT unnest(tables) UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = member
  ), bare AS MATERIALIZED (
    SELECT oid AS id, regexp_replace(sluice.without_guards(conbin::text),
      '\{FUNCEXPR [^{]*\((\{SQLVALUEFUNCTION :op [0-8] [^}]*\})(?: \{CONST [^}]*\})?\) :location -1\}', CASE WHEN keywords THEN '\1' ELSE '\&' END, 'g') AS tree
    FROM pg_constraint WHERE conrelid IN (TABLE family) AND conname = check_name AND contype = 'c'
  ), unbound AS (
    UPDATE pg_constraint SET conbin = sluice.node_tree(textout(tree)) FROM bare WHERE oid = id AND tree <> conbin::text RETURNING conrelid
  ), reread AS (UPDATE pg_class SET relname = relname WHERE oid IN (TABLE unbound) RETURNING oid)
  SELECT pg_sluice.touch(ARRAY(TABLE reread));
$$;

CREATE FUNCTION sluice.unbind_check(relation text, check_name text, keywords boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.unwrap_checks(ARRAY[to_regclass(relation)::oid], check_name::name, keywords);
END $$;

-- Does the same around each command of a block, going by the names in its text. ALTER TABLE merges only in a family.
CREATE FUNCTION sluice.rebind_checks(starts boolean, tag text, command text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT starts THEN
    PERFORM pg_sluice.bind_stored(touched, '{pg_constraint}', false) FROM pg_sluice.survey('objects');
    RETURN;
  END IF;
  PERFORM sluice.unwrap_checks(ARRAY(SELECT c.oid FROM sluice.tables JOIN pg_class c USING (oid)
      WHERE strpos(lower(command), lower(replace(relname, '"', '""'))) > 0 AND pg_has_role(sluice.actor(), relowner, 'USAGE')
        AND CASE tag WHEN 'CREATE TABLE' THEN command ~* '\m(inherits|partition\s+of)\M' ELSE EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent)) END),
    conname, strpos(command, 'sluice."clock ') = 0)
  FROM (SELECT DISTINCT conname FROM pg_constraint WHERE contype = 'c' AND conrelid >= 16384 AND strpos(lower(command), lower(replace(conname, '"', '""'))) > 0) named;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.unwrap_checks, sluice.rebind_checks FROM PUBLIC;

-- Whether an expression that this transaction has stored holds a constant that PostgreSQL took from this backend's clock.
-- Its type may have rounded it up. A block may have used the transaction's time instead, and is treated alike.
CREATE FUNCTION sluice.has_frozen_clock(token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN EXISTS (SELECT FROM (
    SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 AND sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid >= 16384 AND sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgqual IS NOT NULL AND sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT concat(pg_get_function_arguments(oid), pg_get_function_sqlbody(oid)) FROM pg_proc
      WHERE pronamespace IN (SELECT oid FROM sluice.user_schemas) AND sluice.is_own(tableoid, ctid, xmin)
    UNION ALL SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE relispartition AND sluice.is_own(tableoid, ctid, xmin)
    OFFSET 0 -- printing locks tables, so it must come last
  ) AS stored (definition)
  JOIN unnest(ARRAY[backend_now(), now()]) AS moment
    ON strpos(definition, to_char(moment, 'HH24:MI:SS')) > 0 OR strpos(definition, to_char(moment + '0.5 s', 'HH24:MI:SS')) > 0);
END $$;

-- A body that is kept as text is rewritten by the gateway.
CREATE FUNCTION sluice.replace_body(signature text, body text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_proc SET prosrc = body WHERE oid >= 16384 AND oid = to_regprocedure(signature);
END $$;

-- Text of the same length, with spaces for its comments and quotes for all that is quoted.
CREATE FUNCTION sluice.masked(source text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $body$
DECLARE
  -- A place in text would have to be counted from its start each time.
  c text[] COLLATE "C" := string_to_array(source, NULL);
  size CONSTANT integer := cardinality(c);
  letter CONSTANT text := '\w|[^\x01-\x7f]';
  first integer := 1;
  last integer;
  depth integer;
  tag_size integer;
  matched integer;
  escapes boolean := false;
BEGIN
  WHILE first <= size LOOP
    last := first + 1;
    IF c[first] IN ('''', '"') THEN
      WHILE c[last] <> c[first] LOOP
        last := last + CASE WHEN escapes AND c[first] = '''' AND c[last] = '\' THEN 2 ELSE 1 END;
      END LOOP;
    ELSIF c[first] || c[last] = '--' THEN
      WHILE c[last] NOT IN (chr(10), chr(13)) LOOP
        last := last + 1;
      END LOOP;
    ELSIF c[first] || c[last] = '/*' THEN
      depth := 1;
      WHILE depth > 0 AND last < size LOOP
        last := last + 1;
        IF c[last] || c[last + 1] IN ('/*', '*/') THEN
          depth := depth + CASE c[last] WHEN '/' THEN 1 ELSE -1 END;
          last := last + 1;
        END IF;
      END LOOP;
    ELSIF c[first] = '$' AND c[last] !~ '\d' THEN
      WHILE c[last] <> '$' LOOP
        last := last + 1;
      END LOOP;
      tag_size := last - first + 1;
      matched := 0;
      WHILE matched < tag_size AND last < size LOOP
        last := last + 1;
        matched := CASE c[last] WHEN c[first + matched] THEN matched + 1 WHEN '$' THEN 1 ELSE 0 END;
      END LOOP;
    ELSE
      -- A string with escapes may go on in another, after spaces and comments.
      escapes := lower(c[first]) || c[last] = 'e''' OR escapes AND c[first] ~ '\s';
      WHILE c[first] ~ letter AND (c[last] ~ letter OR c[last] = '$') LOOP
        last := last + 1;
      END LOOP;
      first := last;
      CONTINUE;
    END IF;
    FOR i IN REVERSE least(last, size)..first LOOP
      c[i] := CASE WHEN c[first] IN ('-', '/') THEN ' ' ELSE '"' END;
    END LOOP;
    first := last + 1;
  END LOOP;
  RETURN array_to_string(c, '');
END $body$;

-- Writes those calls out around CURRENT_TIMESTAMP and its kin, with a mark after each part that it adds.
CREATE FUNCTION sluice.with_clock_calls(source text, mark text) RETURNS text LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  types CONSTANT jsonb := '{"current_timestamp": 1184, "current_date": 1082, "current_time": 1266, "localtime": 1083, "localtimestamp": 1114}';
  k record;
BEGIN
  FOR k IN
    SELECT types ->> lower(substring(token FROM '^[\w$]+(?=\s|\(|$)')) AS type, length(token) AS size, start,
      CASE WHEN token ~ '\(' THEN least(substring(token FROM '\(\s*(\d+)')::integer, 6) END AS digits
    FROM (
      SELECT parts[1] COLLATE "C", (sum(length(parts[1])) OVER (ORDER BY n) - length(parts[1]) + 1)::integer
      FROM regexp_matches(sluice.masked(source) COLLATE "C", '(?:\.\s*|[Aa][Ss]\s+)?(?:[\w$]|[^\x01-\x7f])+(?:\s*\(\s*\d{1,4}\s*\))?|[ "]+|.', 'g') WITH ORDINALITY AS m (parts, n)
    ) AS tokens (token, start) WHERE token ~* '^(current_|localtime)' ORDER BY start DESC
  LOOP
    CONTINUE WHEN k.type IS NULL;
    source := overlay(source PLACING format('sluice."clock %s %s"(%s%s%s)%3$s', k.type, coalesce(k.digits, -1), mark, substr(source, k.start, k.size), ', ' || k.digits)
      FROM k.start FOR k.size);
  END LOOP;
  RETURN source;
END $$;

-- Does that in an ALTER that code has built and that may fill or check rows, as the gateway does in one that it can see.
-- The gateway repairs or refuses what any other fills.
CREATE FUNCTION sluice.wrap_keywords(command text) RETURNS text LANGUAGE sql STRICT
  RETURN CASE WHEN command COLLATE "C" ~* 'current_(time|date)|localtime'
      AND sluice.masked(command) COLLATE "C" ~* '^\s*alter\s+(table|domain)\M[^;]*\m(check|default|using)\M[^;]*(current_(time|date)|localtime)[^;]*;?\s*$'
    THEN sluice.with_clock_calls(command, '') ELSE command END;

-- Writes pg_notify for each NOTIFY in a body, as the gateway does in one that it can see.
CREATE FUNCTION sluice.with_notify_calls(source text, in_sql boolean) RETURNS text LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  masked CONSTANT text COLLATE "C" := sluice.masked(source);
  pattern CONSTANT text := '(?:^|;|\m(?:begin|then|else|loop))\s*(\mnotify\M\s*("+|(?:[\w$]|[^\x01-\x7f])+)\s*(,[^;]*)?)(?=;|$)';
  starts integer[];
  ends integer[];
BEGIN
  FOR n IN REVERSE regexp_count(masked, pattern, 1, 'i')..1 LOOP
    SELECT array_agg(regexp_instr(masked, pattern, 1, n, 0, 'i', part) ORDER BY part), array_agg(regexp_instr(masked, pattern, 1, n, 1, 'i', part) ORDER BY part)
      INTO starts, ends FROM generate_series(1, 3) part;
    source := overlay(source PLACING format(CASE WHEN in_sql THEN 'SELECT WHERE %s IS NULL' ELSE 'IF true WHERE %s IS NULL THEN END IF' END,
        format('pg_catalog.pg_notify(%L%s)', (parse_ident(substr(source, starts[2], ends[2] - starts[2])))[1]::name,
          -- A comment that follows the payload stays out, since it may run to the end of the line.
          CASE WHEN starts[3] = 0 THEN ', NULL' ELSE substr(source, starts[3], length(substring(substr(masked, starts[3], ends[3] - starts[3]) FROM '.*"'))) END))
      FROM starts[1] FOR ends[1] - starts[1]);
  END LOOP;
  RETURN source;
END $$;

-- Follows a command of a block, which may use what that made before the gateway has seen it.
CREATE FUNCTION sluice.bind_made() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_sluice.bind_stored(touched, written, false) FROM pg_sluice.survey('objects');
  UPDATE pg_proc SET prosrc = sluice.with_clock_calls(sluice.with_notify_calls(prosrc, prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql')), '/*made*/')
  WHERE oid IN (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE command_tag IN ('CREATE FUNCTION', 'CREATE PROCEDURE')) AND prosrc <> '';
END $$;

-- Gives those functions their own bodies back when the block has ended, for the gateway to rewrite.
CREATE FUNCTION sluice.unbind_made() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_proc SET prosrc = regexp_replace(prosrc, 'sluice\."clock [^"]*"\(/\*made\*/|(, \d)?\)/\*made\*/', '', 'g')
  WHERE oid >= 16384 AND sluice.is_users(pronamespace, proname) AND strpos(prosrc, '"(/*made*/') > 0;
$$;
REVOKE EXECUTE ON FUNCTION sluice.bind_made, sluice.unbind_made FROM PUBLIC;

-- Gives the functions that have one body another, for as long as a statement runs.
CREATE FUNCTION sluice.swap_body(present text, wanted text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE pg_proc SET prosrc = wanted WHERE oid >= 16384 AND prosrc = present;
END $$;
