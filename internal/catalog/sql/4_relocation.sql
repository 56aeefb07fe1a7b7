-- Rows that an update, or the trigger of an insert, gives the shard key of another shard; see package relocate. They wait among the notes of
-- 4_global_keys.sql, so that none can be left at the commit. They are first leaving, and then evicted.

CREATE FUNCTION pg_sluice.leaving() RETURNS bigint LANGUAGE sql STABLE RETURN -2 * pg_sluice.round();
CREATE FUNCTION pg_sluice.evicted() RETURNS bigint LANGUAGE sql STABLE RETURN pg_sluice.leaving() - 1;

-- A row's own bytes, which mean nothing on another shard: byteasend returns its argument as it is.
CREATE FUNCTION pg_sluice.row_image(record) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';
CREATE FUNCTION pg_sluice.imaged_row(image bytea, sample anyelement) RETURNS anyelement LANGUAGE internal STABLE AS 'byteasend';

CREATE FUNCTION pg_sluice.array_image(anyarray) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';

-- Hands typed rows to a statement that runs as their table's owner. Any code can read or replace a cursor, so that
-- statement must be the next, and no other owner's offer may be open. A restricted operation may not execute CLOSE as a command.
CREATE FUNCTION sluice.offered_rows(offer integer, sample anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql AS $$
DECLARE
  offered pg_catalog.refcursor := pg_catalog.concat('sluice offer ', offer);
BEGIN
  RETURN QUERY EXECUTE pg_catalog.format('FETCH ALL FROM %I', offered);
  CLOSE offered;
END $$;

CREATE FUNCTION sluice.offer_rows(offer integer, rows anyarray, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  offered refcursor := 'sluice offer ' || offer;
BEGIN
  PERFORM sluice.authorize(token);
  OPEN offered NO SCROLL FOR EXECUTE 'SELECT * FROM unnest($1)' USING rows;
END $$;

-- The condition of a table's first trigger. It notes a row that has to leave, and is true unless an eviction is queued already.
-- A row whose new key is on the same shard can still be part of a swap, so a statement's own is noted without a place.
CREATE FUNCTION pg_sluice.leaves(target oid, place tid, old_image bytea, image bytea, old_key anyelement, new_key anyelement) RETURNS boolean LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  own CONSTANT xid8 := pg_current_xact_id();
  hash CONSTANT bigint := sluice.key_hash(new_key);
  stays CONSTANT boolean := sluice.shard_of_hash(hash) = sluice.own_shard();
  stack text;
  first boolean;
BEGIN
  IF stays AND pg_trigger_depth() > 0 THEN
    RETURN false;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  -- A step that is read through a cursor is in neither text.
  IF strpos(stack, :RELOCATION_MARK) = 0 AND strpos(sluice.backend_query(), :RELOCATION_MARK) = 0
    AND sluice.backend_setting('sluice.relocating', true) IS DISTINCT FROM 'on' THEN
    IF stays THEN
      RETURN false;
    END IF;
    PERFORM sluice.reject_misplaced((SELECT relname FROM pg_class WHERE oid = target));
  END IF;
  IF pg_sluice.round() IS NULL THEN
    PERFORM pg_sluice.open_round();
  END IF;
  first := NOT EXISTS (SELECT FROM sluice.key_notes WHERE xid = own AND round = pg_sluice.leaving() AND guards);
  INSERT INTO sluice.key_notes (xid, round, guards, noted, key, owner, shown, subject)
    VALUES (own, pg_sluice.leaving(), first, pg_sluice.moment(), target, hash, encode(image, 'base64'), ARRAY[CASE WHEN NOT stays THEN place::text END, sluice.key_hash(old_key)::text, encode(old_image, 'base64')]);
  RETURN first;
END $$;

-- The same for a new row that belongs elsewhere, whose old and new images are one. Only a statement's own rows may go.
CREATE FUNCTION pg_sluice.leaves_at_once(target oid, place tid, image bytea, key anyelement) RETURNS boolean LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_sluice.is_amid_code() THEN
    PERFORM sluice.reject_misplaced((SELECT relname FROM pg_class WHERE oid = target));
  END IF;
  RETURN pg_sluice.leaves(target, place, image, image, key, key);
END $$;

-- Takes the noted rows out of their tables, and fires nothing but the triggers of global keys. PostgreSQL checks no foreign
-- key of a row that has gone, which here would miss the new parent. It still runs the actions of those that refer to it.
CREATE FUNCTION pg_sluice.evict() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off
  SET enable_seqscan = off SET session_replication_role = replica SET row_security = off AS $$
DECLARE
  own CONSTANT xid8 := pg_current_xact_id();
  batch record;
BEGIN
  FOR batch IN WITH taken AS (DELETE FROM sluice.key_notes WHERE xid = own AND round = pg_sluice.leaving() RETURNING *),
    kept AS (INSERT INTO sluice.key_notes SELECT xid, pg_sluice.evicted(), guards, noted, key, digest, owner, change, shown, subject FROM taken WHERE key IS NOT NULL)
    SELECT key::oid::regclass AS target, array_agg(subject[1]) AS places
    FROM (SELECT key, subject, row_number() OVER () / 10000 AS part FROM taken WHERE subject[1] IS NOT NULL) numbered GROUP BY key, part
  LOOP
    IF cardinality(batch.places) <> pg_sluice.write_as_owner(ARRAY[batch.target], format('WITH gone AS (
        DELETE FROM ONLY %s WHERE ctid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.tid[]) RETURNING NULL) SELECT ARRAY(TABLE gone)', batch.target),
      batch.places, sluice.usual_path(batch.target) || ', pg_temp') THEN -- a key's functions run for its notes
      RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = format('a row of %s was changed again while it moved to another shard', batch.target),
        HINT = 'Change the shard key in a statement of its own.';
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

-- The tables that the statement has evicted rows from, parents before the children that followed them.
CREATE FUNCTION sluice.evicted_tables(token bytea) RETURNS TABLE (schema name, relation name)
  LANGUAGE plpgsql :PRIVILEGED SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN QUERY SELECT nspname, relname
    FROM (SELECT key::oid, min(noted) FROM sluice.key_notes WHERE xid = pg_current_xact_id_if_assigned() AND round = pg_sluice.evicted() GROUP BY key) first
    JOIN pg_class c ON c.oid = key JOIN pg_namespace n ON n.oid = relnamespace ORDER BY min;
END $$;

-- Spelling is SQL for a text of a row r.
CREATE FUNCTION pg_sluice.spell_rows(target regclass, images bytea[], spelling text, token bytea) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  sample CONSTANT text := (SELECT 'NULL::' || reltype::regtype FROM pg_class WHERE oid = target);
BEGIN
  EXECUTE format('SELECT sluice.offer_rows(0, ARRAY(SELECT pg_sluice.imaged_row(image, %s) FROM unnest($1) image), $2)', sample) USING images, token;
  RETURN pg_sluice.as_owner(target, format('SELECT ARRAY(SELECT pg_catalog.concat(%s) FROM (SELECT sluice.offered_rows(0, %s)) AS offered (r))', spelling, sample),
    NULL, 'pg_catalog, pg_temp');
END $$;

-- The Entry of a catalog.Unique. Built-in ranges follow the digest, each after a byte that says whether it has numerics.
-- Other ranges count as equal values do, unless they are empty.
CREATE FUNCTION pg_sluice.index_entry(index oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format('CASE WHEN %s THEN CASE WHEN num_nulls(%s) = 0 THEN sha256(convert_to(concat(ROW(%s)), %L))%s END END', coalesce(predicate, 'true'), parts, equals, 'UTF8', spans)
  FROM pg_index LEFT JOIN pg_constraint ON (conrelid, conindid) = (indrelid, indexrelid) AND conexclop IS NOT NULL,
    pg_sluice.computed(indrelid, indpred, '(r)') predicate, pg_sluice.computed(indrelid, indexprs, '(r)') expressions, LATERAL (
      SELECT string_agg(CASE operator WHEN '=' THEN part ELSE format('CASE WHEN NOT isempty(%s) THEN true END', part) END, ', ' ORDER BY n) AS parts,
        string_agg(part, ', ' ORDER BY n) FILTER (WHERE NOT is_span) AS equals,
        string_agg(format(' || boolsend(%L) || range_send(%s)', base = 'numrange'::regtype, part), '' ORDER BY n) FILTER (WHERE is_span) AS spans,
        bool_and(operator = '=' OR conexclop[n + 1] = '&&(anyrange, anyrange)'::regoperator) AS understood
      FROM generate_series(0, indnkeyatts - 1) n, coalesce((SELECT oprname FROM pg_operator WHERE oid = conexclop[n + 1]), '=') operator,
        coalesce((SELECT format('(r).%I', attname) FROM pg_attribute WHERE (attrelid, attnum) = (indrelid, indkey[n])),
          format('(ROW(%s)).f%s', expressions, cardinality(array_positions(indkey[:n], 0::smallint)))) part,
        sluice.base_type((SELECT atttypid FROM pg_attribute WHERE (attrelid, attnum) = (indexrelid, n + 1)), -1),
        LATERAL (SELECT operator <> '=' AND base < 16384) AS kind (is_span)) AS spelled
  WHERE indexrelid = index AND understood AND num_nulls(predicate, expressions) = num_nulls(indpred, indexprs);
$$;

-- Returns one table's in their order, with the hashes of their old and new keys, and their unique values unless that spelling is empty.
-- A row that stays has an empty line. Nulls say that there is no more room.
CREATE FUNCTION sluice.take_evicted(name text, spelling text, unique_spelling text, room bigint, token bytea)
  RETURNS TABLE (old_hash text, new_hash bigint, line text, old_values text, new_values text)
  LANGUAGE plpgsql :PRIVILEGED SET enable_seqscan = off SET datestyle = 'ISO' SET intervalstyle = 'iso_8601' AS $$
DECLARE
  target CONSTANT regclass := name;
  batch record;
  lines text[];
  olds text[];
  news text[];
BEGIN
  PERFORM sluice.authorize(token);
  FOR batch IN WITH taken AS (
      DELETE FROM sluice.key_notes WHERE xid = pg_current_xact_id() AND round = pg_sluice.evicted() AND (key = target::oid::text) IS NOT FALSE RETURNING *)
    SELECT array_agg(subject[2] ORDER BY n) AS sources, array_agg(owner ORDER BY n) AS owners,
      array_agg(decode(shown, 'base64') ORDER BY n) AS images, array_agg(decode(subject[3], 'base64') ORDER BY n) AS old_images
    FROM (SELECT *, row_number() OVER (ORDER BY noted) AS n FROM taken WHERE key IS NOT NULL) numbered GROUP BY n / 200 ORDER BY n / 200
  LOOP
    lines := ARRAY(SELECT CASE WHEN sluice.shard_of_hash(owner) = sluice.own_shard() THEN '' ELSE spelled END
      FROM unnest(batch.owners, pg_sluice.spell_rows(target, batch.images, spelling, token)) AS rows (owner, spelled));
    IF unique_spelling <> '' THEN
      olds := pg_sluice.spell_rows(target, batch.old_images, unique_spelling, token);
      news := pg_sluice.spell_rows(target, batch.images, unique_spelling, token);
    END IF;
    room := room - (SELECT sum(octet_length(l)) FROM unnest(lines) l);
    IF room < 0 THEN
      RETURN NEXT;
      RETURN;
    END IF;
    RETURN QUERY SELECT * FROM unnest(batch.sources, batch.owners, lines, olds, news);
  END LOOP;
END $$;

-- Keeps the rows that arrive for the n-th table of the store_evicted that follows.
CREATE FUNCTION sluice.receive_rows(n integer, rows anyarray, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  INSERT INTO sluice.arrivals VALUES (pg_current_xact_id(), n, pg_typeof(rows), pg_sluice.array_image(rows));
END $$;

CREATE FUNCTION pg_sluice.take_arrivals(offers bigint[]) RETURNS SETOF sluice.arrivals LANGUAGE plpgsql :BY_INDEX AS $$
BEGIN
  RETURN QUERY DELETE FROM sluice.arrivals WHERE xid = pg_current_xact_id_if_assigned() AND offer = ANY (offers) RETURNING *;
END $$;

-- The rows of one owner take one statement, so that foreign keys are checked when all have arrived.
-- Checks and indexes run their owner's code, which must not depend on the caller's path.
CREATE FUNCTION pg_sluice.store_arrivals(tables regclass[], token bytea) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owned record;
  arrived sluice.arrivals;
BEGIN
  FOR owned IN SELECT min(c.oid)::regclass AS target, array_agg(relation) AS relations, array_agg(n) AS offers, string_agg(format('t%s AS (INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE
      SELECT %3$s FROM sluice.offered_rows(%1$s, NULL::%4$s) RETURNING NULL)', n, c.oid::regclass, columns, reltype::regtype), ', ') AS inserts,
      string_agg('TABLE t' || n, ' UNION ALL ') AS stored
    FROM unnest(tables) WITH ORDINALITY AS given (relation, n) JOIN pg_class c ON c.oid = relation,
      LATERAL (SELECT string_agg(quote_ident(attname), ', ') AS columns FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') stored
    GROUP BY relowner ORDER BY min(n)
  LOOP
    FOR arrived IN SELECT * FROM pg_sluice.take_arrivals(owned.offers) LOOP
      EXECUTE format('SELECT sluice.offer_rows($1, pg_sluice.imaged_row($2, NULL::%s), $3)', arrived.type::regtype) USING arrived.offer, arrived.image, token;
    END LOOP;
    PERFORM pg_sluice.write_as_owner(owned.relations, format('WITH %s SELECT ARRAY(%s)', owned.inserts, owned.stored), NULL, sluice.usual_path(owned.target) || ', pg_temp');
  END LOOP;
END $$;

-- Stores the rows that have arrived for these tables. They have passed their checks as the statement's role, and may fail them
-- as the owner. Only a change of the catalog turns checks off, and others' changes wait for that, so it is the second try.
CREATE FUNCTION sluice.store_evicted(names jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED
  SET session_replication_role = replica SET row_security = off SET sluice.arriving = on AS $$
DECLARE
  tables regclass[];
  checked pg_class[] := '{}';
  message text; schema text; relation text; violated text;
BEGIN
  PERFORM sluice.authorize(token);
  tables := ARRAY(SELECT jsonb_array_elements_text(names)::regclass);
  LOOP
    BEGIN
      IF cardinality(checked) > 0 THEN
        UPDATE pg_class SET relchecks = 0 WHERE oid IN (SELECT oid FROM unnest(checked));
      END IF;
      PERFORM pg_sluice.store_arrivals(tables, token);
      IF cardinality(checked) > 0 THEN
        UPDATE pg_class c SET relchecks = was.relchecks FROM unnest(checked) was WHERE c.oid = was.oid;
      END IF;
      RETURN;
    EXCEPTION WHEN OTHERS THEN
      GET STACKED DIAGNOSTICS message = MESSAGE_TEXT, schema = SCHEMA_NAME, relation = TABLE_NAME, violated = CONSTRAINT_NAME;
      IF cardinality(checked) = 0 AND SQLSTATE !~ '^(08|2350|23P|40|5|XX)' THEN
        checked := ARRAY(SELECT sluice.seize_class(oid) FROM (SELECT oid FROM pg_class WHERE oid = ANY (tables) AND relchecks > 0 ORDER BY oid) c);
        CONTINUE WHEN cardinality(checked) > 0;
      END IF;
      -- PostgreSQL has worded the detail for the owner.
      IF relation = '' OR pg_sluice.shows(to_regclass(format('%I.%I', schema, relation))) THEN
        RAISE;
      END IF;
      RAISE USING ERRCODE = SQLSTATE, MESSAGE = message, SCHEMA = schema, TABLE = relation, CONSTRAINT = violated;
    END;
  END LOOP;
END $$;

-- The replication role that keeps users' triggers from an arriving row turns foreign keys off too. So each has a second check, for that role.
-- PostgreSQL tells its own triggers by their function's OID.
CREATE FUNCTION pg_sluice.check_parent() RETURNS trigger LANGUAGE internal AS 'RI_FKey_check_ins';

-- The condition of that check, which follows the first when that is muted or disabled.
CREATE FUNCTION pg_sluice.arrives(first oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN sluice.backend_setting('sluice.arriving', true) = 'on' AND (SELECT tgqual IS NULL AND tgenabled = 'O' FROM pg_trigger WHERE oid = first);
END $$;

CREATE FUNCTION pg_sluice.add_relocation_trigger(target regclass, name name, event text, condition text, first pg_trigger) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  statement CONSTANT text := format('CREATE TRIGGER %I AFTER %s ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION pg_sluice.%I()',
    name, event, target, condition, CASE WHEN first.oid IS NULL THEN 'evict' ELSE 'check_parent' END);
  made oid;
BEGIN
  IF event = 'INSERT' AND first.oid IS NULL THEN
    PERFORM pg_sluice.create_hashing_trigger(statement);
  ELSE
    EXECUTE statement;
  END IF;
  UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = target AND tgname = name RETURNING oid INTO made;
  -- It must not stand in the way of ALTER COLUMN.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = made AND deptype = 'n';
  IF first.oid IS NOT NULL THEN
    UPDATE pg_trigger SET (tgenabled, tgconstraint, tgconstrrelid, tgconstrindid, tgdeferrable, tginitdeferred)
      = ('R', first.tgconstraint, first.tgconstrrelid, first.tgconstrindid, first.tgdeferrable, first.tginitdeferred) WHERE oid = made;
    INSERT INTO pg_depend VALUES ('pg_trigger'::regclass, made, 0, 'pg_trigger'::regclass, first.oid, 0, 'a');
  END IF;
  -- This makes the backend read the table's triggers again.
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

-- Gives each distributed table those triggers. Their names say all that they depend on, and sort before any other.
-- Only a BEFORE trigger changes a key that no statement names, so other tables' updates hardly pay for them.
CREATE FUNCTION pg_sluice.watch_shard_keys(touched oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT oid[] := ARRAY(SELECT objoid FROM sluice.labels WHERE objoid = ANY (touched) AND label = 'shard key');
  t record;
BEGIN
  IF tables = '{}' AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (touched) AND tgfoid = 'pg_sluice.evict'::regproc) THEN
    RETURN;
  END IF;
  -- A deferrable key is checked by a trigger, which must fire for an arriving row too.
  WITH rechecks AS (
    UPDATE pg_trigger SET tgenabled = 'A' WHERE tgrelid = ANY (tables) AND tgfoid = 'unique_key_recheck'::regproc AND tgenabled = 'O' RETURNING tgrelid)
  UPDATE pg_class SET relname = relname WHERE oid = ANY (ARRAY(TABLE rechecks));
  FOR t IN WITH leaves AS MATERIALIZED (
      SELECT k.*, EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & 19 = 19 AND tgfoid <> 'pg_sluice.cue'::regproc OFFSET 0) AS unnamed
      FROM pg_class c, LATERAL (SELECT * FROM sluice.shard_keys WHERE relation = c.oid OFFSET 0) k WHERE c.oid = ANY (tables) AND relkind = 'r'
    ), wanted AS (
      SELECT relation, concat_ws(' ', ' sluice leaves from', attnum, atttypid, unnamed)::name AS tgname, attname, atttypid, unnamed, NULL::pg_trigger AS first FROM leaves
      UNION ALL SELECT relation, concat_ws(' ', ' sluice leaves at once', attnum, atttypid)::name, attname, atttypid, NULL, NULL FROM leaves
      WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & 7 = 7 AND tgfoid <> 'pg_sluice.cue'::regproc OFFSET 0)
      UNION ALL SELECT relation, concat_ws(' ', ' sluice arrives', r.oid, tgconstrindid, tgdeferrable, tginitdeferred)::name, NULL, NULL, NULL, r
      FROM pg_trigger r, LATERAL (SELECT tgrelid) AS child (relation) WHERE tgrelid = ANY (ARRAY(SELECT l.relation FROM leaves l)) AND tgfoid = 'pg_catalog."RI_FKey_check_ins"'::regproc
    ), present AS (
      SELECT tgrelid AS relation, tgname, oid FROM pg_trigger
      WHERE tgrelid = ANY (touched) AND tgfoid IN ('pg_sluice.evict'::regproc, 'pg_sluice.check_parent'::regproc)
    ) SELECT relation, tgname, attname, atttypid, unnamed, first, oid FROM wanted FULL JOIN present USING (relation, tgname)
    WHERE wanted.relation IS NULL OR oid IS NULL
  LOOP
    IF t.oid IS NOT NULL THEN
      PERFORM pg_sluice.drop_trigger(t.oid);
    ELSIF t.attname IS NULL THEN
      PERFORM pg_sluice.add_relocation_trigger(t.relation, t.tgname, 'INSERT', format('pg_sluice.arrives(%L)', (t.first).oid), t.first);
    ELSIF t.unnamed IS NULL THEN
      PERFORM pg_sluice.add_relocation_trigger(t.relation, t.tgname, 'INSERT',
        format('CASE WHEN %s <> sluice.own_shard() THEN pg_sluice.leaves_at_once(NEW.tableoid, NEW.ctid, pg_sluice.row_image(NEW.*), %s(NEW.%I)) END',
          sluice.row_shard('NEW.' || quote_ident(t.attname), t.atttypid), CASE WHEN (sluice.base_type(t.atttypid, -1)).is_enum THEN 'sluice.enum_label' END, t.attname), NULL);
    ELSE
      PERFORM pg_sluice.add_relocation_trigger(t.relation, t.tgname, CASE WHEN t.unnamed THEN 'UPDATE' ELSE format('UPDATE OF %I', t.attname) END,
        format('CASE WHEN pg_catalog.record_image_ne(ROW(OLD.%I), ROW(NEW.%1$I))
          THEN pg_sluice.leaves(NEW.tableoid, NEW.ctid, pg_sluice.row_image(OLD.*), pg_sluice.row_image(NEW.*), %2$s(OLD.%1$I), %2$s(NEW.%1$I)) END',
          t.attname, CASE WHEN (sluice.base_type(t.atttypid, -1)).is_enum THEN 'sluice.enum_label' END), NULL);
    END IF;
  END LOOP;
END $$;
