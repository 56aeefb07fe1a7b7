-- Unique keys and exclusion constraints that do not include the shard key; see package globalkey.

-- Their indexes.
CREATE VIEW sluice.global_indexes AS
SELECT i.*, k.atttypid AS shard_key_type, k.attname AS shard_key, c.oid AS constraint_oid, coalesce(condeferrable, false) AS condeferrable, condeferred, conexclop
FROM pg_index i JOIN sluice.shard_keys k ON relation = indrelid
LEFT JOIN pg_constraint c ON (conrelid, conindid) = (indrelid, indexrelid) AND contype IN ('p', 'u', 'x')
WHERE CASE WHEN indisexclusion
  THEN NOT EXISTS (SELECT FROM generate_series(0, indnkeyatts - 1) n JOIN pg_operator o ON o.oid = conexclop[n + 1] WHERE indkey[n] = k.attnum AND oprname = '=')
  ELSE indisunique AND k.attnum <> ALL (indkey[:indnkeyatts - 1]) END;

CREATE FUNCTION pg_sluice.entries(key text) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'sluice.' || quote_ident('entries_' || key);

CREATE VIEW sluice.key_entries AS SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('sluice') AND relkind = 'r' AND relname ^@ 'entries_';

-- Entries are stored under this, so it must never change.
CREATE FUNCTION pg_sluice.digest(value text) RETURNS uuid LANGUAGE sql STABLE
  RETURN encode(substr(sha256(convert_to(value, 'UTF8')), 1, 16), 'hex')::uuid;

-- It is NULL until a statement's first note. Any role can set it. Notes that are hidden that way are not taken, and so stop the commit.
CREATE FUNCTION pg_sluice.round() RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT nullif(sluice.backend_setting('sluice.key_round', true), '')::bigint;
$$;

-- Orders notes, and tells rounds apart. Each note writes over 64 bytes of WAL. A clock can step back, and a count would with a savepoint.
CREATE FUNCTION pg_sluice.moment() RETURNS bigint LANGUAGE sql AS $$
  SELECT (sluice.backend_wal_insert_lsn() - '0/0')::bigint / 64;
$$;

CREATE FUNCTION pg_sluice.open_round() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS sluice.keys_checked DEFERRED;
  RETURN set_config('sluice.key_round', pg_sluice.moment()::text, true);
END $$;

-- This is called in a trigger's condition, which PostgreSQL evaluates as the row changes, and with no right to this schema.
-- After the key's id, an update gives its row's place. A foreign key has no value, and for an owner the step of package plan/exchange.
CREATE FUNCTION pg_sluice.note(key text, change integer, value text, shard_key text, shown text, subject text[], updated boolean = false) RETURNS boolean LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  own CONSTANT xid8 := pg_current_xact_id();
  this_round bigint := pg_sluice.round();
  owner CONSTANT bigint := sluice.text_hash(shard_key);
BEGIN
  -- An upsert sends a row to the shard of the one in conflict, which may have gone. As in sluice.misplaced, no function can catch this.
  IF change = 1 AND NOT updated AND sluice.shard_of_hash(owner) <> sluice.own_shard()
    -- A new row that pg_sluice.leaves_at_once has noted is on its way.
    AND NOT EXISTS (SELECT FROM sluice.key_notes n WHERE xid = own AND round = pg_sluice.leaving() AND n.subject[3] = n.shown) THEN
    RAISE assert_failure USING SCHEMA = 'sluice', MESSAGE = 'a function or trigger gave a row a shard key that belongs on another shard',
      HINT = 'A function may only write rows with the key that it runs for. Set keys in the statement itself.';
  END IF;
  IF this_round IS NULL THEN
    this_round := pg_sluice.open_round();
  END IF;
  INSERT INTO sluice.key_notes VALUES (own, this_round, NOT EXISTS (SELECT FROM sluice.key_notes WHERE xid = own AND round = this_round AND guards),
    pg_sluice.moment(), left(key, 24), pg_sluice.digest(value),
    CASE WHEN value IS NULL THEN nullif(sluice.backend_setting('sluice.key_step', true), '')::bigint ELSE owner END, change, left(shown, 8192), subject, nullif(substr(key, 25), ''));
  RETURN false;
END $$;

-- Keeps a transaction from being prepared or committed while it has a note, whatever the gateway has planned.
CREATE FUNCTION pg_sluice.require_checked() RETURNS trigger LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
  stack text;
BEGIN
  IF NOT EXISTS (SELECT FROM sluice.key_notes WHERE xid = NEW.xid AND round = NEW.round) THEN
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF strpos(stack, chr(10)) = 0 THEN
    PERFORM sluice.refuse('the transaction has changed a key that was not checked across shards', 'Write the table with INSERT, UPDATE, DELETE, MERGE or COPY.');
  END IF;
  -- A function has run SET CONSTRAINTS in the middle of its statement.
  SET CONSTRAINTS sluice.keys_checked DEFERRED;
  INSERT INTO sluice.key_notes VALUES (NEW.xid, NEW.round, true);
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'sluice.key_notes'::regclass) THEN
    CREATE CONSTRAINT TRIGGER keys_checked AFTER INSERT ON sluice.key_notes DEFERRABLE INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.guards) EXECUTE FUNCTION pg_sluice.require_checked();
    ALTER TABLE sluice.key_notes ENABLE ALWAYS TRIGGER keys_checked;
    UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = 'sluice.key_notes'::regclass;
  END IF;
END $$;

-- Returns what a statement's notes come to, in the order of their events; see type event in package globalkey.
-- Turn orders the shard's rows. A row of nulls ends a page that is not the last, and resume asks for the next.
-- Users' code runs between the pages, and could replace a cursor. So they wait in a table, and the notes guard the commit until the last.
CREATE FUNCTION sluice.take_key_notes(resume boolean, token bytea) RETURNS TABLE (key text, digest uuid, owner bigint, event integer, shown text, subject json, turn bigint)
  LANGUAGE plpgsql :PRIVILEGED SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
  own CONSTANT xid8 := pg_current_xact_id_if_assigned();
  this_round CONSTANT bigint := pg_sluice.round();
  page_size CONSTANT integer := 256 * 1024;
  room integer := page_size;
  number integer := 0;
  held sluice.key_event[];
  more boolean := false;
BEGIN
  PERFORM sluice.authorize(token);
  IF resume THEN
    DELETE FROM sluice.key_pages WHERE (xid, round) = (own, this_round)
      AND page = (SELECT min(page) FROM sluice.key_pages WHERE (xid, round) = (own, this_round)) RETURNING events INTO STRICT held;
    RETURN QUERY SELECT * FROM unnest(held);
    more := EXISTS (SELECT FROM sluice.key_pages WHERE (xid, round) = (own, this_round));
  ELSIF this_round IS NULL THEN
    RETURN;
  ELSE
    FOR key, digest, owner, event, shown, subject, turn IN SELECT net.key, net.digest, net.owner, e, net.shown, to_json(net.subject),
      CASE WHEN kind > 1 THEN noted WHEN e < 0 THEN first_turn ELSE last_claim END - this_round
    FROM (
      SELECT n.key, n.digest, n.owner, n.subject, greatest(change, 1) AS kind, sum(change)::integer AS change, min(noted) AS noted, min(n.shown) AS shown,
        min(n.turn) AS first_turn, max(n.turn) FILTER (WHERE change >= 0) AS last_claim, (min(ARRAY[noted, change]) FILTER (WHERE change <> 0))[2] AS began,
        -- While a key is being filled, 0 says that a row still has a value. That counts unless a row has lost it since.
        bool_or(change = 0) AND (max(ARRAY[noted, change]))[2] >= 0 AS kept
      FROM (SELECT *, CASE WHEN place IS NULL THEN noted ELSE min(noted) OVER (PARTITION BY place) END AS turn
        FROM sluice.key_notes WHERE xid = own AND round = this_round) n
      GROUP BY 1, 2, 3, 4, 5, CASE WHEN change IN (2, 3) THEN noted END
    ) net, unnest(CASE WHEN kind > 1 THEN ARRAY[kind] WHEN change <> 0 THEN array_fill(sign(change)::integer, ARRAY[abs(change)])
      -- A deferrable key notes that a row has been evicted before it notes the update. Only the row's new shard claims its value.
      WHEN began < 0 AND sluice.shard_of_hash(net.owner) = sluice.own_shard() THEN '{-1, 1}' WHEN kept THEN '{1}' WHEN began > 0 THEN '{0}' END) e ORDER BY 4, noted
    LOOP
      IF room < 0 THEN
        INSERT INTO sluice.key_pages SELECT own, this_round, number, held WHERE more;
        more := true; number := number + 1; room := page_size; held := '{}';
      END IF;
      IF more THEN
        held := array_append(held, ROW(key, digest, owner, event, shown, subject, turn)::sluice.key_event);
      ELSE
        RETURN NEXT;
      END IF;
      room := room - 100 - coalesce(octet_length(shown), 0) - coalesce(octet_length(subject::text), 0);
    END LOOP;
    IF more THEN
      INSERT INTO sluice.key_pages VALUES (own, this_round, number, held);
    END IF;
  END IF;
  IF more THEN
    RETURN QUERY SELECT (NULL::sluice.key_event).*;
    RETURN;
  END IF;
  DELETE FROM sluice.key_notes WHERE xid = own AND round = this_round;
  PERFORM set_config('sluice.key_round', '', true);
END $$;

-- Gives a key the functions that most statements need. Unlike EXECUTE, they keep their plans.
CREATE FUNCTION pg_sluice.make_key_functions(id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  f record;
BEGIN
  FOR f IN VALUES
    ('find', '', 'TABLE (digest uuid, owner bigint, version xid) STABLE',
      'RETURN QUERY SELECT e.digest, e.owner, e.xmin FROM %1$s e WHERE e.digest = ANY (digests);'),
    ('claim', 'owners bigint[],', 'void', 'INSERT INTO %1$s SELECT unnest(digests), unnest(owners);'),
    -- While a key is being filled, a row may lack its entry, or share its value with a row that has one.
    -- Unlike DELETE, the INSERT waits for an entry that is being committed, and fails with 40001 for one that the snapshot hides.
    ('release', 'owners bigint[],', 'void', 'DECLARE deleted bigint; BEGIN
      DELETE FROM %1$s USING unnest(digests, owners) AS gone (d, o) WHERE digest = d AND owner = o;
      GET DIAGNOSTICS deleted = ROW_COUNT;
      IF deleted < cardinality(digests) THEN
        INSERT INTO %1$s SELECT unnest(digests), unnest(owners) ON CONFLICT DO NOTHING;
        DELETE FROM %1$s USING unnest(digests, owners) AS gone (d, o) WHERE digest = d AND owner = o;
      END IF; END;')
  LOOP
    EXECUTE format('CREATE FUNCTION sluice.%I(digests uuid[], %s token bytea) RETURNS %s LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off %s AS %L',
      'entries_' || id || '_' || f.column1, f.column2, f.column3, CASE f.column1 WHEN 'release' THEN 'SET enable_hashjoin = off SET enable_mergejoin = off' END,
      'BEGIN PERFORM sluice.authorize(token); ' || format(f.column4, pg_sluice.entries(id)) || ' END');
  END LOOP;
  -- pg_dump leaves out the members of an extension.
  INSERT INTO pg_depend SELECT 'pg_proc'::regclass, p.oid, 0, e.tableoid, e.oid, 0, 'e' FROM pg_sluice.key_functions(id) p (oid), pg_extension e WHERE extname = 'plpgsql';
END $$;

CREATE FUNCTION pg_sluice.key_functions(id text) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  SELECT oid FROM pg_proc WHERE proname >= ('entries_' || id)::name AND proname < ('entries_' || id || 'z')::name AND pronamespace = 'sluice'::regnamespace;
$$;

-- An upgrade drops the functions that it has not written.
UPDATE pg_proc SET proname = proname WHERE oid IN (SELECT pg_sluice.key_functions(''));

-- Makes those entries that do not exist, and returns the others, with no version if they are the transaction's own. It waits for whoever is making or removing one.
-- Unless they are to be kept, it deletes them again. Other writers of their values still wait for the transaction.
CREATE FUNCTION sluice.reserve_keys(key text, digests uuid[], owners bigint[], kept boolean, token bytea) RETURNS TABLE (digest uuid, owner bigint, version xid)
  LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  made tid[];
  taken uuid[];
  takers bigint[];
  versions xid[];
BEGIN
  PERFORM sluice.authorize(token);
  LOOP
    EXECUTE format('WITH made AS (INSERT INTO %s SELECT unnest($1), unnest($2) ON CONFLICT DO NOTHING RETURNING digest, ctid AS place)
      SELECT array_agg(d), array_agg(o), ARRAY(SELECT place FROM made) FROM unnest($1, $2) AS wanted (d, o)
      WHERE NOT EXISTS (SELECT FROM made WHERE digest = d)', pg_sluice.entries(key)) INTO digests, owners, made USING digests, owners;
    IF NOT kept AND made <> '{}' THEN
      EXECUTE format('DELETE FROM %s WHERE ctid = ANY ($1)', pg_sluice.entries(key)) USING made;
    END IF;
    EXIT WHEN digests IS NULL;
    EXECUTE format('SELECT array_agg(digest), array_agg(owner), array_agg(CASE WHEN NOT sluice.is_own(tableoid, ctid, xmin) THEN xmin END)
      FROM %s WHERE digest = ANY ($1)', pg_sluice.entries(key)) INTO taken, takers, versions USING digests;
    RETURN QUERY SELECT unnest(taken), unnest(takers), unnest(versions);
    -- At READ COMMITTED an entry may have gone between the two.
    SELECT array_agg(d), array_agg(o) INTO digests, owners FROM unnest(digests, owners) AS wanted (d, o)
      LEFT JOIN unnest(taken) AS seen ON seen = d WHERE seen IS NULL;
    EXIT WHEN digests IS NULL;
  END LOOP;
END $$;

-- Has other writers of these values wait, as they would for the deletion. They do not for a mere lock.
CREATE FUNCTION sluice.hold_keys(key text, digests uuid[], owners bigint[], token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  EXECUTE format('UPDATE %s SET owner = o FROM unnest($1, $2) AS going (d, o) WHERE digest = d AND owner = o', pg_sluice.entries(key)) USING digests, owners;
END $$;

-- Claims or releases entries that have ranges, given as objects.
CREATE FUNCTION sluice.change_ranges(key text, claims boolean, entries jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  insertion CONSTANT text := format('INSERT INTO %1$s SELECT * FROM jsonb_populate_recordset(NULL::%1$s, $1)', pg_sluice.entries(key));
  deletion CONSTANT text := format('DELETE FROM %1$s e USING jsonb_populate_recordset(NULL::%1$s, $1) gone
    WHERE e.address = gone.address AND e.range1 && gone.range1 AND (e = gone) IS TRUE', pg_sluice.entries(key));
  changed bigint;
BEGIN
  PERFORM sluice.authorize(token);
  EXECUTE CASE WHEN claims THEN insertion ELSE deletion END USING entries;
  GET DIAGNOSTICS changed = ROW_COUNT;
  IF changed < jsonb_array_length(entries) THEN
    EXECUTE insertion || ' ON CONFLICT DO NOTHING' USING entries;
    EXECUTE deletion USING entries;
  END IF;
END $$;

-- The names and types of some of a table's columns, by their numbers.
CREATE FUNCTION pg_sluice.column_seal(target oid, numbers smallint[]) RETURNS text LANGUAGE plpgsql STABLE :BY_INDEX AS $$
BEGIN
  RETURN (SELECT md5(coalesce(string_agg(concat_ws(' ', attnum, atttypid, length(attname), attname), ' ' ORDER BY attnum), ''))
    FROM pg_attribute WHERE attrelid = target AND attnum = ANY (numbers));
END $$;

-- Gives the triggers of deferrable constraints two more arguments: the numbers of the columns that they read, and the seal of those.
CREATE FUNCTION pg_sluice.seal_triggers(triggers oid[]) RETURNS void LANGUAGE sql AS $$
  WITH sealed AS (
    UPDATE pg_trigger SET tgnargs = 4, tgargs = (
      SELECT tgargs || textsend(numbers::text) || ending || textsend(pg_sluice.column_seal(tgrelid, numbers)) || ending
      FROM pg_constraint k, decode('00', 'hex') ending, array_cat(CASE WHEN conrelid = tgrelid THEN conkey END, CASE WHEN confrelid = tgrelid THEN confkey
        WHEN contype <> 'f' THEN ARRAY(SELECT attnum FROM sluice.shard_keys WHERE relation = tgrelid) END) numbers
      WHERE k.oid = tgconstraint)
    WHERE oid = ANY (triggers) AND tgdeferrable AND tgnargs = 2 RETURNING tgrelid)
  UPDATE pg_class SET relname = relname WHERE oid = ANY (ARRAY(TABLE sealed));
$$;

-- The function of a key's triggers. After TRUNCATE it marks the key as outdated. Those for rows call it only if their constraint
-- is deferrable, and it then makes the note. That expression only converts columns to text, which runs no user's code for
-- the types that it was written for. But it goes by names, and is replaced only when a statement of DDL has ended.
CREATE FUNCTION pg_sluice.watch() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF tg_op = 'TRUNCATE' THEN
    UPDATE pg_trigger SET tgenabled = 'D' WHERE tgrelid = tg_relid AND tgname = tg_name;
  ELSIF pg_sluice.column_seal(tg_relid, tg_argv[2]::smallint[]) = tg_argv[3] THEN
    EXECUTE 'SELECT ' || tg_argv[1] USING NEW, OLD, tg_relid;
    PERFORM set_config('sluice.key_fired', 'on', true);
  ELSIF sluice.changing() IS NULL THEN
    PERFORM sluice.restart_code('a column of a key has changed');
  ELSE
    PERFORM sluice.refuse_code(format('code cannot write %s after it has changed a column of a deferrable key across shards', tg_relid::regclass),
      'Change the column in a statement of its own.');
  END IF;
  RETURN NULL;
END $$;

-- Whether such a note may show the session a table's values.
CREATE FUNCTION pg_sluice.shows(target oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT has_table_privilege(sluice.actor(), oid, 'SELECT') AND NOT relrowsecurity FROM pg_class WHERE oid = target);

-- Makes a hidden trigger. With a constraint it lasts as long as that, and if it has something to evaluate later it is deferred with it.
CREATE FUNCTION pg_sluice.add_trigger(target regclass, id text, name text, event text, condition text, later text, constraint_oid oid, always boolean)
  RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  made oid;
BEGIN
  -- A deferrable check comes just before PostgreSQL's own triggers, and so has its place among the users'.
  name := format('%sKey_sluice_%s_%s', (SELECT 'RI_1_' FROM pg_constraint WHERE oid = constraint_oid AND contype = 'f' AND later IS NOT NULL), id, name);
  EXECUTE format('CREATE TRIGGER %I AFTER %s ON %s %s EXECUTE FUNCTION pg_sluice.watch(%L, %L)',
    name, event, target, coalesce('FOR EACH ROW WHEN (' || condition || ')', ''), id, coalesce(later, ''));
  UPDATE pg_trigger SET tgisinternal = true, tgenabled = CASE WHEN always THEN 'A' ELSE 'O' END WHERE tgrelid = target AND tgname = name RETURNING oid INTO made;
  -- It must not stand in the way of ALTER COLUMN.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = made AND deptype = 'n';
  UPDATE pg_trigger t SET tgconstraint = k.oid, tgdeferrable = condeferrable AND later IS NOT NULL, tginitdeferred = condeferred AND later IS NOT NULL
  FROM pg_constraint k WHERE k.oid = constraint_oid AND t.oid = made;
  PERFORM pg_sluice.seal_triggers(ARRAY[made]);
  INSERT INTO pg_depend SELECT 'pg_trigger'::regclass, made, 0, tableoid, oid, 0,
    CASE WHEN target IN (conrelid, confrelid) THEN 'i' ELSE 'a' END FROM pg_constraint WHERE oid = constraint_oid; -- a third table can go without it
  -- This makes the backend read the table's triggers again.
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

CREATE FUNCTION pg_sluice.drop_trigger(trigger_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  t pg_trigger := (SELECT r FROM pg_trigger r WHERE oid = trigger_oid);
BEGIN
  IF t.tgdeferrable THEN -- this fails if it has yet to fire
    EXECUTE format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', t.tgrelid::regclass, t.tgname);
  END IF;
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = trigger_oid AND deptype = 'i';
  EXECUTE format('DROP TRIGGER %I ON %s', t.tgname, t.tgrelid::regclass);
END $$;

-- A table's owner can rename these, so they go by their argument.
CREATE VIEW sluice.key_triggers AS
SELECT oid, tgrelid, tgname, tgenabled, tgconstraint, encode(substr(tgargs, 1, 24), 'escape') AS key, tgargs LIKE '%\000filling\000'::bytea AS fills
FROM pg_trigger WHERE tgfoid = 'pg_sluice.watch'::regproc;

CREATE FUNCTION sluice.empty_keys(ids text[], token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  EXECUTE 'TRUNCATE ' || (SELECT string_agg(pg_sluice.entries(id), ', ') FROM unnest(ids) id);
  UPDATE pg_trigger SET tgenabled = 'A' WHERE (tgrelid, tgname) IN (SELECT tgrelid, tgname FROM sluice.key_triggers WHERE key = ANY (ids) AND tgenabled = 'D');
  -- This makes the backend read the tables' triggers again.
  UPDATE pg_class SET relname = relname WHERE oid IN (SELECT tgrelid FROM sluice.key_triggers WHERE key = ANY (ids));
END $$;

-- In this and the next three, the replication role spares each command the event triggers.
CREATE FUNCTION sluice.forget_key(id text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
DECLARE
  made regprocedure;
BEGIN
  PERFORM sluice.authorize(token);
  DELETE FROM sluice.astray WHERE key = id;
  PERFORM pg_sluice.mute(tgconstraint, false) FROM sluice.key_triggers WHERE key = id AND tgconstraint <> 0;
  PERFORM pg_sluice.drop_trigger(oid) FROM sluice.key_triggers WHERE key = id;
  DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = to_regclass(pg_sluice.entries(id)) AND deptype = 'e';
  DELETE FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid IN (SELECT pg_sluice.key_functions(id)) AND deptype = 'e';
  FOR made IN SELECT pg_sluice.key_functions(id) LOOP
    EXECUTE 'DROP FUNCTION ' || made;
  END LOOP;
  EXECUTE 'DROP TABLE IF EXISTS ' || pg_sluice.entries(id);
END $$;

-- Gives a key these triggers in place of those that it has. That locks the table against writers.
-- Parsing the conditions runs no user's code, for a key that is not described as unfit.
CREATE FUNCTION sluice.set_key_triggers(target regclass, id text, index name, triggers jsonb, token bytea) RETURNS void
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica
  SET standard_conforming_strings = on SET array_nulls = on SET transform_null_equals = off SET intervalstyle = 'postgres' AS $$
DECLARE
  deferrable_constraint CONSTANT oid := (SELECT constraint_oid FROM sluice.global_indexes JOIN pg_class i ON i.oid = indexrelid
    WHERE indrelid = target AND relname = index AND condeferrable);
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM pg_sluice.drop_trigger(oid) FROM sluice.key_triggers WHERE key = id;
  PERFORM pg_sluice.add_trigger(target, id, "Name", "Event", nullif("Condition", ''), "Later", deferrable_constraint, true)
    FROM jsonb_to_recordset(triggers) AS t ("Name" text, "Event" text, "Condition" text, "Later" text);
  -- The shard's own check could meet a stray, and the entries find all duplicates.
  PERFORM pg_sluice.mute(deferrable_constraint, true) WHERE deferrable_constraint IS NOT NULL;
END $$;

-- Also gives it a table with no entries. It returns the size of the user's table.
CREATE FUNCTION sluice.watch_key(target regclass, id text, index name, triggers jsonb, columns text, token bytea) RETURNS bigint
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.forget_key(id, token);
  PERFORM sluice.set_key_triggers(target, id, index, triggers, token);
  EXECUTE format('CREATE TABLE %s (%s) USING heap', pg_sluice.entries(id), columns);
  PERFORM pg_sluice.make_key_functions(id), sluice.give_identities();
  -- pg_dump leaves out the members of an extension.
  INSERT INTO pg_depend SELECT 'pg_class'::regclass, to_regclass(pg_sluice.entries(id)), 0, tableoid, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
  RETURN pg_relation_size(target);
END $$;

-- Gives a key that has just been watched the entries of one that is about to be forgotten.
CREATE FUNCTION sluice.pass_entries(giver text, heir text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
BEGIN
  PERFORM sluice.authorize(token);
  DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = to_regclass(pg_sluice.entries(heir)) AND deptype = 'e';
  EXECUTE format('DROP TABLE %s; ALTER TABLE %s RENAME TO %I; ALTER INDEX sluice.%I RENAME TO %I',
    pg_sluice.entries(heir), pg_sluice.entries(giver), 'entries_' || heir, 'entries_' || giver || '_pkey', 'entries_' || heir || '_pkey');
END $$;

-- Notes the rows that a table has. The query gives an array for each, with the last four arguments of pg_sluice.note.
CREATE FUNCTION sluice.note_rows(target regclass, id text, change integer, query text, token bytea) RETURNS void
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica
  SET standard_conforming_strings = on SET array_nulls = on SET transform_null_equals = off SET intervalstyle = 'postgres' AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.open_stage(token);
  PERFORM sluice.run_as_owner(target, format('INSERT INTO sluice.stage (line) %s; SELECT NULL', query), 'pg_catalog');
  PERFORM count(pg_sluice.note(id, change, v[1], v[2], v[3], nullif(v[4:], '{}'))) FROM (SELECT line::text[] FROM sluice.stage OFFSET 0) AS rows (v);
  PERFORM sluice.close_stage(token);
END $$;

-- Whether ALTER TABLE would be let through: it is not while triggers have yet to fire, and a rewrite is not if the row type is stored.
CREATE FUNCTION sluice.can_alter(target regclass, rewrites boolean, token bytea) RETURNS boolean
  LANGUAGE plpgsql :PRIVILEGED SET session_replication_role = replica AS $$
BEGIN
  PERFORM sluice.authorize(token);
  BEGIN
    EXECUTE format('ALTER TABLE ONLY %s ALTER ctid SET STATISTICS 1', target);
  EXCEPTION WHEN object_in_use THEN
    RETURN false;
  WHEN feature_not_supported THEN -- it has come as far as the column
  END;
  RETURN NOT rewrites OR NOT EXISTS (
    WITH RECURSIVE users (class, id) AS (
      SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE oid = target
      UNION SELECT classid, objid FROM users JOIN pg_depend ON (refclassid, refobjid) = (class, id) WHERE classid IN ('pg_type'::regclass, 'pg_class'::regclass))
    SELECT FROM users JOIN pg_class c ON (c.tableoid, c.oid) = (class, id) WHERE relkind NOT IN ('c', 'v'));
END $$;

-- Names a table's global keys whose triggers have yet to fire. PostgreSQL shows that only by firing them, which is undone.
-- SET CONSTRAINTS goes by names, so a key with a namesake is left out.
CREATE FUNCTION sluice.pending_keys(target text, token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  key text;
  pending text[];
BEGIN
  PERFORM sluice.authorize(token);
  FOR key IN SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint k
    WHERE conrelid = to_regclass(target) AND contype <> 'f' AND oid IN (SELECT tgconstraint FROM sluice.key_triggers WHERE tgrelid = conrelid) AND condeferrable
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conname, connamespace) = (k.conname, k.connamespace) AND oid <> k.oid)
  LOOP
    BEGIN
      PERFORM set_config('sluice.key_fired', '', true);
      EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', key);
      IF sluice.backend_setting('sluice.key_fired', true) = 'on' THEN
        pending := pending || key;
      END IF;
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
    END;
  END LOOP;
  RETURN array_to_string(pending, ', ');
END $$;

-- The label of a scaffold on shard 0 has the name that its key is to get; see ddl/fillkey.go.
CREATE FUNCTION sluice.mark_filling(target oid, scaffold text, name text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  IF EXISTS (SELECT FROM pg_class WHERE oid = target) THEN
    EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', target::regclass);
  END IF;
  DELETE FROM pg_seclabel WHERE provider = 'sluice filling' AND objoid IN (SELECT indexrelid FROM pg_index WHERE indrelid = target);
  INSERT INTO pg_seclabel SELECT indexrelid, 'pg_class'::regclass, 0, 'sluice filling', name FROM pg_index WHERE indexrelid = to_regclass(nullif(scaffold, ''));
  -- This has the table described again.
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

CREATE FUNCTION sluice.is_filling(target oid, token bytea) RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN EXISTS (SELECT FROM sluice.objects WHERE key = 'r' || target AND description @> '{"GlobalKeys": [{"Filling": true}]}');
END $$;

-- Like note_rows, but it changes no catalog. The query gives one array of all those arrays.
CREATE FUNCTION sluice.note_pages(target text, id text, query text, token bytea) RETURNS TABLE (file oid, pages bigint)
  LANGUAGE plpgsql :PRIVILEGED SET row_security = off
  SET standard_conforming_strings = on SET array_nulls = on SET transform_null_equals = off SET intervalstyle = 'postgres' AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM count(pg_sluice.note(id, 1, v[1], v[2], v[3], NULL))
    FROM (SELECT unnest(pg_sluice.as_owner(target::regclass, query, NULL, 'pg_catalog, pg_temp'))::text[] OFFSET 0) AS rows (v);
  RETURN QUERY SELECT pg_relation_filenode(target::regclass), pg_relation_size(target::regclass) / current_setting('block_size')::bigint;
END $$;

-- DROP TRIGGER would keep readers out too.
CREATE FUNCTION sluice.end_filling(target regclass, id text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', target);
  WITH gone AS (DELETE FROM pg_trigger WHERE oid IN (SELECT oid FROM sluice.key_triggers WHERE key = id AND fills) RETURNING oid)
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid IN (TABLE gone);
  DELETE FROM pg_seclabel WHERE provider = 'sluice filling' AND objoid IN (SELECT indexrelid FROM pg_index WHERE indrelid = target);
  UPDATE pg_class SET relname = relname WHERE oid = target;
END $$;

-- After a split, a key's index still has the other half's rows, whose values may have been given up since. So until those are
-- deleted it lets duplicates pass, as the index of a deferred constraint does, and the entries alone find them.
CREATE FUNCTION sluice.allow_for_strays() RETURNS void LANGUAGE sql AS $$
  UPDATE pg_index i SET indimmediate = NOT strays FROM sluice.layout, sluice.global_indexes g
  WHERE g.indexrelid = i.indexrelid AND i.indimmediate = strays AND NOT condeferrable;
  SELECT pg_sluice.mute_publications(strays) FROM sluice.layout;
$$;

-- Why the values of an index cannot be compared by their digests, or NULL. The gateway knows which types can.
CREATE FUNCTION sluice.unfit_key(index oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT CASE
    WHEN condeferrable AND tree <> '' THEN 'is deferrable and has an expression or a predicate'
    WHEN EXISTS (SELECT FROM pg_operator o WHERE o.oid = ANY (conexclop) AND (o.oid >= 16384 OR oprname <> '=' AND oprcode <> 'range_overlaps'::regproc))
      THEN 'has another operator than = and the && of ranges'
    WHEN EXISTS (SELECT FROM pg_collation WHERE oid = ANY (indcollation) AND NOT collisdeterministic) THEN 'has a collation that lets different strings be equal'
    WHEN tree ~ ':varattno 0 ' THEN 'uses a whole row'
    -- PostgreSQL prints these without their operators, and would read others back.
    WHEN tree ~ '[{](DISTINCTEXPR|NULLIFEXPR|CASETESTEXPR|ROWCOMPAREEXPR|ROWCOMPARE) '
      AND EXISTS (SELECT FROM regexp_matches(tree, ':opnos? [(o ]*([0-9 ]+)', 'g') used, string_to_table(trim(used[1]), ' ') number WHERE number::oid >= 16384)
      THEN 'has an extension''s operator beside IS DISTINCT FROM, NULLIF, a simple CASE or a comparison of rows'
    -- Reading one may run a domain's check.
    WHEN EXISTS (SELECT FROM regexp_matches(tree, ':consttype ([0-9]{5,10}) ', 'g') used JOIN pg_type t ON t.oid = used[1]::oid
      JOIN pg_type part ON part.oid IN (t.oid, t.typelem) WHERE part.typtype NOT IN ('b', 'e')) THEN 'has a constant that is a row, a range or an array of a domain'
  END FROM sluice.global_indexes, concat(indexprs, indpred) AS tree WHERE indexrelid = index;
$$;

-- A key's id follows from all that decides its entries. The gateway builds a key that has a new one.
CREATE FUNCTION sluice.describe_global_keys(target oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(jsonb_build_object('ID', id, 'Name', coalesce(filling.label, relname), 'Filling', nullif(filling.label IS NOT NULL, false), 'Parts', parts, 'Predicate', pg_get_expr(indpred, target),
      'NullsEqual', indnullsnotdistinct, 'Unfit', sluice.unfit_key(indexrelid), 'Violated', (SELECT true FROM sluice.astray WHERE key = id),
      'Calls', (SELECT array_agg(DISTINCT p.oid::bigint) FROM regexp_matches(concat(indexprs, indpred), ':(?:op)?funcid ([0-9]{5,10}) ', 'g') called
        JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')),
      'Exclusion', nullif(indisexclusion, false), 'Deferrable', nullif(condeferrable, false),
      'Outdated', (SELECT bool_or(tgname = concat('Key_sluice_', id, '_update')) OR NULL FROM sluice.key_triggers WHERE tgrelid = target AND key = id),
      'Built', relkind = 'I' OR (SELECT count(*) = 4 FROM sluice.key_triggers WHERE tgrelid = target AND key = id AND tgenabled = 'A' AND NOT fills))
    ORDER BY indexrelid) -- as PostgreSQL checks them
  FROM sluice.global_indexes JOIN pg_class i ON i.oid = indexrelid
  LEFT JOIN pg_seclabel filling ON objoid = indexrelid AND provider = 'sluice filling' AND sluice.is_scaffold(relname), LATERAL (
    SELECT jsonb_agg(jsonb_build_object('SQL', pg_get_indexdef(indexrelid, n + 1, false), 'Label', pg_get_indexdef(indexrelid, n + 1, true),
        'Column', indkey[n], 'Type', coalesce((SELECT b.typname FROM pg_type b WHERE b.oid = base AND base < 16384
          AND t.typname IN ('anyarray', 'anyrange') AND oprname IS DISTINCT FROM '&&'), typname),
        'Enum', CASE WHEN typname = 'anyenum' THEN base::bigint END,
        'Range', (SELECT r.typname FROM pg_type r WHERE r.oid = base AND base < 16384 AND oprname = '&&')) ORDER BY n) AS parts,
      string_agg(concat_ws(' ', indkey[n], typname, source.atttypid, oprname, CASE WHEN condeferrable THEN source.attname END), ' ' ORDER BY n) AS columns
    FROM generate_series(0, indnkeyatts - 1) n JOIN pg_opclass o ON o.oid = indclass[n] JOIN pg_type t ON t.oid = opcintype
    JOIN pg_attribute stored ON (stored.attrelid, stored.attnum) = (indexrelid, n + 1)
    LEFT JOIN pg_attribute source ON (source.attrelid, source.attnum) = (target, indkey[n])
    LEFT JOIN pg_operator op ON op.oid = conexclop[n + 1], sluice.base_type(coalesce(source.atttypid, stored.atttypid), -1)
  ) p, LATERAL (
    SELECT left(replace(pg_sluice.digest(concat_ws(';', target, shard_key_type, columns, indnullsnotdistinct,
      CASE WHEN condeferrable THEN concat(constraint_oid, condeferred, shard_key) END, -- such a trigger has the columns' names
      regexp_replace(concat(indexprs, ';', indpred), ':(location|list_start|list_end) -?[0-9]+', '', 'g')))::text, '-', ''), 24) AS id
  ) named
  WHERE indrelid = target AND (filling.label IS NOT NULL OR NOT (sluice.is_scaffold(relname) AND (relname ^@ 'sluice_building_' OR NOT indisvalid))));
END $$;

REVOKE EXECUTE ON FUNCTION sluice.allow_for_strays, sluice.unfit_key, sluice.describe_global_keys FROM PUBLIC;
