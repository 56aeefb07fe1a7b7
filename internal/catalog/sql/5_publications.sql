-- Publications are PostgreSQL's own, on every shard. Hidden triggers capture their tables' changes; see package feed.

-- A trigger's condition calls this as the row changes, so that nested writes keep their order. Sluice's own moves of rows fire no triggers.
CREATE FUNCTION pg_sluice.capture(head text, old anyelement, new anyelement, frees bytea, takes bytea) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET timezone = 'UTC' SET bytea_output = 'hex' SET lc_monetary = 'C'
  SET extra_float_digits = 1 SET quote_all_identifiers = off AS $$
DECLARE
  told CONSTANT text[] := string_to_array(sluice.backend_setting('backtrace_functions', false), ',');
  line CONSTANT text := concat(head, ' ', old, new);
  -- A line must fit into one message of a link, with what comes along.
  most CONSTANT integer := 496 << 20;
BEGIN
  IF octet_length(line) > most THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a change of a published table takes %s bytes as text, and the limit is %s', octet_length(line), most),
      HINT = 'The old row counts too, if its replica identity is FULL or changes.';
  ELSIF told[7] IS NULL THEN
    PERFORM sluice.refuse_code('a published table cannot be written from here', 'Write it from a statement, function or trigger.');
  ELSIF told[10] IS NOT NULL THEN
    frees := int8send(0) || int8send(told[10]::bigint) || nullif(frees, '');
    takes := int8send(0) || int8send(told[10]::bigint) || nullif(takes, '');
  END IF;
  INSERT INTO sluice.feed_rows VALUES (pg_current_xact_id(), told[4]::numeric, told[5]::bigint, told[7]::bigint, sluice.backend_wal_insert_lsn(), line, frees, takes);
  RETURN false;
END $$;

-- The TRUNCATE statements of a text, with their numbers among all, and as sluice.masked leaves them.
CREATE FUNCTION pg_sluice.truncations(source text) RETURNS TABLE (number bigint, spelled text, bare text) LANGUAGE sql IMMUTABLE STRICT AS $$
  SELECT * FROM (
    SELECT row_number() OVER (ORDER BY start), substr(source, start, length(bare)), bare FROM (
      SELECT bare, (sum(length(bare) + 1) OVER (ORDER BY n) - length(bare))::integer AS start
      FROM string_to_table(sluice.masked(source), ';') WITH ORDINALITY AS parts (bare, n)) AS placed
    WHERE bare ~ '\S') AS statements
  WHERE bare ~* '^\s*truncate\M';
$$;

CREATE FUNCTION pg_sluice.capture_truncate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  cascades CONSTANT text := '\mcascade[\s;]*$';
  restarts CONSTANT text := '\mrestart\s+identity\M';
  names_it CONSTANT text := '(?<![\w$])' || regexp_replace(replace(tg_table_name, '"', '""'), '([ -/:-@[-^`{-~])', '\\\1', 'g') || '(?![\w$])';
  stack text;
  frame text[];
  statement text;
BEGIN
  -- The frame below this one has the text of PL/pgSQL's statements, or the number of an SQL function's, whose name need not be unique.
  GET DIAGNOSTICS stack = PG_CONTEXT;
  frame := regexp_match(stack, '^[^\n]*\nSQL function "([^\n]*)" statement (\d+)');
  IF frame IS NULL THEN
    statement := coalesce((regexp_match(stack, '^[^\n]*?\nSQL statement "(.*?)"\nPL/pgSQL function '))[1], sluice.backend_query());
  END IF;
  IF statement !~ ';\s*\S' THEN
    statement := regexp_replace(statement, '"[^"]*"|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/', ' ', 'g');
  ELSIF (SELECT count(DISTINCT (bare ~* cascades, bare ~* restarts)) > 1 FROM pg_sluice.truncations(statement) WHERE spelled ~* names_it) THEN
    PERFORM sluice.refuse(format('one EXECUTE cannot truncate the published table %I twice with different options', tg_table_name), 'Give each TRUNCATE an EXECUTE of its own.');
  ELSE -- the likeliest of several
    statement := coalesce((SELECT bare FROM (SELECT statement, NULL UNION ALL SELECT prosrc, pronamespace FROM pg_proc WHERE proname = frame[1]::name) AS texts (source, schema),
      pg_sluice.truncations(source) WHERE number = coalesce(frame[2]::integer, number)
      ORDER BY spelled !~* names_it, bare !~* cascades,
        schema <> quote_ident(tg_table_schema)::regnamespace, number LIMIT 1), '');
  END IF;
  PERFORM pg_sluice.capture(concat('T', left(tg_argv[0], 16), (statement ~* cascades)::integer + 2 * (statement ~* restarts)::integer), '', ''::text, NULL, NULL);
  RETURN NULL;
END $$;

-- Whether a row passes a publication's filter, as a digit. Such a filter can use only PostgreSQL's own immutable functions.
-- It is read as watch_published has printed it.
CREATE FUNCTION pg_sluice.passes(filter text, r anyelement) RETURNS integer LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp
  SET standard_conforming_strings = on SET array_nulls = on SET transform_null_equals = off SET lc_monetary = 'C' SET extra_float_digits = 1 SET bytea_output = 'hex' AS $$
DECLARE
  passes boolean;
BEGIN
  EXECUTE format('SELECT (%s) IS TRUE FROM (SELECT ($1).*) r', filter) INTO passes USING r;
  RETURN passes::integer;
END $$;

-- A table as pgoutput describes it. OIDs differ between shards, and so are left out of a layout's id.
CREATE FUNCTION pg_sluice.feed_table(target oid, with_oids boolean) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT jsonb_build_object('OID', CASE WHEN with_oids THEN target::bigint END, 'Schema', nspname, 'Name', relname, 'Identity', relreplident, 'Columns', ARRAY(
    SELECT jsonb_build_object('Name', attname, 'Type', CASE WHEN with_oids THEN atttypid::bigint END, 'Declared', atttypid::regtype, 'Modifier', atttypmod,
      'TypeSchema', (SELECT nspname FROM pg_namespace WHERE oid = typnamespace), 'TypeName', typname,
      'Key', relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND attnum = ANY (indkey[:indnkeyatts - 1])
        AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))
    FROM pg_attribute, sluice.base_type(atttypid, -1) JOIN pg_type t ON t.oid = base WHERE attrelid = target AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = target;
$$;

-- Each publication of each table, with the table or ancestor as which it is published. Level counts upward from 1.
CREATE VIEW sluice.published AS
SELECT DISTINCT ON (c.oid, p.oid) c.oid AS relation, p.oid AS publication, CASE WHEN pubviaroot THEN a.oid ELSE c.oid END AS shown, CASE WHEN pubviaroot THEN level ELSE 1 END AS level
FROM pg_publication p, pg_class c,
  LATERAL (SELECT relid::oid, level FROM pg_partition_ancestors(c.oid) WITH ORDINALITY AS up (relid, level) WHERE c.relispartition UNION SELECT c.oid, 1) AS line (member, level)
  JOIN pg_class a ON a.oid = member
WHERE c.oid >= 16384 AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p' AND c.relnamespace IN (SELECT oid FROM sluice.user_schemas)
  AND (puballtables OR (p.oid, a.oid) IN (SELECT prpubid, prrelid FROM pg_publication_rel) OR (p.oid, a.relnamespace) IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace))
ORDER BY c.oid, p.oid, line.level DESC;

-- All that decoding a table's changes depends on; see type Layout in package pgoutput.
CREATE FUNCTION pg_sluice.feed_layout(target oid, publications jsonb, with_oids boolean) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT jsonb_build_object('Table', pg_sluice.feed_table(target, with_oids), 'Publications', jsonb_agg(jsonb_build_object(
    'Name', pubname, 'Level', level, 'Shown', CASE WHEN shown <> target THEN pg_sluice.feed_table(shown, with_oids) END,
    'Actions', CASE WHEN relkind = 'r' OR pubviaroot THEN concat(CASE WHEN pubinsert THEN 'I' END, CASE WHEN pubupdate THEN 'U' END,
      CASE WHEN pubdelete THEN 'D' END, CASE WHEN pubtruncate THEN 'T' END) END,
    'Filter', CASE WHEN (p.oid, (SELECT relnamespace FROM pg_class WHERE oid = shown)) NOT IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace)
      THEN pg_get_expr(prqual, shown) END,
    'Columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = shown AND attnum > 0 AND NOT attisdropped
      AND coalesce(attnum = ANY (prattrs), attgenerated = '' OR attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's') ORDER BY attnum)) ORDER BY pubname))
  FROM jsonb_to_recordset(publications) AS u (publication oid, shown oid, level integer) JOIN pg_publication p ON p.oid = publication JOIN pg_class c ON c.oid = target
  LEFT JOIN pg_publication_rel ON (prpubid, prrelid) = (p.oid, shown);
$$;

CREATE FUNCTION pg_sluice.add_capture(target regclass, id text, event text, condition text) RETURNS void LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
  name CONSTANT name := concat_ws(' ', ' sluice publishes', event, id);
  made oid;
BEGIN
  EXECUTE format('CREATE TRIGGER %I AFTER %s ON %s %s EXECUTE FUNCTION pg_sluice.capture_truncate(%L)', name, event, target, 'FOR EACH ROW WHEN (' || condition || ')', id);
  UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = target AND tgname = name RETURNING oid INTO made;
  -- It must not stand in the way of ALTER COLUMN.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = made AND deptype = 'n';
END $$;

-- The actions, as U and D, for which a publication's filter or list of columns does not fit the replica identity, or NULL.
CREATE FUNCTION pg_sluice.unfit_actions(layout jsonb, publications jsonb) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT nullif(concat(CASE WHEN bool_or(pubupdate) THEN 'U' END, CASE WHEN bool_or(pubdelete) THEN 'D' END), '')
  FROM jsonb_to_recordset(publications) AS u (publication oid, shown oid) JOIN pg_publication p ON p.oid = publication
  JOIN pg_publication_rel ON (prpubid, prrelid) = (p.oid, shown)
  WHERE EXISTS (
    SELECT FROM jsonb_to_recordset(layout #> '{Table, Columns}') AS c ("Name" name, "Key" boolean) JOIN pg_attribute ON (attrelid, attname) = (shown, "Name")
    WHERE CASE WHEN "Key" THEN attnum <> ALL (prattrs) ELSE strpos(prqual::text, ' :varattno ' || attnum || ' ') > 0 END);
$$;

-- A line is the action, the layout's id, a digit for each filter, a space, and the old and the new row. See ParseChange in package pgoutput.
CREATE FUNCTION pg_sluice.add_captures(target regclass, id text, layout jsonb, unfit text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  filters CONSTANT text[] := ARRAY(SELECT p ->> 'Filter' FROM jsonb_array_elements(layout -> 'Publications') p WHERE p ->> 'Filter' IS NOT NULL);
  old_row CONSTANT text := (SELECT CASE WHEN layout #>> '{Table, Identity}' = 'f' OR count(*) = 0 THEN 'OLD.*'
      ELSE format('CASE WHEN pg_catalog.record_image_ne(ROW(%s), ROW(%s)) THEN OLD.* END', string_agg('OLD.' || name, ', '), string_agg('NEW.' || name, ', ')) END
    FROM jsonb_array_elements(layout #> '{Table, Columns}') c, quote_ident(c ->> 'Name') name WHERE (c -> 'Key')::boolean);
  -- Consumers get no more of a deleted row, and a deletion must take little room.
  identity CONSTANT text := (SELECT format('ROW(%s)', string_agg(CASE WHEN (c -> 'Key')::boolean THEN 'OLD.' || quote_ident(c ->> 'Name') ELSE 'NULL::text' END, ', ' ORDER BY place))
    FROM jsonb_array_elements(layout #> '{Table, Columns}') WITH ORDINALITY AS columns (c, place));
BEGIN
  IF sluice.own_shard() = 0 THEN
    PERFORM pg_sluice.add_capture(target, id, 'TRUNCATE', NULL);
  END IF;
  PERFORM pg_sluice.add_capture(target, id, event, CASE WHEN strpos(unfit, left(event, 1)) > 0 THEN format('pg_sluice.misses_identity(%L, %L)', relname, lower(event))
      WHEN event <> 'INSERT' AND NOT layout #> '{Table, Columns}' @> '[{"Key": true}]'
      AND EXISTS (SELECT FROM jsonb_array_elements(layout -> 'Publications') p WHERE strpos(p ->> 'Actions', left(event, 1)) > 0)
      THEN format('pg_sluice.lacks_identity(%L, %L)', relname, lower(event))
      ELSE format('pg_sluice.capture(%L::text%s, %s, %s, %s)', left(event, 1) || left(id, 16),
      (SELECT string_agg(format(' || (' || digit || ')::text', filter), '') FROM unnest(filters) filter), arguments,
      pg_sluice.claims(target, event, 'OLD'), pg_sluice.claims(target, event, 'NEW')) END)
    FROM (VALUES ('INSERT', 'pg_sluice.passes(%L, NEW.*)', 'NULL, NEW.*'), ('DELETE', '2 * pg_sluice.passes(%L, OLD.*)', identity || ', NULL'),
      ('UPDATE', '2 * pg_sluice.passes(%L, OLD.*) + pg_sluice.passes(%1$L, NEW.*)', old_row || ', NEW.*')) AS events (event, digit, arguments), pg_class
    WHERE oid = target AND relkind = 'r';
END $$;

-- A digest of the OIDs that a table's description has. Shards have different ones, but they change in the same versions of the schema.
-- It also changes when the table is distributed, since that is when other shards than 0 begin to look.
CREATE FUNCTION pg_sluice.feed_oids(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT left(md5(concat(target, ARRAY(SELECT relid::oid FROM pg_partition_ancestors(target)), EXISTS (SELECT FROM sluice.shard_keys WHERE relation = target),
    ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped ORDER BY attnum))), 8);
$$;

-- Gives each published table the triggers for its present layout. Only shard 0 captures the rows that all shards have.
-- A trigger's id starts with its layout's: ten digits of a digest, and six of the version since which the table has had that and its OIDs.
-- So a table that is made again, or takes another's name, has another. Eight digits each for those OIDs and for its claims follow.
CREATE FUNCTION pg_sluice.watch_published(only_these oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
  SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' SET timezone = 'UTC' SET bytea_output = 'hex' SET quote_all_identifiers = off
  SET standard_conforming_strings = on SET array_nulls = on SET transform_null_equals = off SET lc_monetary = 'C' SET extra_float_digits = 1 AS $$
DECLARE
  t record;
  muted CONSTANT boolean := EXISTS (TABLE sluice.muted_publications);
  version CONSTANT text := (SELECT right('00000' || to_hex(s.version), 6) FROM sluice.schema_version s);
  locked oid[];
BEGIN
  PERFORM pg_sluice.mute_publications(false);
  FOR t IN WITH tables AS MATERIALIZED (
      SELECT relation, jsonb_agg(p) AS publications, pg_sluice.feed_layout(relation, jsonb_agg(p), false) AS layout FROM sluice.published p
      WHERE relation = ANY (only_these) AND (sluice.own_shard() = 0
        OR EXISTS (SELECT FROM sluice.shard_keys k JOIN pg_class c ON c.oid = k.relation AND relkind = 'r' WHERE k.relation = p.relation OFFSET 0)) GROUP BY relation
    ), present AS (
      SELECT tgrelid AS relation, encode(substr(tgargs, 1, length(tgargs) - 1), 'escape') AS id, count(*)::integer AS triggers, array_agg(oid) AS oids
      FROM pg_trigger WHERE tgrelid = ANY (only_these) AND tgfoid = 'pg_sluice.capture_truncate'::regproc GROUP BY 1, 2
    ), wanted AS (
      SELECT relation, shape || CASE WHEN p.id ^@ shape AND substr(p.id, 17, 8) = digest THEN substr(p.id, 11, 6) ELSE version END || digest
          || left(md5(concat(ARRAY(SELECT k FROM pg_sluice.claimed_keys(relation, 'NEW') k),
          -- Conditions name columns by their numbers.
          ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY 1), unfit)), 8) AS id, layout, publications, unfit,
        (relkind = 'r')::integer * 3 + (sluice.own_shard() = 0)::integer AS triggers
      FROM tables JOIN pg_class ON oid = relation LEFT JOIN (SELECT relation, min(id) AS id FROM present GROUP BY 1) p USING (relation),
        pg_sluice.feed_oids(relation) digest, left(md5(layout::text), 10) shape, pg_sluice.unfit_actions(layout, publications) unfit
    ) SELECT * FROM wanted FULL JOIN present USING (relation, id, triggers) WHERE layout IS NULL OR oids IS NULL ORDER BY oids
  LOOP
    locked := locked || t.relation;
    IF t.oids IS NULL THEN
      PERFORM pg_sluice.add_captures(t.relation, t.id, t.layout, t.unfit);
      INSERT INTO sluice.feed_layouts SELECT left(t.id, 16), pg_sluice.feed_layout(t.relation, t.publications, true) WHERE sluice.own_shard() = 0
        ON CONFLICT (id) DO UPDATE SET layout = excluded.layout;
    ELSE -- DROP TRIGGER would keep readers out too
      EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', t.relation::regclass);
      DELETE FROM pg_trigger WHERE oid = ANY (t.oids);
      DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = ANY (t.oids);
      UPDATE pg_class SET relname = relname WHERE oid = t.relation;
    END IF;
  END LOOP;
  PERFORM pg_sluice.mute_publications(muted), pg_sluice.watch_names(locked);
END $$;

-- A layout also has what its table's ancestors, schema and types are called.
CREATE FUNCTION pg_sluice.watch_publications(touched oid[], written regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  redefined CONSTANT boolean := written && '{pg_publication, pg_publication_rel, pg_publication_namespace}';
BEGIN
  IF redefined OR EXISTS (SELECT FROM pg_publication WHERE oid > 0) THEN
    PERFORM pg_sluice.watch_published(CASE WHEN redefined OR 0 = ANY (touched) AND written && '{pg_namespace, pg_type, pg_enum, pg_collation}'
      THEN pg_sluice.everything() ELSE pg_sluice.with_heirs(touched) END);
  END IF;
END $$;

-- A block may write a table that it has just made or changed.
CREATE FUNCTION pg_sluice.watch_block() RETURNS event_trigger LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE oid > 0) AND sluice.changing() = 'block' THEN
    PERFORM pg_sluice.watch_publications(touched, written) FROM pg_sluice.survey('objects');
  END IF;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'sluice_watch_block') THEN
    CREATE EVENT TRIGGER sluice_watch_block ON ddl_command_end EXECUTE FUNCTION pg_sluice.watch_block();
    ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_watch_block;
  END IF;
END $$;

-- To PostgreSQL, FOR ALL TABLES covers Sluice's own, whose rows it would then not let change without an identity.
CREATE FUNCTION sluice.give_identities() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_class SET relreplident = 'f' WHERE relnamespace = 'sluice'::regnamespace AND relkind = 'r' AND relreplident <> 'f';
$$;
REVOKE EXECUTE ON FUNCTION sluice.give_identities FROM PUBLIC;
SELECT sluice.give_identities();

-- PostgreSQL refuses a delete or update that it could not publish. But Sluice's own are never published, and until
-- a split's strays are gone a global key does not count as an identity. So for that long, publications pretend to have neither.
CREATE FUNCTION pg_sluice.mute_publications(mute boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  p pg_publication;
BEGIN
  INSERT INTO sluice.muted_publications SELECT oid, jsonb_build_object('pubupdate', pubupdate, 'pubdelete', pubdelete) FROM pg_publication WHERE mute AND (pubupdate OR pubdelete);
  FOR p IN SELECT d.* FROM pg_publication u JOIN sluice.muted_publications ON publication = u.oid, jsonb_populate_record(u, declared) d LOOP
    PERFORM pg_sluice.set_actions(p.pubname, concat_ws(',', CASE WHEN p.pubinsert THEN 'insert' END, CASE WHEN p.pubupdate > mute THEN 'update' END,
      CASE WHEN p.pubdelete > mute THEN 'delete' END, CASE WHEN p.pubtruncate THEN 'truncate' END));
    DELETE FROM sluice.muted_publications WHERE publication = p.oid AND NOT mute;
  END LOOP;
END $$;

-- These two stand in for PostgreSQL's checks meanwhile.
CREATE FUNCTION pg_sluice.lacks_identity(target text, action text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE = pg_catalog.format('table "%s" does not have a replica identity and publishes %ss', target, action);
END $$;

CREATE FUNCTION pg_sluice.misses_identity(target text, action text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE invalid_column_reference USING MESSAGE = pg_catalog.format('cannot %s table "%s"', pg_catalog.replace(action, 'delete', 'delete from'), target),
    DETAIL = 'The WHERE expression or the column list of a publication does not fit the replica identity.';
END $$;

CREATE FUNCTION pg_sluice.set_actions(publication name, actions text) RETURNS void LANGUAGE plpgsql SET session_replication_role = replica AS $$
BEGIN
  EXECUTE format('ALTER PUBLICATION %I SET (publish = %L)', publication, actions);
END $$;

CREATE FUNCTION sluice.mute_publications(mute boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.mute_publications(mute);
END $$;

CREATE FUNCTION sluice.require_operator(action text, caller name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_catalog.pg_has_role(caller, 'sluice'::pg_catalog.name, 'USAGE') THEN
    RAISE insufficient_privilege USING MESSAGE = pg_catalog.format('only a role with the rights of sluice may %s', action);
  END IF;
END $$;

-- Does the part of CREATE or ALTER PUBLICATION that takes a superuser. Schemas is a JSON array, or null for all tables.
CREATE FUNCTION sluice.widen_publication(name name, verb text, schemas jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), sluice.require_operator('publish all tables, or those of a schema', sluice.actor());
  IF schemas = 'null' THEN
    UPDATE pg_publication SET puballtables = true WHERE pubname = name;
    -- This has backends read every table's publications again.
    EXECUTE format('ALTER PUBLICATION %I SET (publish_via_partition_root = %s)', name, (SELECT pubviaroot::text FROM pg_publication WHERE pubname = name));
  ELSE
    EXECUTE format('ALTER PUBLICATION %I %s TABLES IN SCHEMA %s', name, verb, (SELECT string_agg(quote_ident(s), ', ') FROM jsonb_array_elements_text(schemas) s));
  END IF;
END $$;

CREATE FUNCTION sluice.set_replication(name name, replicates boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  target CONSTANT oid := quote_ident(name)::regrole;
BEGIN
  PERFORM sluice.authorize(token);
  IF replicates = sluice.replicates(target) THEN
    RETURN;
  ELSIF name = 'sluice' THEN
    RAISE insufficient_privilege USING MESSAGE = 'the role sluice always has REPLICATION';
  END IF;
  PERFORM sluice.require_operator('change the REPLICATION attribute', sluice.actor());
  DELETE FROM sluice.role_replicators WHERE role = target;
  INSERT INTO sluice.role_replicators SELECT target WHERE replicates;
END $$;

-- The gateway puts these in the place of PostgreSQL's, which count Sluice's own tables among all tables.
DO $$
BEGIN
  EXECUTE format($f$CREATE OR REPLACE FUNCTION sluice.pg_get_publication_tables(%s) RETURNS SETOF record LANGUAGE sql STABLE STRICT
    SET search_path = pg_catalog, pg_temp AS 'SELECT t.* FROM pg_get_publication_tables(%s $1) t JOIN pg_class c ON c.oid = relid WHERE relnamespace <> ''sluice''::regnamespace'$f$,
    pg_get_function_arguments(oid), CASE WHEN provariadic <> 0 THEN 'VARIADIC' END) FROM pg_proc WHERE oid = 'pg_catalog.pg_get_publication_tables'::regproc;
END $$;
CREATE VIEW sluice.pg_publication_tables AS SELECT * FROM pg_catalog.pg_publication_tables WHERE schemaname <> 'sluice';
GRANT SELECT ON sluice.pg_publication_tables TO PUBLIC;
