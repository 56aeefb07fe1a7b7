-- The hidden copies of a table that is changing its placement; see package twin.
-- Here they are made, kept informed and swapped in. 5_twin_rows.sql fills them.

-- All that decides how a table's rows lie in its files. The rows of a twin have nulls for dropped columns, whose types so do not matter.
CREATE FUNCTION pg_sluice.row_layout(target oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT string_agg(CASE WHEN attisdropped THEN '' ELSE concat_ws(' ', quote_ident(attname), atttypid, atttypmod, attcollation) END, ',' ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = target AND attnum > 0);
END $$;

-- Each index, with all that decides its contents. Equal ones are numbered. Different expressions can print alike, so this has their trees.
CREATE FUNCTION pg_sluice.index_layouts(target oid) RETURNS TABLE (index oid, layout text, number bigint) LANGUAGE sql STABLE AS $$
  SELECT indexrelid, layout, row_number() OVER (PARTITION BY layout ORDER BY indexrelid)
  FROM pg_index JOIN pg_class i ON i.oid = indexrelid,
    concat(relam, ';', reloptions, indnkeyatts, ';', indkey, ';', indcollation, ';', indclass, ';', indoption, ';',
      ARRAY(SELECT attoptions::text FROM pg_attribute WHERE attrelid = indexrelid ORDER BY attnum), indexprs, ';', indpred) layout
  WHERE indrelid = target;
$$;

-- The functions that an index calls, apart from compiled ones.
CREATE FUNCTION pg_sluice.index_code(i pg_index) RETURNS SETOF pg_proc LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_proc WHERE oid = ANY (ARRAY(SELECT called[1]::oid FROM regexp_matches(concat(i.indexprs, i.indpred), ':(?:op)?funcid ([0-9]{5,10}) ', 'g') called))
    AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'));
$$;

-- What a move relies on. A new file stands for TRUNCATE and rewrites, which fire no trigger. Types decide the texts of rows.
-- An index's new file or function may give it other entries than its copy has. What a failed build has left may go at any time.
CREATE FUNCTION pg_sluice.facts(target oid) RETURNS text[] LANGUAGE plpgsql STABLE :BY_INDEX AS $$
DECLARE
  used CONSTANT oid[] := ARRAY(WITH RECURSIVE types (type) AS (
    SELECT reltype FROM pg_class WHERE oid = target
    UNION SELECT part FROM types, LATERAL (SELECT * FROM pg_type WHERE oid = type OFFSET 0) t, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem]) UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = type UNION ALL SELECT rngsubtype FROM pg_range WHERE rngmultitypid = type) AS parts (part)
    WHERE part >= 16384) TABLE types);
BEGIN
  RETURN (SELECT ARRAY[concat(ROW(oid::regclass, relfilenode, relowner, sluice.shard_count(), pg_sluice.key_finder(target))),
      ARRAY(SELECT ROW(indexrelid, c.relfilenode, ARRAY(SELECT hashtextextended(concat(ROW(prosrc, prosqlbody, proconfig, proisstrict)), 0) FROM pg_sluice.index_code(i) ORDER BY 1))
        FROM pg_index i JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = target AND (indisvalid OR NOT sluice.is_scaffold(c.relname)) ORDER BY indexrelid)::text,
      ARRAY(SELECT k.oid FROM pg_constraint k WHERE conrelid = 0 AND contypid = ANY (used) UNION ALL SELECT t.oid FROM pg_type t WHERE t.oid = ANY (used) AND typnotnull ORDER BY 1)::text]
    || ARRAY(SELECT concat(ROW(typrelid, pg_sluice.row_layout(typrelid))) FROM pg_type t WHERE t.oid = ANY (used) AND typrelid <> 0)
    || ARRAY(SELECT concat(ROW(e.oid, enumlabel)) FROM pg_enum e WHERE enumtypid = ANY (used))
    || ARRAY(SELECT concat(ROW(t.oid, tgenabled)) FROM pg_trigger t WHERE tgrelid = target AND tgfoid = to_regproc('pg_sluice.logs_changes'))
  FROM pg_class WHERE oid = target);
END $$;

-- A twin is indexed by this if its table has no key. Its callers all have the same settings.
CREATE FUNCTION sluice.fingerprint(r anyelement) RETURNS bigint LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN hashtextextended(concat(r) COLLATE "C", 0);
END $$;

-- SQL that compares two rows by a unique key on which the plain = can search, or NULL.
CREATE FUNCTION pg_sluice.key_finder(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT string_agg(format('stored.%I OPERATOR(pg_catalog.=) ("sluice lines".gone).%1$I', attname), ' AND ')
  FROM pg_index CROSS JOIN generate_series(0, indnkeyatts - 1) n JOIN pg_opclass o ON o.oid = indclass[n]
  LEFT JOIN pg_attribute ON (attrelid, attnum) = (target, indkey[n])
  WHERE indrelid = target AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
    AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = target AND contype = 'n' AND NOT convalidated) GROUP BY indexrelid
  HAVING every((attnotnull AND atttypid < 16384 AND opcdefault AND indcollation[n] = attcollation) IS TRUE) ORDER BY indexrelid LIMIT 1;
$$;

-- Gives a twin an unbuilt copy of an index, by copying its rows in the catalogs. CREATE INDEX would look its names up again, and run its code.
-- The copy is not unique, since shards' changes arrive in no common order.
CREATE FUNCTION pg_sluice.copy_index(model pg_index, twin regclass, name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  class pg_class;
  keys pg_index := model;
  part pg_attribute;
BEGIN
  -- A backend never reads the definition of an index again in the transaction that made it. So this one only hands over
  -- its file, and is dropped as a partitioned index, which has none.
  EXECUTE format('CREATE INDEX twin_file ON %s ((0))', twin);
  SELECT * INTO STRICT class FROM pg_class WHERE oid = 'sluice.twin_file'::text::regclass;
  UPDATE pg_class SET relkind = 'I', relfilenode = 0 WHERE oid = class.oid;
  DROP INDEX sluice.twin_file;

  SELECT pg_nextoid('pg_class', 'oid', 'pg_class_oid_index'), name, relam, relnatts, reloptions
    INTO class.oid, class.relname, class.relam, class.relnatts, class.reloptions FROM pg_class WHERE oid = model.indexrelid;
  INSERT INTO pg_class SELECT class.*;
  FOR part IN SELECT * FROM pg_attribute WHERE attrelid = model.indexrelid LOOP
    part.attrelid := class.oid;
    INSERT INTO pg_attribute SELECT part.*;
  END LOOP;
  SELECT class.oid, twin, false, false, false, false, false, false, false, true, true
    INTO keys.indexrelid, keys.indrelid, keys.indisunique, keys.indisprimary, keys.indisexclusion, keys.indisclustered, keys.indisreplident,
      keys.indisvalid, keys.indisready, keys.indislive, keys.indimmediate;
  INSERT INTO pg_index SELECT keys.*;
  -- It goes with its table, and with an operator class, without which it could not even be dropped.
  INSERT INTO pg_depend SELECT 'pg_class'::regclass, class.oid, 0, needed.*, 0, 'a'
    FROM (SELECT 'pg_class'::regclass, twin::oid UNION SELECT 'pg_opclass'::regclass, used FROM unnest(model.indclass) used WHERE used >= 16384) needed;
END $$;

-- Makes an empty table whose files could be those of the model, and returns its finder. Its indexes are not kept until sluice.index_twin.
-- The replication role turns the event triggers off.
CREATE FUNCTION pg_sluice.make_twin(name name, model regclass) RETURNS text LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
  original CONSTANT pg_class := (SELECT c FROM pg_class c WHERE oid = model);
  finder text := pg_sluice.key_finder(model);
  twin regclass;
  command text;
BEGIN
  EXECUTE (SELECT format('CREATE TABLE sluice.%I (%s) USING heap', name, string_agg(concat_ws(' ', quote_ident(attname),
      CASE WHEN attisdropped THEN 'integer' ELSE format_type(atttypid, atttypmod) END, 'COLLATE ' || nullif(attcollation::bigint * (NOT attisdropped)::integer, 0)::regcollation), ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = model AND attnum > 0);
  twin := format('sluice.%I', name);
  FOR command IN SELECT format('ALTER TABLE %s DROP %I', twin, attname) FROM pg_attribute WHERE attrelid = model AND attisdropped LOOP
    EXECUTE command;
  END LOOP;
  UPDATE pg_attribute a SET attstorage = m.attstorage, attcompression = m.attcompression FROM pg_attribute m
    WHERE a.attrelid = twin AND m.attrelid = model AND a.attnum = m.attnum AND a.attnum > 0 AND NOT a.attisdropped;
  IF finder IS NULL THEN
    EXECUTE format('CREATE INDEX %I ON %s (sluice.fingerprint(%I.*))', name || '_rows', twin, name);
    finder := 'sluice.fingerprint(stored.*) OPERATOR(pg_catalog.=) sluice.fingerprint("sluice lines".gone)';
  END IF;
  -- Written like this, the twin keeps no role from being dropped. Autovacuum would hold up the swap.
  UPDATE pg_class SET relowner = original.relowner,
      reloptions = CASE WHEN oid = twin THEN ARRAY(SELECT o FROM unnest(original.reloptions) o WHERE o !~ '^autovacuum_enabled=') END || CASE WHEN relkind <> 'i' THEN '{autovacuum_enabled=off}'::text[] END
    WHERE oid IN (SELECT pg_sluice.files_of(twin));
  -- Nor must it keep a type from being dropped or narrowed. The move then gives up, since its facts have changed.
  DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = twin AND objsubid > 0;
  UPDATE pg_index SET indisvalid = false, indisready = false WHERE indrelid = twin;
  PERFORM pg_sluice.copy_index(i, twin, (name || '_' || indexrelid)::name) FROM pg_index i WHERE indrelid = model;
  -- pg_dump leaves out the members of an extension.
  INSERT INTO pg_depend SELECT 'pg_class'::regclass, twin, 0, tableoid, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
  RETURN finder;
END $$;

-- A table, the one for its large values, and the indexes of both.
CREATE FUNCTION pg_sluice.files_of(target oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  WITH heaps AS (SELECT unnest(ARRAY[oid, nullif(reltoastrelid, 0)]) FROM pg_class WHERE oid = target)
  TABLE heaps UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE heaps);
$$;

-- A trigger's condition calls this as the row changes, so that nested writes keep their order. PostgreSQL sleeps in whole milliseconds.
-- The writer's snapshot may show a delay that has been replaced since. Its xmax tells that under any snapshot.
CREATE FUNCTION pg_sluice.log_change(twin name, old_place tid, old bytea, new_place tid, new bytea) RETURNS boolean LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  moment CONSTANT pg_lsn := sluice.backend_wal_insert_lsn();
BEGIN
  INSERT INTO sluice.twin_changes SELECT twin, place, moment, pg_current_xact_id(), added, image
    FROM (VALUES (old_place, false, old), (new_place, true, new)) AS versions (place, added, image) WHERE place IS NOT NULL;
  PERFORM pg_sleep(greatest(delay, 1000) / 1e6) FROM sluice.twins WHERE name = twin AND delay > 0 AND xmax = 0 AND delay > pg_lsn_hash(moment) & 1023;
  RETURN false;
END $$;

-- It only marks those triggers, whose conditions are never true.
CREATE FUNCTION pg_sluice.logs_changes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';

-- A move's transactions take no snapshot, so one could overtake the commit of the one before on this shard.
CREATE FUNCTION pg_sluice.await_last_step(twin name) RETURNS void LANGUAGE sql AS $$
  SELECT sluice.backend_lock(hashtextextended(twin, 0));
$$;

-- Gives a table its twin, and one for each key. Those are an object with the columns of their entries by id.
CREATE FUNCTION sluice.make_twins(target regclass, built oid, twin name, keys jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  k record;
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.await_last_step(twin);
  IF EXISTS (SELECT FROM sluice.twins WHERE name = twin) THEN
    RETURN;
  END IF;
  PERFORM sluice.refuse(format('%s cannot change its placement, because its column %I is virtual', target, attname), 'Drop the column, and add it again afterwards.')
    FROM pg_attribute WHERE attrelid = target AND attgenerated = 'v';
  INSERT INTO sluice.twins VALUES (twin, target, built, NULL, pg_sluice.facts(target), pg_sluice.make_twin(twin, target));
  FOR k IN SELECT * FROM jsonb_each_text(keys) LOOP
    EXECUTE format('CREATE TABLE sluice.model (%s) USING heap', k.value);
    INSERT INTO sluice.twins VALUES (twin || '_' || k.key, target, built, k.key, NULL, pg_sluice.make_twin((twin || '_' || k.key)::name, 'sluice.model'::text::regclass));
    DROP TABLE sluice.model;
  END LOOP;
  PERFORM sluice.give_identities(), sluice.make_runners();
END $$;

-- Has a table's writes on this shard logged. It waits for those that are under way.
CREATE FUNCTION sluice.start_log(twin name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
DECLARE
  target regclass;
  k record;
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.await_last_step(twin);
  PERFORM FROM sluice.twins WHERE name = twin FOR UPDATE; -- or the triggers could outlast it
  target := (pg_sluice.hold_twin(twin, true)).relation;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.logs_changes'::regproc AND tgargs = twin::text::bytea || decode('00', 'hex')) THEN
    RETURN;
  END IF;
  FOR k IN SELECT event, concat_ws(', ', CASE event WHEN 'INSERT' THEN 'NULL, NULL' ELSE 'OLD.ctid, pg_sluice.row_image(OLD.*)' END,
    CASE event WHEN 'DELETE' THEN 'NULL, NULL' ELSE 'NEW.ctid, pg_sluice.row_image(NEW.*)' END) AS images FROM unnest('{INSERT, UPDATE, DELETE}'::text[]) event
  LOOP
    EXECUTE format('CREATE TRIGGER %I AFTER %s ON %s FOR EACH ROW WHEN (pg_sluice.log_change(%L, %s)) EXECUTE FUNCTION pg_sluice.logs_changes(%4$L)',
      ' sluice logs ' || k.event, k.event, target, twin, k.images);
  END LOOP;
  WITH hidden AS (UPDATE pg_trigger SET tgisinternal = true, tgenabled = 'A' WHERE tgrelid = target AND tgfoid = 'pg_sluice.logs_changes'::regproc RETURNING oid)
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE hidden) AND deptype = 'n';
  PERFORM pg_sluice.hold_twin(twin, true);
  UPDATE sluice.twins SET facts = pg_sluice.facts(target) WHERE name = twin;
END $$;

-- Each step begins with this. It fails unless the table is as it was. One that reads the table also keeps it so.
CREATE FUNCTION pg_sluice.hold_twin(twin name, reads boolean) RETURNS sluice.twins LANGUAGE plpgsql AS $$
DECLARE
  t sluice.twins;
BEGIN
  PERFORM pg_sluice.await_last_step(twin);
  SELECT * INTO t FROM sluice.twins WHERE name = twin;
  IF reads AND EXISTS (SELECT FROM pg_class WHERE oid = t.relation) THEN
    EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', t.relation::regclass);
  END IF;
  IF (t.facts <@ pg_sluice.facts(t.relation)) IS NOT TRUE THEN
    PERFORM pg_sluice.give_up_move();
  END IF;
  RETURN t;
END $$;

CREATE FUNCTION pg_sluice.give_up_move() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE object_in_use USING MESSAGE = 'a split or other DDL has changed the table while its rows were being moved', HINT = 'Nothing has moved. Run the statement again.';
END $$;

-- Sets the delay of a table's writers, and returns the length of its log. A move that has been overtaken can still lift it.
CREATE FUNCTION sluice.delay_writers(twin name, microseconds integer, token bytea) RETURNS bigint LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.await_last_step(twin);
  UPDATE sluice.twins SET delay = microseconds WHERE name = twin AND delay <> microseconds;
  RETURN (SELECT count(*) FROM sluice.twin_changes c WHERE c.twin = delay_writers.twin);
END $$;

-- Builds one of the indexes that a table's twins lack, and returns a row if there was any. PostgreSQL does so as its owner, and from
-- version 17 on under the path pg_catalog. So those that call users' code are built early, while the twin is empty, and then kept.
CREATE FUNCTION sluice.index_twin(twin name, early boolean, session_path text, token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET max_parallel_maintenance_workers = 0 AS $$
DECLARE
  target regclass;
  unbuilt text;
BEGIN
  PERFORM sluice.authorize(token);
  target := (pg_sluice.hold_twin(twin, false)).relation;
  SELECT indexrelid::regclass INTO unbuilt FROM sluice.twins JOIN pg_index i ON indrelid = format('sluice.%I', name)::regclass
    WHERE relation = target AND NOT indisvalid AND (NOT early OR EXISTS (SELECT FROM pg_sluice.index_code(i) WHERE pg_sluice.is_user_schema(pronamespace)))
    ORDER BY name, indexrelid LIMIT 1;
  IF FOUND THEN
    RETURN NEXT unbuilt;
    PERFORM sluice.use_code_path(target::text, session_path);
    EXECUTE pg_catalog.format('REINDEX INDEX %s', unbuilt);
  END IF;
END $$;

-- Exchanges the files of two tables and of their indexes, as a rewrite does.
CREATE FUNCTION pg_sluice.swap_files(target regclass, twin regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  pair record;
  holder oid;
BEGIN
  EXECUTE format('LOCK ONLY %s, ONLY %s', target, twin);
  FOR pair IN SELECT target::oid AS a, twin::oid AS b, pg_sluice.row_layout(target) IS NOT DISTINCT FROM pg_sluice.row_layout(twin) AS alike
    UNION ALL SELECT x.index, y.index, (SELECT indisvalid FROM pg_index WHERE indexrelid = y.index)
    FROM pg_sluice.index_layouts(target) x LEFT JOIN pg_sluice.index_layouts(twin) y USING (layout, number)
  LOOP
    IF pair.alike IS NOT TRUE THEN
      PERFORM pg_sluice.give_up_move();
    END IF;
    UPDATE pg_class c SET (relfilenode, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible)
      = (o.relfilenode, o.reltoastrelid, o.relfrozenxid, o.relminmxid, o.relpages, o.reltuples, o.relallvisible)
    FROM pg_class o WHERE c.oid IN (pair.a, pair.b) AND o.oid IN (pair.a, pair.b) AND c.oid <> o.oid;
  END LOOP;
  UPDATE pg_depend SET refobjid = c.oid FROM pg_class c WHERE c.oid IN (target, twin) AND classid = 'pg_class'::regclass AND objid = c.reltoastrelid AND deptype = 'i';
  UPDATE pg_class SET reloptions = (SELECT old.reloptions FROM pg_class t JOIN pg_class old ON old.oid = t.reltoastrelid WHERE t.oid = twin)
    WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE oid = target);
  -- Those tables and their indexes are named by their owners' OIDs, and the twin's will be given out again. A failed REINDEX leaves a second index.
  FOREACH holder IN ARRAY ARRAY[twin, target] LOOP
    UPDATE pg_class SET relname = concat('pg_toast_', holder, CASE WHEN holder = twin THEN '_old' END, CASE relkind WHEN 'i' THEN '_index' END)
      WHERE oid IN (SELECT pg_sluice.files_of(reltoastrelid) FROM pg_class WHERE oid = holder) AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = oid AND NOT indisvalid);
  END LOOP;
END $$;

-- DROP TRIGGER would keep the table's users out. The update makes backends read its triggers again.
CREATE FUNCTION pg_sluice.stop_logging(target oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH gone AS (DELETE FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.logs_changes'::regproc RETURNING oid),
    freed AS (DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE gone))
  UPDATE pg_class SET relname = relname WHERE oid = target AND EXISTS (TABLE gone);
END $$;

-- Puts a twin's rows in the place of its table's, or of its key's entries. Sources is how many shards have had its rows.
CREATE FUNCTION sluice.swap_twin(twin name, sources integer, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :BY_INDEX AS $$
DECLARE
  t sluice.twins;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT * INTO STRICT t FROM sluice.twins WHERE name = twin;
  PERFORM pg_sluice.hold_twin(twin, true) WHERE t.key IS NULL;
  PERFORM pg_sluice.swap_files(coalesce(pg_sluice.entries(t.key)::regclass, t.relation), format('sluice.%I', twin)::regclass);
  -- The table is locked by now.
  PERFORM sluice.require_matching(t.key IS NOT NULL OR (t.copied = pg_sluice.last_place() OR sluice.own_shard() >= sources)
    AND NOT EXISTS (SELECT FROM sluice.twin_changes c WHERE c.twin = t.name));
  PERFORM pg_sluice.stop_logging(t.relation);
END $$;

-- Drops a table's twins, by its OID on shard 0. Its writers go on, so an open one may leave changes for the next call to delete.
CREATE FUNCTION sluice.drop_twins(wanted oid, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  t sluice.twins;
BEGIN
  PERFORM sluice.authorize(token);
  FOR t IN DELETE FROM sluice.twins WHERE built = wanted RETURNING * LOOP
    DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = to_regclass(format('sluice.%I', t.name)) AND deptype = 'e';
    EXECUTE format('DROP TABLE IF EXISTS sluice.%I', t.name);
    PERFORM pg_sluice.stop_logging(t.relation);
  END LOOP;
  IF NOT EXISTS (SELECT FROM sluice.twins) THEN
    BEGIN
      LOCK sluice.twin_changes NOWAIT;
      TRUNCATE sluice.twin_changes;
    EXCEPTION WHEN lock_not_available THEN
    END;
  END IF;
  DELETE FROM sluice.twin_changes WHERE twin NOT IN (SELECT name FROM sluice.twins);
END $$;

CREATE FUNCTION sluice.has_twins(wanted oid, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN EXISTS (SELECT FROM sluice.twins WHERE built = wanted);
END $$;

-- A call's argument force reaches the gateway through these two.
CREATE FUNCTION sluice.note_force(force boolean) RETURNS text LANGUAGE sql
  RETURN CASE WHEN force THEN set_config('sluice_move.forced', 'on', true) END;
CREATE FUNCTION sluice.take_force() RETURNS boolean LANGUAGE sql
  RETURN CASE WHEN current_setting('sluice_move.forced', true) = 'on' THEN set_config('sluice_move.forced', '', true) = '' ELSE false END;
