-- The hidden copies of a table that is changing its placement; see package twin.

-- All that decides how a table's rows lie in its files. The rows of a twin have nulls for dropped columns, whose types so do not matter.
CREATE FUNCTION pg_sluice.row_layout(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT string_agg(CASE WHEN attisdropped THEN '' ELSE concat_ws(' ', quote_ident(attname), atttypid, atttypmod, attcollation) END, ',' ORDER BY attnum)
  FROM pg_attribute WHERE attrelid = target AND attnum > 0;
$$;

-- Each index, with all that decides its contents. Equal ones are numbered.
CREATE FUNCTION pg_sluice.index_layouts(target oid) RETURNS TABLE (index oid, layout text, number bigint) LANGUAGE sql STABLE AS $$
  SELECT indexrelid, layout, row_number() OVER (PARTITION BY layout ORDER BY indexrelid)
  FROM pg_index JOIN pg_class i ON i.oid = indexrelid,
    concat(relam, ';', reloptions, indnkeyatts, ';', indkey, ';', indcollation, ';', indclass, ';', indoption, ';',
      ARRAY(SELECT attoptions::text FROM pg_attribute WHERE attrelid = indexrelid ORDER BY attnum), pg_get_expr(indexprs, target), ';', pg_get_expr(indpred, target)) layout
  WHERE indrelid = target;
$$;

-- A new file stands for TRUNCATE and rewrites, which fire no trigger. Enums' labels decide where rows and entries go.
CREATE FUNCTION pg_sluice.shape(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT md5(concat_ws('|', oid::regclass, relfilenode, relowner, sluice.shard_count(), pg_sluice.row_layout(target),
    ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = target ORDER BY 1),
    ARRAY(SELECT (e.oid, enumlabel) FROM pg_enum e ORDER BY e.oid)))
  FROM pg_class WHERE oid = target;
$$;

CREATE FUNCTION sluice.digest_of(value text) RETURNS uuid LANGUAGE sql STABLE RETURN pg_sluice.digest(value);

-- A twin finds the row to delete by this, since its table need not have a key. Its callers all have the same settings.
CREATE FUNCTION sluice.fingerprint(r anyelement) RETURNS uuid LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN sluice.digest_of(concat(r));
END $$;

-- Makes an empty table whose files could be those of the model. Its indexes are not unique, since shards' changes arrive
-- in no common order, and are not kept until sluice.index_twins. The replication role turns the event triggers off.
CREATE FUNCTION pg_sluice.make_twin(name name, model regclass) RETURNS void LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
  original CONSTANT pg_class := (SELECT c FROM pg_class c WHERE oid = model);
  home CONSTANT pg_namespace := (SELECT n FROM pg_namespace n WHERE nspname = 'sluice');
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
  EXECUTE format('CREATE INDEX %I ON %s (sluice.fingerprint(%I.*))', name || '_rows', twin, name);
  -- Written like this, the twin keeps no role from being dropped. Autovacuum would hold up the swap.
  UPDATE pg_class SET relowner = original.relowner,
      reloptions = CASE WHEN oid = twin THEN ARRAY(SELECT o FROM unnest(original.reloptions) o WHERE o !~ '^autovacuum_enabled=') END || CASE WHEN relkind <> 'i' THEN '{autovacuum_enabled=off}'::text[] END
    WHERE oid IN (SELECT pg_sluice.files_of(twin));
  -- Reading an index's expressions may run its owner's code.
  UPDATE pg_namespace SET nspacl = nspacl || makeaclitem(original.relowner, nspowner, 'CREATE', false) WHERE oid = home.oid;
  PERFORM sluice.run_as_owner(twin, string_agg(format('CREATE INDEX %I ON %s %s;', name || '_' || indexrelid, twin,
      substr(definition, strpos(definition, opening) + length(opening))), '') || 'SELECT NULL', 'pg_catalog')
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid, sluice.backend_indexdef(indexrelid) definition, format('INDEX %I ON %s ', relname, model) opening
    WHERE indrelid = model HAVING count(*) > 0;
  UPDATE pg_namespace SET nspacl = home.nspacl WHERE oid = home.oid;
  UPDATE pg_index SET indisvalid = false, indisready = false WHERE indrelid = twin;
  -- pg_dump leaves out the members of an extension.
  INSERT INTO pg_depend SELECT 'pg_class'::regclass, twin, 0, tableoid, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
END $$;

-- A table, the one for its large values, and the indexes of both.
CREATE FUNCTION pg_sluice.files_of(target oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  WITH heaps AS (SELECT unnest(ARRAY[oid, nullif(reltoastrelid, 0)]) FROM pg_class WHERE oid = target)
  TABLE heaps UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE heaps);
$$;

-- A trigger's condition calls this as the row changes, so that nested writes keep their order.
CREATE FUNCTION pg_sluice.log_change(twin name, old bytea, new bytea) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO sluice.twin_changes VALUES (twin, pg_current_xact_id(), pg_current_wal_insert_lsn(), old, new);
  RETURN false;
END $$;

-- It only marks those triggers, whose conditions are never true.
CREATE FUNCTION pg_sluice.logs_changes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';

-- A move's transactions take no snapshot, so one could overtake the commit of the one before on this shard.
CREATE FUNCTION pg_sluice.await_last_step(twin name) RETURNS void LANGUAGE sql AS $$
  SELECT pg_advisory_xact_lock(hashtextextended(twin, 0));
$$;

-- Gives a table its twin, and one for each key. Those are an object with the columns of their entries by id.
CREATE FUNCTION sluice.make_twins(target regclass, built oid, twin name, keys jsonb, logs boolean, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  k record;
BEGIN
  PERFORM sluice.authorize(token), pg_sluice.await_last_step(twin);
  PERFORM sluice.refuse(format('%s cannot change its placement, because its column %I is virtual', target, attname), 'Drop the column, and add it again afterwards.')
    FROM pg_attribute WHERE attrelid = target AND attgenerated = 'v';
  PERFORM pg_sluice.make_twin(twin, target);
  INSERT INTO sluice.twins VALUES (twin, target, built, NULL, pg_sluice.shape(target));
  FOR k IN SELECT * FROM jsonb_each_text(keys) LOOP
    EXECUTE format('CREATE TABLE sluice.model (%s) USING heap', k.value);
    PERFORM pg_sluice.make_twin((twin || '_' || k.key)::name, 'sluice.model'::text::regclass);
    DROP TABLE sluice.model;
    INSERT INTO sluice.twins VALUES (twin || '_' || k.key, target, built, k.key, '');
  END LOOP;
  FOR k IN SELECT * FROM (VALUES ('INSERT', 'NULL, pg_sluice.row_image(NEW.*)'), ('DELETE', 'pg_sluice.row_image(OLD.*), NULL'),
    ('UPDATE', 'pg_sluice.row_image(OLD.*), pg_sluice.row_image(NEW.*)')) AS writes (event, images) WHERE logs
  LOOP
    EXECUTE format('CREATE TRIGGER %I AFTER %s ON %s FOR EACH ROW WHEN (pg_sluice.log_change(%L, %s)) EXECUTE FUNCTION pg_sluice.logs_changes()',
      ' sluice logs ' || k.event, k.event, target, twin, k.images);
  END LOOP;
  WITH hidden AS (UPDATE pg_trigger SET tgisinternal = true, tgenabled = 'A' WHERE tgrelid = target AND tgfoid = 'pg_sluice.logs_changes'::regproc RETURNING oid)
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE hidden) AND deptype = 'n';
  PERFORM sluice.give_identities(), sluice.make_runners();
END $$;

-- Each step begins with this. It returns the table, if that is as it was.
CREATE FUNCTION pg_sluice.hold_twin(twin name) RETURNS regclass LANGUAGE plpgsql AS $$
DECLARE
  t sluice.twins;
BEGIN
  PERFORM pg_sluice.await_last_step(twin);
  SELECT * INTO t FROM sluice.twins WHERE name = twin;
  IF t.shape = pg_sluice.shape(t.relation) THEN
    EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', t.relation::regclass);
  END IF;
  IF (t.shape = pg_sluice.shape(t.relation)) IS NOT TRUE THEN
    PERFORM pg_sluice.give_up_move();
  END IF;
  RETURN t.relation;
END $$;

CREATE FUNCTION pg_sluice.give_up_move() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE object_in_use USING MESSAGE = 'a split or other DDL has changed the table while its rows were being moved', HINT = 'Nothing has moved. Run the statement again.';
END $$;

-- Being STABLE, this opens its cursor at the snapshot that it returns.
CREATE FUNCTION sluice.open_lines(query text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  lines pg_catalog.refcursor := 'sluice lines';
BEGIN
  OPEN lines NO SCROLL FOR EXECUTE query;
  RETURN pg_catalog.pg_current_snapshot();
END $$;

CREATE FUNCTION sluice.fetch_lines(room integer) RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lines refcursor := 'sluice lines';
  line text;
  fetched text[];
BEGIN
  WHILE room > 0 LOOP
    FETCH lines INTO line;
    EXIT WHEN NOT FOUND;
    fetched := array_append(fetched, line);
    room := room - octet_length(line);
  END LOOP;
  RETURN fetched;
END $$;

-- Begins to read a table's rows, and forgets the changes that they show. Lines is SQL for those of a row called stored, as an array.
CREATE FUNCTION sluice.open_rows(twin name, lines text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  target regclass;
  seen pg_snapshot;
BEGIN
  PERFORM sluice.authorize(token);
  target := pg_sluice.hold_twin(twin);
  -- Only the owner may plan the query, which can run its code. The view gets it past policies, and no other transaction sees that.
  EXECUTE format('CREATE VIEW sluice.%I AS TABLE ONLY %s; GRANT SELECT ON sluice.%1$I TO PUBLIC', twin || '_all', target);
  seen := (pg_sluice.as_owner(target, 'SELECT ARRAY[sluice.open_lines($1[1])]',
    ARRAY[format('SELECT unnest(%s) FROM sluice.%I stored', lines, twin || '_all')], 'pg_catalog, pg_temp'))[1];
  DELETE FROM sluice.twin_changes c WHERE c.twin = open_rows.twin AND pg_visible_in_snapshot(xid, seen);
END $$;

-- Returns the lines of the next rows, or NULL, once, after the last.
CREATE FUNCTION sluice.read_rows(twin name, room integer, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  fetched text[];
BEGIN
  PERFORM sluice.authorize(token);
  fetched := pg_sluice.as_owner((SELECT relation FROM sluice.twins WHERE name = twin), format('SELECT sluice.fetch_lines(%s)', room), NULL, 'pg_catalog, pg_temp');
  IF fetched IS NULL THEN
    EXECUTE format('CLOSE "sluice lines"; DROP VIEW sluice.%I', twin || '_all');
  END IF;
  RETURN to_json(fetched);
END $$;

-- Takes the oldest changes. It returns the lines that they remove and add, and whether there may be more.
CREATE FUNCTION sluice.take_changes(twin name, lines text, room integer, token bytea) RETURNS json LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  most CONSTANT integer := 4096;
  target regclass;
  sample text;
  places tid[];
  result jsonb;
  side record;
BEGIN
  PERFORM sluice.authorize(token);
  target := pg_sluice.hold_twin(twin);
  sample := (SELECT 'NULL::' || reltype::regtype FROM pg_class WHERE oid = target);
  SELECT array_agg(at) FILTER (WHERE earlier < room), jsonb_build_object('More', count(*) = most OR max(earlier) >= room) INTO places, result
  FROM (SELECT at, sum(size) OVER (ORDER BY place ROWS UNBOUNDED PRECEDING) - size AS earlier FROM (
    SELECT ctid AS at, place, coalesce(octet_length(old), 0) + coalesce(octet_length(new), 0) AS size
    FROM sluice.twin_changes c WHERE c.twin = take_changes.twin ORDER BY place LIMIT most) oldest) sized;
  FOR side IN WITH taken AS (DELETE FROM sluice.twin_changes WHERE ctid = ANY (places) RETURNING old, new)
    SELECT name, array_agg(image) AS images FROM taken, LATERAL (VALUES ('Removed', taken.old), ('Added', taken.new)) AS sides (name, image) WHERE image IS NOT NULL GROUP BY name
  LOOP
    EXECUTE format('SELECT sluice.offer_rows(0, ARRAY(SELECT pg_sluice.imaged_row(image, %s) FROM unnest($1) image), $2)', sample) USING side.images, token;
    result := result || jsonb_build_object(side.name,
      pg_sluice.as_owner(target, format('SELECT ARRAY(SELECT unnest(%s) FROM sluice.offered_rows(0, %s) stored)', lines, sample), NULL, 'pg_catalog, pg_temp'));
  END LOOP;
  RETURN result;
END $$;

-- Deletes rows from one of a table's twins, and inserts others. Both are JSON arrays of their texts, and no text is in both.
CREATE FUNCTION sluice.write_twin(twin name, part name, removed json, added json, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT
  SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  target regclass;
  step record;
  done text[];
BEGIN
  PERFORM sluice.authorize(token);
  target := pg_sluice.hold_twin(twin);
  FOR step IN SELECT ARRAY(SELECT json_array_elements_text(texts)) AS lines, format(
      'WITH done AS (' || write || ' RETURNING NULL) SELECT ARRAY[pg_catalog.count(*)] FROM done', format('sluice.%I', part)) AS statement
    FROM (VALUES (removed, 'DELETE FROM %1$s WHERE ctid OPERATOR(pg_catalog.=) ANY (ARRAY(SELECT found.place
        FROM (SELECT sluice.fingerprint(line::%1$s), pg_catalog.count(*) FROM pg_catalog.unnest($1) line GROUP BY 1) AS gone (fingerprint, copies),
        LATERAL (SELECT t.ctid FROM %1$s t WHERE sluice.fingerprint(t.*) OPERATOR(pg_catalog.=) gone.fingerprint LIMIT gone.copies) AS found (place)))'),
      (added, 'INSERT INTO %1$s SELECT (parsed).* FROM (SELECT line::%1$s FROM pg_catalog.unnest($1) line OFFSET 0) AS lines (parsed)')) AS writes (texts, write)
    WHERE json_typeof(texts) = 'array'
  LOOP
    done := CASE WHEN part = twin THEN pg_sluice.as_owner(target, step.statement, step.lines, sluice.usual_path(target) || ', pg_temp')
      ELSE pg_sluice.runner(step.statement, step.lines, 'pg_catalog, pg_temp') END;
    IF done[1]::bigint <> cardinality(step.lines) THEN
      RAISE internal_error USING MESSAGE = format('the copy of %s does not match its changes', target);
    END IF;
  END LOOP;
END $$;

-- PostgreSQL builds each index as its owner.
CREATE FUNCTION sluice.index_twins(twin name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT SET max_parallel_maintenance_workers = 0 AS $$
DECLARE
  target regclass;
  commands text;
BEGIN
  PERFORM sluice.authorize(token);
  target := pg_sluice.hold_twin(twin);
  commands := (SELECT string_agg(format('REINDEX TABLE sluice.%I', name), ';') FROM sluice.twins WHERE relation = target);
  PERFORM set_config('search_path', sluice.usual_path(target) || ', pg_temp', true);
  EXECUTE commands;
END $$;

-- Exchanges the files of two tables and of their indexes, as a rewrite does.
CREATE FUNCTION pg_sluice.swap_files(target regclass, twin regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  pair record;
BEGIN
  EXECUTE format('LOCK ONLY %s, ONLY %s', target, twin);
  FOR pair IN SELECT target::oid AS a, twin::oid AS b, pg_sluice.row_layout(target) = pg_sluice.row_layout(twin) AS alike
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
END $$;

-- DROP TRIGGER would keep the table's users out. The update makes backends read its triggers again.
CREATE FUNCTION pg_sluice.stop_logging(target oid) RETURNS void LANGUAGE sql AS $$
  WITH gone AS (DELETE FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.logs_changes'::regproc RETURNING oid),
    freed AS (DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE gone))
  UPDATE pg_class SET relname = relname WHERE oid = target AND EXISTS (TABLE gone);
$$;

-- Puts a twin's rows in the place of its table's, or of its key's entries.
CREATE FUNCTION sluice.swap_twin(twin name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  t sluice.twins;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT * INTO STRICT t FROM sluice.twins WHERE name = twin;
  PERFORM pg_sluice.swap_files(coalesce(pg_sluice.entries(t.key)::regclass, t.relation), format('sluice.%I', twin)::regclass);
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
  DELETE FROM sluice.twin_changes WHERE twin NOT IN (SELECT name FROM sluice.twins);
END $$;

CREATE FUNCTION sluice.has_twins(wanted oid, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN EXISTS (SELECT FROM sluice.twins WHERE built = wanted);
END $$;
