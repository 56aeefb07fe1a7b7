-- Notes of what a statement's commands of DDL really did. The gateway repairs by these, and repeats a block's commands
-- on the other shards. A block's text does not tell: it renames things, builds strings and takes branches.

-- EXCEPTION WHEN OTHERS does not catch this error. The gateway gives it the code of a refusal.
CREATE FUNCTION sluice.refuse_code(message text, hint text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = message, HINT = hint;
END $$;

-- The same, for a failure that restarts the transaction.
CREATE FUNCTION sluice.restart_code(message text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE assert_failure USING SCHEMA = 'sluice', CONSTRAINT = 'restart', MESSAGE = message;
END $$;

-- Placement is NULL for a plain table.
CREATE VIEW sluice.tables AS
SELECT c.oid, relnatts, relfilenode, label AS placement FROM pg_class c
LEFT JOIN pg_seclabel ON objoid = c.oid AND classoid = 'pg_class'::regclass AND provider = 'sluice'
WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relnamespace <> to_regnamespace('sluice');

CREATE FUNCTION sluice.with_indexes(tables oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT unnest(tables) UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (tables) AND indisvalid);
END $$;

-- PostgreSQL's statistics count by OID, so they see through renames, EXECUTE and caught exceptions.
CREATE FUNCTION sluice.scans(tables oid[], OUT scans bigint, OUT files bigint[]) LANGUAGE plpgsql AS $$
BEGIN
  SELECT coalesce(sum(pg_stat_get_xact_numscans(oid)), 0), array_remove(coalesce(array_agg(pg_relation_filenode(oid)::bigint ORDER BY oid), '{}'), NULL)
  FROM unnest(sluice.with_indexes(tables)) oid INTO scans, files;
END $$;

-- Each table's number of columns, its file, and the scans of it and of its indexes.
CREATE FUNCTION pg_sluice.table_states() RETURNS TABLE (oid oid, relnatts smallint, relfilenode oid, scans bigint) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT c.oid, c.relnatts, c.relfilenode, pg_stat_get_xact_numscans(c.oid)
    + (SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0)::bigint FROM pg_index WHERE indrelid = c.oid AND indisvalid)
  FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relnamespace <> to_regnamespace('sluice');
END $$;

-- Numbers that change when rows are used. Files change with TRUNCATE, CLUSTER and REINDEX, which fire no event trigger.
CREATE FUNCTION sluice.use_of_rows() RETURNS jsonb LANGUAGE sql AS $$
  WITH RECURSIVE spread (oid) AS (
    SELECT unnest(spread) FROM sluice.outset UNION SELECT inhrelid FROM pg_inherits JOIN spread ON inhparent = oid
  ), writes AS (
    SELECT oid IN (TABLE spread) AS spread, relfilenode::bigint AS file,
      pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) AS n FROM sluice.tables
  )
  SELECT jsonb_build_object('plain scans', p.scans, 'plain files', p.files, 'scans', d.scans, 'files', d.files,
    'unexcused', d.scans - pg_stat_get_xact_numscans('sluice.tally'::regclass),
    'plain writes', (SELECT coalesce(sum(n), 0) FROM writes WHERE NOT spread), 'writes', (SELECT coalesce(sum(n), 0) FROM writes WHERE spread),
    'tables', (SELECT coalesce(sum(file), 0) FROM writes WHERE spread))
  FROM sluice.outset, sluice.scans(plain) p, sluice.scans(distributed) d;
$$;

-- Takes the use of rows so far for that of commands. It returns how many scans of distributed tables were not yet excused.
CREATE FUNCTION sluice.excuse_use() RETURNS bigint LANGUAGE plpgsql SET enable_material = off AS $$
DECLARE
  scans bigint;
BEGIN
  UPDATE sluice.progress SET used = sluice.use_of_rows() RETURNING (used -> 'unexcused')::bigint - (SELECT unexcused FROM sluice.outset) INTO scans;
  PERFORM FROM generate_series(1, scans) n, LATERAL (SELECT n FROM sluice.tally OFFSET 0) once;
  RETURN scans;
END $$;

-- Looks at what a block has done with rows since its last command.
CREATE FUNCTION sluice.check_use() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  was jsonb := (SELECT used FROM sluice.progress);
  scans bigint := sluice.excuse_use();
  now jsonb := (SELECT used FROM sluice.progress);
  files bigint := (SELECT count(*) FROM (SELECT jsonb_array_elements(now -> 'files') EXCEPT SELECT jsonb_array_elements(was -> 'files')) AS new);
BEGIN
  -- A new file takes one scan to fill. A further scan may be a second rebuild, but is taken for a query's if there can be any.
  IF now -> 'writes' <> was -> 'writes' OR scans > files AND (files = 0 OR (SELECT queries FROM sluice.outset)) THEN
    PERFORM sluice.refuse_code('code that changes the schema may not use the rows of distributed tables or write reference tables, or catch an error that depends on them',
      'Keep DDL apart from statements on distributed and reference tables.') WHERE sluice.shard_count() > 1;
  END IF;
  UPDATE sluice.progress SET used_plain = true
    WHERE now -> 'plain writes' <> was -> 'plain writes' OR now -> 'plain files' = was -> 'plain files' AND now -> 'plain scans' > was -> 'plain scans';
  UPDATE sluice.progress SET unrepeatable = 'TRUNCATE, CLUSTER or REINDEX' WHERE now -> 'tables' <> was -> 'tables' OR scans > 0;
  -- An exception takes back a command's note, but not the excuse of its scans. It might have failed on another shard's rows.
  UPDATE sluice.progress SET unrepeatable = 'a command that read a distributed table and was undone' WHERE (now -> 'scans')::bigint - (was -> 'scans')::bigint > scans;
END $$;

-- Tells the gateway that the present command must not be run again as the session's role.
CREATE FUNCTION sluice.bar_repeat(tag text) RETURNS void LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC
  UPDATE sluice.progress SET unrepeatable = tag;
END;

-- Changes whenever a column gets another default.
CREATE FUNCTION sluice.mark_of_default(target oid, number integer) RETURNS text LANGUAGE plpgsql STABLE :BY_INDEX AS $$
BEGIN
  RETURN (SELECT concat_ws(' ', atttypid, attidentity, (SELECT oid FROM pg_attrdef WHERE (adrelid, adnum) = (target, attnum)), md5(typdefaultbin::text),
    (SELECT min(sequence) FROM sluice.column_sequences s WHERE (relation, s.attnum) = (target, a.attnum)))
  FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid WHERE (attrelid, attnum) = (target, number::smallint));
END $$;

-- The tables that the present ALTER TABLE has given columns or rewritten, with the field names of the gateway's Go types.
CREATE FUNCTION sluice.filled_tables() RETURNS jsonb LANGUAGE plpgsql SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET extra_float_digits = 3 :BY_INDEX AS $$
BEGIN
  RETURN (WITH filled AS MATERIALIZED (
    SELECT oid, (was -> 0)::integer AS had, (was ->> 1)::oid <> relfilenode AS rewritten
    FROM sluice.progress, jsonb_each(tables) AS before (id, was), LATERAL (SELECT * FROM pg_class WHERE oid = id::oid OFFSET 0) c
    WHERE ((was -> 0)::integer, (was ->> 1)::oid) <> (relnatts, relfilenode)
  ), added AS MATERIALIZED (
    SELECT attrelid, attnum, attname, atttypid, atttypmod, atthasmissing FROM filled,
      LATERAL (SELECT * FROM pg_attribute WHERE attrelid = filled.oid AND attnum > had AND NOT attisdropped OFFSET 0) a
  )
  SELECT jsonb_agg(jsonb_build_object('OID', oid::bigint, 'Rewritten', rewritten,
    'Names', (SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = filled.oid AND attnum > 0),
    'Added', (SELECT jsonb_agg(jsonb_build_object('Number', attnum, 'TypeName', format_type(atttypid, atttypmod), 'Once', atthasmissing,
        'Mark', sluice.mark_of_default(attrelid, attnum), 'TypeDefault', (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid),
        -- A child's column has its parent's sequence.
        'Sequence', (SELECT min(objid)::bigint FROM added own, LATERAL (SELECT objid FROM pg_depend
          WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, own.attrelid, own.attnum::integer, 'pg_class'::regclass) OFFSET 0) d
          WHERE own.attname = a.attname AND (SELECT true FROM pg_sequence WHERE seqrelid = objid))) ORDER BY attnum)
      FROM added a WHERE attrelid = filled.oid)))
  FROM filled);
END $$;

-- Grows with each dummy that is drawn from a sequence, other than an identity's.
CREATE FUNCTION sluice.draws() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT coalesce(sum(pg_stat_get_xact_blocks_fetched(seqrelid)), 0) FROM pg_sequence
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i'))
    AND seqrelid NOT IN (SELECT copy FROM sluice.present_series));
END $$;

-- Refuses values that were computed from dummies, or from a table of which this shard lacks rows. A foreign key's check computes none.
CREATE FUNCTION sluice.check_sources(filled oid[], rewritten oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM sluice.refuse_code('the shards can only draw from a sequence that a new column''s default names', 'Add a column, and fill it with UPDATE.') FROM sluice.progress
  WHERE sluice.own_shard() <> 0 AND EXISTS (SELECT FROM sluice.shard_keys WHERE relation = ANY (rewritten)) AND sluice.draws() > draws;
  PERFORM sluice.refuse_code(format('the shards cannot compute a column''s values from the rows of %s', oid::regclass), 'Add the column without a default, and fill it with UPDATE.')
  FROM (SELECT oid, (SELECT label FROM sluice.labels WHERE objoid = oid AND classoid = 'pg_class'::regclass) FROM sluice.progress, pg_sluice.table_states()
    WHERE filled <> '{}' AND sluice.shard_count() > 1 AND scans > (tables -> oid::text -> 2)::bigint OFFSET 0) AS scanned (oid, placement)
  WHERE oid <> ALL (filled)
    AND (placement = 'shard key' OR placement IS NULL AND sluice.own_shard() <> 0 AND EXISTS (SELECT FROM sluice.shard_keys WHERE relation = ANY (filled)))
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = oid AND inhparent = ANY (filled))
    AND NOT (oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(oid))) && ARRAY(
      SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint k, sluice.progress WHERE contype = 'f' AND k.ctid <> ALL (keys));
END $$;

-- The text of the command that a call stack has led to. For an SQL function that is its whole body.
CREATE FUNCTION sluice.command_text(stack text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(substring(split_part(stack, E'"\nPL/pgSQL function ', 1) FROM '^[^\n]*\nSQL statement "(.*)$'),
    (SELECT string_agg(prosrc, E'\n;') FROM pg_proc WHERE proname = substring(stack FROM '^[^\n]*\nSQL function "([^\n]*)" statement')::name
      AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'))));
END $$;

CREATE FUNCTION sluice.note_command(event text, tag text, stack text, path text) RETURNS void LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  starts CONSTANT boolean := event = 'ddl_command_start';
  fills CONSTANT boolean := tag IN ('ALTER TABLE', 'ALTER TYPE');
  in_block boolean;
  p record;
  filled jsonb;
BEGIN
  IF NOT EXISTS (TABLE sluice.outset) THEN
    PERFORM sluice.hide_scaffold(event, tag);
    RETURN;
  END IF;
  UPDATE sluice.progress SET depth = depth + CASE WHEN starts THEN 1 ELSE -1 END RETURNING depth, commands, named INTO p;
  IF p.depth <> starts::integer THEN
    RETURN;
  END IF;
  in_block := p.named IS NULL AND sluice.changing() = 'block';
  IF in_block AND sluice.own_shard() = 0 THEN
    PERFORM sluice.follow_series(starts);
  END IF;
  IF in_block AND tag IN ('ALTER TABLE', 'CREATE TABLE') AND sluice.command_text(stack) ~* '\mcheck\M' THEN
    PERFORM sluice.rebind_checks(starts, tag, sluice.command_text(stack));
  END IF;
  IF starts AND p.named IS NOT NULL THEN
    UPDATE sluice.progress SET tables = (SELECT jsonb_object_agg(oid, ARRAY[relnatts, relfilenode::bigint]) FROM pg_class WHERE oid = ANY (p.named) AND relkind IN ('r', 'p', 'm'));
    RETURN;
  ELSIF starts THEN
    PERFORM sluice.check_use() WHERE in_block;
    UPDATE sluice.progress SET in_series = false, draws = sluice.draws(), keys = ARRAY(SELECT ctid FROM pg_constraint WHERE contype = 'f'),
      tables = (SELECT jsonb_object_agg(oid, ARRAY[relnatts, relfilenode::bigint, scans]) FROM pg_sluice.table_states())
    WHERE fills;
    RETURN;
  ELSIF fills THEN
    filled := sluice.filled_tables();
    IF p.named IS NULL THEN
      PERFORM sluice.check_sources(ARRAY(SELECT (t ->> 'OID')::oid FROM jsonb_array_elements(filled) t),
        ARRAY(SELECT (t ->> 'OID')::oid FROM jsonb_array_elements(filled) t WHERE (t -> 'Rewritten')::boolean));
    END IF;
    IF sluice.own_shard() <> 0 THEN
      PERFORM sluice.leave_series() WHERE EXISTS (TABLE sluice.series);
    ELSIF sluice.shard_count() > 1 AND filled @? '$[*] ? (@.Rewritten == true).Added[*].Number' THEN
      PERFORM sluice.open_series(filled, coalesce(sluice.command_text(stack), sluice.backend_query()), path);
    END IF;
  END IF;
  PERFORM sluice.use_timely_input() WHERE in_block AND tag IN ('CREATE FUNCTION', 'CREATE PROCEDURE', 'CREATE TRIGGER');
  PERFORM sluice.bind_made() WHERE in_block AND sluice.command_text(stack) COLLATE "C" ~* 'current_(time|date)|localtime|notify';
  INSERT INTO sluice.commands SELECT p.commands, jsonb_build_object('Tag', tag, 'SQL', sluice.command_text(stack), 'Tables', filled,
    'Settings', (SELECT jsonb_object_agg(key, sluice.backend_setting(key, true)) FROM sluice.outset, jsonb_each_text(settings)
      WHERE key = 'TimeZone' OR sluice.backend_setting(key, true) IS DISTINCT FROM value) || jsonb_build_object('search_path', path));
  UPDATE sluice.progress SET commands = commands + 1, tables = NULL, keys = NULL;
  PERFORM sluice.excuse_use() WHERE in_block;
END $$;

-- Only PostgreSQL can call an event trigger's function, so no code can add a note of its own.
-- This runs under the command's search path, in order to read it, so it qualifies every name.
CREATE FUNCTION sluice.take_note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  stack pg_catalog.text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  PERFORM sluice.note_command(tg_event, tg_tag, stack, sluice.backend_setting('search_path', false));
END $$;

DO $$
DECLARE
  moment text;
BEGIN
  FOREACH moment IN ARRAY '{start, end}'::text[] LOOP
    CONTINUE WHEN EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'sluice_note_' || moment);
    EXECUTE format('CREATE EVENT TRIGGER sluice_note_%s ON ddl_command_%1$s EXECUTE FUNCTION sluice.take_note()', moment);
    EXECUTE format('ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_note_%s', moment);
  END LOOP;
END $$;

-- Statements on roles fire no event trigger. Of those that code may run, only a change of membership matters beyond shard 0.
CREATE VIEW sluice.memberships AS
SELECT roleid::regrole::text AS role, member::regrole::text AS member, bool_or(admin_option) AS admin FROM pg_auth_members GROUP BY 1, 2;

-- Custom is a JSON array of the settings that the code names. PostgreSQL lists none that has a dot. Series are those of the shard before.
-- Calls says that a block may run other code than its own.
-- Names, unless null, are those of the tables in a statement that can neither read others nor draw, as the gateway has found at the version since.
CREATE FUNCTION sluice.begin_notes(custom jsonb, queries boolean, calls boolean, series jsonb, names jsonb, since bigint, token bytea)
RETURNS void LANGUAGE plpgsql :PRIVILEGED SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM set_config('track_counts', 'on', true);
  INSERT INTO sluice.progress (named) SELECT CASE WHEN names <> 'null' AND version = since + 1 THEN pg_sluice.families(names) END FROM sluice.schema_version;
  IF series <> '[]' THEN
    INSERT INTO sluice.series SELECT * FROM jsonb_populate_recordset(NULL::sluice.series, begin_notes.series);
  END IF;
  IF sluice.changing() <> 'block' THEN
    INSERT INTO sluice.outset (settings) VALUES ('{"TimeZone": null}');
    RETURN;
  END IF;
  PERFORM sluice.use_timely_input() WHERE calls;
  INSERT INTO sluice.outset SELECT sluice.with_indexes(ARRAY(SELECT oid FROM sluice.tables WHERE placement IS NULL)),
    sluice.with_indexes(ARRAY(SELECT oid FROM sluice.tables WHERE placement = 'shard key')), ARRAY(SELECT oid FROM sluice.tables WHERE placement IS NOT NULL), 0,
    (SELECT jsonb_object_agg(name, sluice.backend_setting(name, true)) FROM (
      SELECT name FROM pg_show_all_settings() WHERE context = 'user' AND name !~ '^(transaction_|search_path$|jit$|max_parallel_workers_per_gather$)'
      UNION SELECT 'role' UNION SELECT name FROM (
        SELECT jsonb_array_elements_text(custom) UNION SELECT split_part(unnest(proconfig), '=', 1) FROM pg_proc WHERE oid >= 16384
      ) AS named (name) WHERE strpos(name, '.') > 0) AS settable),
    (SELECT jsonb_agg(m) FROM sluice.memberships m), sluice.digest(), ARRAY(SELECT version FROM sluice.definitions), queries;
  UPDATE sluice.progress SET used = sluice.use_of_rows();
  UPDATE sluice.outset SET unexcused = (used -> 'unexcused')::bigint FROM sluice.progress;
END $$;

-- Returns the notes, with the field names of the gateway's Go types.
CREATE FUNCTION sluice.end_notes(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  notes jsonb;
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.follow_series(true) WHERE sluice.own_shard() = 0 AND EXISTS (TABLE sluice.series);
  -- A column is known by its number. These tell what has become of each that a command added.
  SELECT jsonb_build_object('Commands', (SELECT jsonb_agg(note ORDER BY n) FROM sluice.commands), 'Series', (SELECT jsonb_agg(s)::text FROM sluice.series s),
    'Columns', (SELECT jsonb_agg(jsonb_build_object('Table', attrelid::bigint, 'Number', attnum, 'Name', attname, 'Once', atthasmissing,
        'Mark', sluice.mark_of_default(attrelid, attnum)))
      FROM sluice.commands, jsonb_array_elements(nullif(note -> 'Tables', 'null')) t, jsonb_array_elements(nullif(t -> 'Added', 'null')) added, pg_attribute
      WHERE attrelid = (t ->> 'OID')::oid AND attnum = (added -> 'Number')::smallint AND NOT attisdropped)) INTO notes;
  IF sluice.changing() = 'block' THEN
    PERFORM sluice.check_use(), sluice.unbind_made(), sluice.use_own_input();
    WITH had AS (SELECT m.* FROM sluice.outset, jsonb_to_recordset(memberships) AS m (role text, member text, admin boolean))
    SELECT notes || jsonb_build_object('UsedPlain', used_plain, 'Unrepeatable', unrepeatable,
      'Digest', (sluice.digest() - digest + sluice.digest_of_new(definitions))::text,
      'Grants', ARRAY(SELECT format('GRANT %s TO %s%s', role, member, CASE WHEN admin THEN ' WITH ADMIN OPTION' END) FROM (TABLE sluice.memberships EXCEPT TABLE had) m),
      'Revokes', ARRAY(SELECT format('REVOKE %s%s FROM %s', CASE WHEN NOT m.admin THEN 'ADMIN OPTION FOR ' END, role, member)
        FROM had LEFT JOIN sluice.memberships m USING (role, member) WHERE m.admin IS NULL OR had.admin AND NOT m.admin))
    INTO notes FROM sluice.progress, sluice.outset;
  END IF;
  DELETE FROM sluice.commands;
  DELETE FROM sluice.series;
  DELETE FROM sluice.outset;
  DELETE FROM sluice.progress;
  RETURN notes;
END $$;

-- Takes on a command's settings until the transaction ends, and returns those that they replace. It runs under any search path.
CREATE FUNCTION sluice.swap_settings(settings jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  replaced pg_catalog.jsonb := (SELECT pg_catalog.jsonb_object_agg(name, sluice.backend_setting(name, true)) FROM pg_catalog.jsonb_object_keys(settings) name);
BEGIN
  -- The gateway does not count a call of this as a SET, so elsewhere code could change its role unseen.
  IF sluice.changing() IS NULL THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for function swap_settings';
  END IF;
  PERFORM pg_catalog.set_config(key, value, true) FROM pg_catalog.jsonb_each_text(settings);
  RETURN replaced;
END $$;

REVOKE EXECUTE ON FUNCTION sluice.refuse_code, sluice.with_indexes, sluice.scans, sluice.use_of_rows, sluice.excuse_use, sluice.check_use, sluice.mark_of_default, sluice.filled_tables,
  sluice.draws, sluice.check_sources, sluice.command_text, sluice.note_command, sluice.take_note FROM PUBLIC;
