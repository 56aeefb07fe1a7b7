-- The input functions of dates and times take 'now', 'today', 'tomorrow' and 'yesterday' from the backend's own clock. They are too
-- hot to be replaced, so each other way from text to a time gets the transaction's time or is refused: casts and stored
-- expressions here, bodies in package routine, and constants and parameters in the gateway.

-- Text without the escapes and quotes inside its words, which JSON, arrays, ranges and rows remove before a time is read.
CREATE FUNCTION sluice.unescaped(input text) RETURNS text LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  code text;
BEGIN
  FOR code IN SELECT DISTINCT m[1] FROM regexp_matches(input COLLATE "C", '\\u00(20|[46][1-9a-f]|[57][0-9a])', 'gi') AS m LOOP
    input := replace(input, '\u00' || code, chr(get_byte(decode(code, 'hex'), 0)));
  END LOOP;
  RETURN regexp_replace(input COLLATE "C", '([a-z])[\\"]+(?=[a-z])', '\1', 'gi');
END $$;

CREATE FUNCTION sluice.has_escapes(text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN $1 COLLATE "C" ~* '\\u00(20|[4-7])|[a-z][\\"]+[a-z]';

-- Whether a field has one of the words for a day, and only such others as PostgreSQL takes in a time. 'now' takes no zone.
CREATE FUNCTION sluice.spells_day(input text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN EXISTS (SELECT FROM regexp_split_to_table(regexp_replace(lower(input COLLATE "C"), '\\+[tnr]?', ' ', 'g'), '[][(){},"<>]') AS field
    WHERE CASE WHEN field ~ '(?<![a-z])(today|tomorrow|yesterday)(?![a-z])' THEN NOT EXISTS (
      SELECT FROM regexp_matches(field, '([a-z]+)([/+\d-][\w/+.:-]*)?', 'g') AS word
      WHERE word[1] <> ALL (:TIME_WORDS::text[]) AND (word[2] ~ '[/\d]') IS NOT TRUE) END);

CREATE FUNCTION sluice.starts_clock(text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN $1 COLLATE "C" ~* ('(^|[[({,">])([\s\d:.+-]|\\+[tnr]?|([ap]m|at|on|allballs|utc|gmt|z|zulu|[ecmp][sd]t|[cew]es?t|[a-z]+/[a-z_/]+|'
    '(sun|mon|tues?|wed(nes|s)?|thu(rs?)?|fri|sat(ur)?)(day)?)(?![a-z]))*(now|today|tomorrow|yesterday)(?![a-z_])')
    OR $1 COLLATE "C" ~* 'today|tomorrow|yesterday' AND sluice.spells_day($1);

-- Whether a field or element in some text starts as a time from the clock would.
CREATE FUNCTION sluice.mentions_clock(text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN sluice.starts_clock($1) OR sluice.has_escapes($1) AND sluice.starts_clock(sluice.unescaped($1));

-- No function can catch this.
CREATE FUNCTION sluice.refuse_own_clock() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'this text has a time that a shard would take from its own clock',
    HINT = 'Give the time itself, or read the field as text and cast that.';
END $$;

-- Joins those words where an array or range has broken them up. Their quotes move to the end, so that they still pair off.
CREATE FUNCTION sluice.unbroken(input text) RETURNS text LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  pattern CONSTANT text := '(?<![a-z])(?:' || regexp_replace('now|today|tomorrow|yesterday', '(?<=\w)(?=\w)', '"*\\\\?', 'g') || ')(?![a-z])';
  word text;
BEGIN
  FOR word IN SELECT DISTINCT m[1] FROM regexp_matches(input COLLATE "C", pattern, 'gi') AS m WHERE input ~ '^\s*[[({]' LOOP
    input := replace(input, word, translate(word, '\"', '') || regexp_replace(word, '[^"]', '', 'g'));
  END LOOP;
  RETURN input;
END $$;

-- Spells out those words. PostgreSQL needs no space between one and a digit, as in 10:00today, but what replaces it does.
CREATE FUNCTION sluice.fix_clock(input text, moment timestamptz) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE WHEN input COLLATE "C" !~* 'now|tod|tom|yes|[a-z][\\"]+[a-z]' THEN input ELSE regexp_replace(regexp_replace(regexp_replace(regexp_replace(
    regexp_replace(CASE WHEN sluice.has_escapes(input) THEN sluice.unbroken(input) ELSE input END,
      '(?<=[\d_])(now|today|tomorrow|yesterday)(?![a-z])|(?<![a-z])(now|today|tomorrow|yesterday)(?=[\d_])', ' \& ', 'gi'),
    '\mnow\M', replace(to_json(moment) #>> '{}', 'T', ' '), 'gi'), '\mtoday\M', to_char(moment::date, 'YYYYMMDD'), 'gi'),
    '\mtomorrow\M', to_char(moment::date + 1, 'YYYYMMDD'), 'gi'), '\myesterday\M', to_char(moment::date - 1, 'YYYYMMDD'), 'gi') END;

CREATE FUNCTION sluice.text_chars(text) RETURNS sluice.chars LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'textout';

-- Casts that call the input function after fix_clock. Where a function has its type's name, timestamptz(text) goes on working.
DO $$
DECLARE
  type regtype;
  source regtype;
  from_text text;
  function text;
BEGIN
  FOREACH type IN ARRAY '{date, time, timetz, timestamp, timestamptz, date[], time[], timetz[], timestamp[], timestamptz[],
    daterange, tsrange, tstzrange, datemultirange, tsmultirange, tstzmultirange}'::regtype[]
  LOOP
    SELECT CASE WHEN typname ~ '^(time|daterange|ts(tz)?range)' THEN format('pg_catalog.%I', typname) ELSE format('sluice."cast %s"', oid) END
      INTO from_text FROM pg_type WHERE oid = type;
    EXECUTE format('CREATE OR REPLACE FUNCTION %s(text) RETURNS %s LANGUAGE sql STABLE PARALLEL SAFE
      RETURN sluice.text_chars(sluice.fix_clock($1, now()))::%2$s', from_text, type);
    FOREACH source IN ARRAY '{text, varchar, bpchar, name}'::regtype[] LOOP
      function := from_text || '(text)';
      IF source IN ('bpchar'::regtype, 'name'::regtype) THEN
        function := format('sluice."cast %s"(%s)', type::oid, source);
        EXECUTE format('CREATE OR REPLACE FUNCTION %s RETURNS %s LANGUAGE sql STABLE PARALLEL SAFE RETURN %s($1::text)', function, type, from_text);
      END IF;
      CONTINUE WHEN EXISTS (SELECT FROM pg_cast WHERE (castsource, casttarget) = (source, type));
      EXECUTE format('CREATE CAST (%s AS %s) WITH FUNCTION %s', source, type, function);
      EXECUTE format('ALTER EXTENSION plpgsql ADD CAST (%s AS %s)', source, type);
    END LOOP;
  END LOOP;
END $$;
CREATE FUNCTION pg_catalog.date(sluice.date_text) RETURNS date LANGUAGE sql STABLE PARALLEL SAFE RETURN $1::text::date;

-- What a type holds: 'times' for a time, or a domain, array or range of them, 'rows' if a time is among its fields, and else NULL.
CREATE FUNCTION sluice.times_in(type oid) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t pg_type := (SELECT t FROM pg_type t WHERE oid = type);
BEGIN
  RETURN CASE WHEN type = ANY ('{date, time, timetz, timestamp, timestamptz}'::regtype[]::oid[]) THEN 'times'
    WHEN t.typtype = 'd' THEN sluice.times_in(t.typbasetype)
    WHEN t.typtype IN ('r', 'm') THEN (SELECT sluice.times_in(rngsubtype) FROM pg_range WHERE type IN (rngtypid, rngmultitypid))
    WHEN t.typcategory = 'A' THEN sluice.times_in(t.typelem)
    WHEN t.typtype = 'c' THEN (SELECT 'rows' FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND sluice.times_in(atttypid) IS NOT NULL LIMIT 1) END;
END $$;

CREATE FUNCTION sluice.type_named(schema name, type name) RETURNS regtype LANGUAGE sql STABLE PARALLEL SAFE
  RETURN (SELECT t.oid FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE (nspname, typname) = (schema, type));

-- Returns a value that is about to be converted to a type, with the transaction's time in place of those words.
-- A target that is NULL may be any type.
CREATE FUNCTION sluice.timely(value anyelement, target regtype) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF (value::pg_catalog.text COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '(^|[^a-z])(now|today|tomorrow|yesterday)([^a-z]|$)|[a-z][\\"]+[a-z]') IS NOT TRUE THEN
    RETURN value;
  END IF;
  -- Rows often hold prose, and the catalog is slow to ask.
  IF pg_catalog.pg_typeof(value) OPERATOR(pg_catalog.=) target
    OR pg_catalog.pg_typeof(value) OPERATOR(pg_catalog.=) 'pg_catalog.record'::pg_catalog.regtype AND NOT sluice.mentions_clock(value::pg_catalog.text) THEN
    RETURN value;
  END IF;
  RETURN sluice.settle_clock(value, target);
END $$;

CREATE FUNCTION sluice.settle_clock(value anyelement, target regtype) RETURNS anyelement
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  source "char" := (SELECT CASE WHEN oid = 'record'::regtype THEN 'C' ELSE typcategory END FROM pg_type WHERE oid = pg_typeof(value));
  wanted text := CASE WHEN target IS NULL THEN 'rows' ELSE sluice.times_in(target) END;
  row_type oid := (SELECT typrelid FROM pg_type WHERE oid = (sluice.base_type(target, -1)).base);
BEGIN
  IF wanted IS NULL THEN
    RETURN value;
  ELSIF wanted = 'times' AND source = 'S' AND sluice.told(1) IS NOT NULL THEN
    RETURN sluice.fix_clock(value::text, now());
  ELSIF source = 'C' AND row_type <> 0 THEN
    -- PL/pgSQL converts a row field by field.
    PERFORM sluice.refuse_own_clock() FROM json_each_text(to_json(value)) WITH ORDINALITY AS given (name, content, n)
      JOIN (SELECT atttypid, row_number() OVER (ORDER BY attnum) AS n FROM pg_attribute WHERE attrelid = row_type AND attnum > 0 AND NOT attisdropped) fields USING (n)
      WHERE sluice.times_in(atttypid) IS NOT NULL AND sluice.mentions_clock(content);
  ELSIF sluice.mentions_clock(value::text) THEN
    PERFORM sluice.refuse_own_clock();
  END IF;
  RETURN value;
END $$;

-- Whether some text is what exactly one moment prints as, and is read as that moment. A zone's abbreviation may be read as another's,
-- and a zone may keep its abbreviation when its clocks go back.
CREATE FUNCTION sluice.reads_back(value text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  moment timestamptz;
BEGIN
  IF value !~ '^(\d\d[./]\d\d[./]\d{4} [\d:.]{8,}|\w{3} \w+ \w+ [\d:.]{8,} \d{4}) [A-Z]+$'
    OR NOT EXISTS (SELECT FROM pg_timezone_abbrevs WHERE abbrev = substring(value FROM '\w+$')) THEN
    RETURN false;
  END IF;
  moment := value;
  RETURN moment::text = value AND NOT EXISTS (
    SELECT FROM unnest(ARRAY[moment - interval '24 hours', moment + interval '24 hours']) AS near,
      LATERAL (SELECT moment + (extract(timezone FROM moment) - extract(timezone FROM near)) * interval '1 second') AS t (twin)
    WHERE twin <> moment AND twin::text = value);
END $$;

-- timely for a value that has been made into text on its way. Styles other than ISO need not read back as the same time.
CREATE FUNCTION sluice.relayed(value text, target regtype) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF value ~ '^(-?\d+ (year|mon|day)|(-\d+|2[4-9]|[3-9]\d|\d{3,}):\d\d:\d\d)' AND (sluice.base_type(target, -1)).base = 'time'::regtype THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'a function passes an interval on as text, which cannot be read as a time of day',
      HINT = 'Cast it to time in the query.';
  END IF;
  IF (current_setting('datestyle') NOT LIKE 'ISO%' AND value ~ '\d [A-Z]{2}' AND NOT sluice.reads_back(value)
    OR current_setting('datestyle') IN ('German, MDY', 'German, YMD') AND value ~ '\d\d\.\d\d\.\d{4}') AND sluice.times_in(target) IS NOT NULL THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'a function passes a time on as text, which needs DateStyle ISO', HINT = 'SET DateStyle = ISO';
  END IF;
  RETURN sluice.timely(value, target);
END $$;

-- Lets a document or an hstore pass unless it gives one of these fields a time from the clock. The list is an array as text. In it
-- * stands for any field of that name in a table or type, and ** for any value at all.
CREATE FUNCTION sluice.timeless(document anyelement, fields sluice.note) RETURNS anyelement LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF document::pg_catalog.text COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '(^|[^a-z]|\\[tnr])(now|today|tomorrow|yesterday)([^a-z]|$)'
    AND (fields::pg_catalog.text OPERATOR(pg_catalog.!~) '^\{"?\*"?\}$' OR sluice.mentions_clock(document::pg_catalog.text))
    AND sluice.fills_clock(document::pg_catalog.text, fields::pg_catalog.text[]) AND sluice.refuse_own_clock() THEN
    RETURN NULL;
  END IF;
  -- A line break between two words is too common to be worth the look.
  IF document::pg_catalog.text COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '\\u00(20|[4-7])|[a-z]\\[\\"]+[a-z]'
    AND sluice.fills_clock(sluice.unescaped(document::pg_catalog.text), fields::pg_catalog.text[]) AND sluice.refuse_own_clock() THEN
    RETURN NULL;
  END IF;
  RETURN document;
END $$;

CREATE FUNCTION sluice.fills_clock(document text, fields text[]) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE WHEN '**' = ANY (fields) THEN sluice.mentions_clock(document) ELSE EXISTS (
    SELECT FROM regexp_matches(document COLLATE "C", '("(?:[^"\\]|\\.)*")\s*(?::|=>)\s*(\[(?:[][\s,]|null|"(?:[^"\\]|\\.)*"(?!\s*:))*|"(?:[^"\\]|\\.)*)', 'g') AS m,
      LATERAL (SELECT regexp_replace(substr(m[1], 2, length(m[1]) - 2), '\\(.)', '\1', 'g')) AS k (key)
    WHERE m[2] ~* '(^|[^a-z]|\\[tnr])(now|today|tomorrow|yesterday)([^a-z]|$)' AND (key = ANY (fields) OR '*' = ANY (fields) AND sluice.mentions_clock(m[2])
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid >= 16384 AND attname = key AND sluice.times_in(atttypid) IS NOT NULL))) END;

CREATE FUNCTION sluice.timeless_json(json, sluice.note) RETURNS json LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.timeless($1, $2);
CREATE FUNCTION sluice.timeless_jsonb(jsonb, sluice.note) RETURNS jsonb LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.timeless($1, $2);
CREATE FUNCTION sluice.paths_mention_clock(json) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN sluice.mentions_clock($1 ->> 1) OR EXISTS (
    SELECT FROM json_array_elements_text($1 -> 0) AS path WHERE path ~ '^(strict )?\(*"' AND sluice.mentions_clock(path));

-- timeless for JSON_VALUE and its kin. The note has two arrays of JSON: the paths, and the values of their variables.
-- A path can give one of its own strings only by starting with it.
CREATE FUNCTION sluice.timeless_paths(anyelement, sluice.note) RETURNS anyelement LANGUAGE plpgsql STRICT STABLE PARALLEL SAFE AS $$
BEGIN
  IF $2::pg_catalog.text COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) 'now|tod|tom|yes|\\' AND sluice.paths_mention_clock($2::pg_catalog.text::pg_catalog.json) THEN
    PERFORM sluice.refuse_own_clock();
  END IF;
  RETURN sluice.timeless($1, '{**}');
END $$;
CREATE FUNCTION sluice.timeless_jsonb_paths(jsonb, sluice.note) RETURNS jsonb LANGUAGE sql STABLE PARALLEL SAFE RETURN sluice.timeless_paths($1, $2);

-- Lets a document pass unless a stored XMLTABLE would take a time from the clock, which only its own paths can tell.
-- The note has two arrays of JSON: the rows' path with each namespace's name and URI, and the paths of the times.
CREATE FUNCTION sluice.timeless_xml(xml, sluice.note) RETURNS xml LANGUAGE plpgsql STRICT STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  paths CONSTANT json := $2::text;
  namespaces CONSTANT text := (SELECT 'XMLNAMESPACES(' || string_agg(format('%L AS %I', paths -> 0 ->> i + 1, paths -> 0 ->> i), ', ') || '), '
    FROM generate_series(1, json_array_length(paths -> 0) - 1, 2) AS i);
  query text;
BEGIN
  SELECT format('SELECT FROM XMLTABLE(%s%L PASSING $1 COLUMNS %s) WHERE CASE WHEN %s THEN sluice.refuse_own_clock() END', namespaces, paths -> 0 ->> 0,
      string_agg(format('c%s text PATH %L', n, path), ', '), string_agg(format('sluice.mentions_clock(c%s)', n), ' OR '))
    INTO query FROM json_array_elements_text(paths -> 1) WITH ORDINALITY AS p (path, n);
  EXECUTE query USING $1;
  RETURN $1;
END $$;
CREATE FUNCTION sluice.timely_text(anyelement, sluice.note) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  AS 'SELECT sluice.timely($1::pg_catalog.text, $2::pg_catalog.oid)';

-- In a stored expression, the operand of each such conversion is put in a call of one of those. The call is marked as an implicit cast, so that it does not print.

-- The node that starts at a position of a tree.
CREATE FUNCTION sluice.node_at(tree text, start integer) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN (SELECT substr(tree, start, size::integer) FROM (
    SELECT n, sum(length(piece) + 1) OVER w AS size, sum(length(piece) - length(replace(piece, '{', '')) - 1) OVER w AS depth
    FROM string_to_table(regexp_replace(substr(tree, start), '\\.', '__', 'g'), '}') WITH ORDINALITY AS p (piece, n) WINDOW w AS (ORDER BY n)
  ) ends WHERE depth = 0 ORDER BY n LIMIT 1);

-- The items of one of a node's own fields. The one item of an empty list is <>, as is a list's NULL.
CREATE FUNCTION sluice.node_field(node text, field text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  rest text := substr(node, 2);
  token text;
  items text[];
BEGIN
  LOOP
    rest := ltrim(rest, ' ()');
    token := CASE WHEN rest ^@ '{' THEN sluice.node_at(rest, 1) ELSE substring(rest FROM '^(?:\\.|[^\\ (){}])+') END;
    EXIT WHEN token IS NULL OR token ^@ ':' AND items IS NOT NULL;
    items := CASE WHEN token = ':' || field THEN '{}' WHEN items IS NOT NULL THEN items || token END;
    rest := substr(rest, length(token) + 1);
  END LOOP;
  RETURN items;
END $$;

-- The bytes are those of a little-endian machine.
CREATE FUNCTION sluice.note_node(note text) RETURNS text LANGUAGE sql STRICT STABLE
  RETURN (SELECT format('{CONST :consttype %s :consttypmod -1 :constcollid 100 :constlen -1 :constbyval false :constisnull false :location -1 :constvalue %s [ %s ]}',
      'sluice.note'::regtype::oid, size, (
        SELECT string_agg(CASE WHEN i < 4 THEN (size << 2 >> i * 8) & 255 ELSE get_byte(bytes, i - 4) END::text, ' ' ORDER BY i) FROM generate_series(0, size - 1) i))
    FROM convert_to(note, 'UTF8') AS bytes, LATERAL (SELECT length(bytes) + 4) AS s (size));

-- result is the type that a polymorphic function gives.
CREATE FUNCTION sluice.call_node(function oid, result oid, VARIADIC args text[]) RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT format('{FUNCEXPR :funcid %s :funcresulttype %s :funcretset false :funcvariadic false :funcformat 2 :funccollid %s :inputcollid 100 :args (%s) :location -1}',
      oid, coalesce(result, prorettype), CASE prorettype WHEN 'text'::regtype THEN 100 ELSE 0 END, array_to_string(args, ' '))
    FROM pg_proc WHERE oid = function);

-- The second argument of timeless_xml for an XMLTABLE's node, or NULL if that reads no time. JSON is stored as text is, so it passes for a note.
CREATE FUNCTION sluice.xml_paths_node(node text) RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT sluice.call_node(list, 'sluice.note'::regtype,
      sluice.call_node(list, NULL, VARIADIC sluice.node_field(node, 'rowexpr') || ARRAY(
        SELECT unnest(ARRAY[sluice.note_node(regexp_replace(name, '^"|"$|\\(.)', '\1', 'g')), uri])
        FROM unnest(sluice.node_field(node, 'ns_names'), sluice.node_field(node, 'ns_uris')) AS n (name, uri) WHERE name <> '<>')),
      sluice.call_node(list, NULL, VARIADIC times))
    FROM CAST('json_build_array("any")'::regprocedure AS oid) AS list, LATERAL (
      SELECT array_agg(coalesce(nullif(path, '<>'), sluice.note_node(regexp_replace(name, '^"|"$|\\(.)', '\1', 'g'))))
      FROM unnest(sluice.node_field(node, 'colnames'), (sluice.node_field(node, 'coltypes'))[2:], sluice.node_field(node, 'colexprs')) AS c (name, type, path)
      WHERE sluice.times_in(type::oid) IS NOT NULL) AS t (times)
    WHERE times IS NOT NULL);

-- The same for timeless_paths and the node of JSON_VALUE or its kin. A list of JSON may not be empty here.
CREATE FUNCTION sluice.json_paths_node(node text) RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT sluice.call_node(list, 'sluice.note'::regtype, sluice.call_node(list, NULL, VARIADIC sluice.node_field(node, 'path_spec')),
      sluice.call_node(list, NULL, VARIADIC array_replace(sluice.node_field(node, 'passing_values'), '<>', sluice.note_node(''))))
    FROM CAST('json_build_array("any")'::regprocedure AS oid) AS list);

CREATE FUNCTION sluice.guards_pattern() RETURNS text LANGUAGE sql STABLE
  RETURN format('\{FUNCEXPR :funcid (?:%s) [^{]*', array_to_string(
    '{"sluice.timeless(anyelement, sluice.note)", "sluice.timeless_json(json, sluice.note)", "sluice.timeless_jsonb(jsonb, sluice.note)",
    "sluice.timeless_jsonb_paths(jsonb, sluice.note)", "sluice.timeless_xml(xml, sluice.note)", "sluice.timely_text(anyelement, sluice.note)"}'::regprocedure[]::oid[], '|'));

CREATE FUNCTION sluice.without_guards(tree text) RETURNS text LANGUAGE plpgsql STRICT STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  paths CONSTANT text := format('{FUNCEXPR :funcid %s :funcresulttype %s ', 'json_build_array("any")'::regprocedure::oid, 'sluice.note'::regtype::oid);
BEGIN
  WHILE strpos(tree, paths) > 0 LOOP
    tree := replace(tree, sluice.node_at(tree, strpos(tree, paths)), sluice.note_node(''));
  END LOOP;
  RETURN regexp_replace(regexp_replace(tree, sluice.guards_pattern(), '', 'g'),
    format(' \{CONST :consttype %s [^}]*\}\) :location -1\}', 'sluice.note'::regtype::oid), '', 'g');
END $$;

-- The fields that json_to_record and its kin may have to make times of, as timeless takes them, or NULL.
CREATE FUNCTION sluice.time_fields(tree text, result oid) RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT array_agg(DISTINCT field)::text FROM (
    SELECT '*', result
    UNION ALL SELECT unnest(ARRAY[regexp_replace(names[n], '\\(.)', '\1', 'g'), CASE sluice.times_in(type::oid) WHEN 'rows' THEN '*' END]), type::oid
    FROM regexp_matches(tree, ':funccolnames \(((?:[^)\\]|\\.)*)\) :funccoltypes \(o ([\d ]+)\)', 'g') AS list,
      LATERAL (SELECT ARRAY(SELECT m[1] FROM regexp_matches(list[1], '"((?:[^ \\]|\\.)*)"', 'g') AS m)) AS l (names),
      string_to_table(list[2], ' ') WITH ORDINALITY AS t (type, n)
    WHERE result = 'record'::regtype
  ) AS fields (field, type) WHERE field IS NOT NULL AND sluice.times_in(type) IS NOT NULL);

-- Matches the start of each node that may convert text.
CREATE FUNCTION sluice.conversions_pattern() RETURNS text LANGUAGE sql STABLE
  RETURN format('\{(COERCEVIAIO|TABLEFUNC|JSONEXPR|(FUNCEXPR :funcid|OPEXPR :opno \d+ :opfuncid) (%s)) ', array_to_string(
    ARRAY(SELECT oid FROM pg_proc WHERE proname = 'populate_record' AND prosrc = 'hstore_populate_record') || '{"date(sluice.date_text)",
    json_to_record(json), json_to_recordset(json), "json_populate_record(anyelement, json, boolean)", "json_populate_recordset(anyelement, json, boolean)",
    jsonb_to_record(jsonb), jsonb_to_recordset(jsonb), "jsonb_populate_record(anyelement, jsonb)", "jsonb_populate_recordset(anyelement, jsonb)"}'::regprocedure[]::oid[], '|'));

CREATE FUNCTION sluice.with_guards(stored text) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- date(text) is marked as the cast that it stands for, and so prints as one.
  tree text := regexp_replace(sluice.without_guards(stored), format('(:funcid %s [^{]*:funcformat) 0', 'date(sluice.date_text)'::regprocedure::oid), '\1 1', 'g');
  pattern CONSTANT text := sluice.conversions_pattern();
  start integer := regexp_instr(tree, pattern);
  node text;
  function name;
  guard regproc;
  hstore oid;
  note text;
  place integer;
  operand text;
BEGIN
  WHILE start > 0 LOOP
    node := sluice.node_at(tree, start);
    SELECT proname, CASE proname WHEN 'populate_record' THEN proargtypes[1] END INTO function, hstore
      FROM pg_proc WHERE oid = substring(node FROM '^\{[^{]*funcid (\d+)')::oid;
    place := regexp_instr(node, '.\{', 1, 1, 1) - 1;
    note := NULL;
    IF node ^@ '{COERCEVIAIO' THEN
      guard := 'sluice.timely_text';
      SELECT sluice.note_node(type) INTO note FROM substring(node FROM ':resulttype (\d+) [^{}]*\}$') AS type WHERE sluice.times_in(type::oid) IS NOT NULL;
    ELSIF function LIKE '%record%' THEN
      guard := concat('sluice.timeless', '_' || substring(function FROM '^jsonb?'));
      note := sluice.note_node(sluice.time_fields(tree, substring(node FROM 'resulttype (\d+)')::oid));
      IF function LIKE '%populate%' THEN
        place := place + length(sluice.node_at(node, place)) + 1;
      END IF;
    ELSIF node ^@ '{JSONEXPR' THEN
      guard := 'sluice.timeless_jsonb_paths';
      place := regexp_instr(node, ':formatted_expr ', 1, 1, 1);
      SELECT sluice.json_paths_node(node) INTO note FROM regexp_matches(node, ':typid (\d+)', 'g') AS m WHERE sluice.times_in(m[1]::oid) IS NOT NULL;
    ELSIF node ^@ '{TABLEFUNC' AND NOT node ^@ '{TABLEFUNC :functype 1' THEN -- each column of JSON_TABLE is a JSONEXPR
      guard := 'sluice.timeless_xml';
      place := strpos(node, ':docexpr ' || (sluice.node_field(node, 'docexpr'))[1]) + length(':docexpr ');
      note := sluice.xml_paths_node(node);
    END IF;
    IF note IS NOT NULL THEN
      operand := sluice.node_at(node, place);
      tree := overlay(tree PLACING sluice.call_node(guard, hstore, operand, note) FROM start + place - 1 FOR length(operand));
    END IF;
    start := regexp_instr(tree, pattern, start + 1);
  END LOOP;
  RETURN tree;
END $$;

CREATE FUNCTION sluice.reads_clock(expression text) RETURNS boolean LANGUAGE sql STABLE
  RETURN expression ~ format('SQLVALUEFUNCTION :op [0-8] |:funcid (%s) ', array_to_string('{now(), transaction_timestamp(), statement_timestamp(),
    age(timestamp), age(timestamptz), date(sluice.date_text), "sluice.timely_text(anyelement, sluice.note)"}'::regprocedure[]::oid[] || ARRAY(
      SELECT DISTINCT castfunc FROM pg_cast WHERE castsource IN (19, 25, 1042) AND castfunc >= 16384 AND casttarget < 16384 ORDER BY 1), '|'));
