-- Placement is stored as security labels of the provider sluice. PostgreSQL drops a label with its
-- object and keeps it through renames, and pg_dump writes it out right after the object's definition.
--
--   column     shard key
--   table      reference
--   function   one key | one key in argument N

CREATE VIEW sluice.labels AS SELECT objoid, classoid, objsubid, label FROM pg_seclabel WHERE provider = 'sluice';

CREATE VIEW sluice.shard_keys AS
SELECT objoid AS relation, attnum, attname, atttypid FROM sluice.labels
JOIN pg_attribute ON attrelid = objoid AND attnum = objsubid WHERE label = 'shard key';

CREATE FUNCTION sluice.put_label(class regclass, object oid, part integer, label text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM pg_seclabel WHERE (objoid, classoid, objsubid, provider) = (object, class::oid, part, 'sluice');
  INSERT INTO pg_seclabel VALUES (object, class, part, 'sluice', label);
END $$;

CREATE FUNCTION sluice.check_declaration(owner oid, object text, caller name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT changing FROM sluice.schema_version) IS NULL THEN
    PERFORM sluice.refuse('distribution cannot be changed from inside a function or a query', 'Call it from the client, or in a DO block.');
  END IF;
  IF pg_has_role(caller, owner, 'USAGE') IS NOT TRUE THEN
    RAISE insufficient_privilege USING MESSAGE = 'must be owner of ' || object;
  END IF;
END $$;

-- A rehearsal only changes labels, so the table's users need not wait for it.
CREATE FUNCTION pg_sluice.lock_placed(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF sluice.changing() <> 'rehearsal' THEN
    EXECUTE format('LOCK TABLE %s', target);
  END IF;
END $$;

-- Makes a plain table distributed by key or, without one, a reference table. The gateway then moves its rows.
CREATE FUNCTION pg_sluice.place_table(target regclass, key text, restoring boolean, caller name)
RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  relation pg_class := (SELECT c FROM pg_class c WHERE oid = target);
  part integer := 0;
BEGIN
  PERFORM sluice.check_declaration(relation.relowner, 'table ' || target, caller);
  IF relation.relkind NOT IN ('r', 'p') THEN
    RAISE wrong_object_type USING MESSAGE = format('"%s" is not a table', relation.relname);
  END IF;
  PERFORM pg_sluice.lock_placed(target);
  IF key IS NOT NULL THEN
    SELECT attnum INTO part FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped
      AND (attname = key OR quote_ident(attname) = key OR attname = lower(key)) ORDER BY attname <> key LIMIT 1;
    IF NOT FOUND THEN
      RAISE undefined_column USING MESSAGE = format('column "%s" of relation "%s" does not exist', key, relation.relname);
    END IF;
  END IF;
  -- A restored child has inherited the label that the dump then gives it.
  IF EXISTS (SELECT FROM sluice.labels WHERE objoid = target AND classoid = 'pg_class'::regclass AND NOT (restoring AND objsubid = part)) THEN
    RAISE invalid_table_definition USING MESSAGE = format('table "%s" is already distributed', relation.relname);
  END IF;
  PERFORM sluice.put_label('pg_class', target, part, CASE WHEN key IS NULL THEN 'reference' ELSE 'shard key' END);
END $$;

CREATE FUNCTION sluice.place_table(target regclass, key text, restoring boolean DEFAULT false) RETURNS void LANGUAGE sql
  RETURN pg_sluice.place_table(target, key, restoring, current_user);

CREATE FUNCTION pg_sluice.place_function(target regprocedure, key text, caller name) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  routine pg_proc := (SELECT p FROM pg_proc p WHERE oid = target);
  argument integer := substring(key FROM '^\$(\d{1,3})$');
BEGIN
  PERFORM sluice.check_declaration(routine.proowner, 'function ' || target, caller);
  argument := coalesce(argument, array_position(sluice.input_names(routine.proargnames, routine.proargmodes), key));
  IF key IS NOT NULL AND (argument BETWEEN 1 AND routine.pronargs) IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE = format('function %s has no argument "%s"', target, key);
  END IF;
  PERFORM sluice.put_label('pg_proc', target, 0, 'one key' || coalesce(' in argument ' || argument, ''));
END $$;

CREATE FUNCTION sluice.place_function(target regprocedure, key text) RETURNS void LANGUAGE sql RETURN pg_sluice.place_function(target, key, current_user);

CREATE FUNCTION sluice.input_names(names text[], modes "char"[]) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN ARRAY(SELECT name FROM unnest(names, modes) AS a (name, mode) WHERE coalesce(mode, 'i') IN ('i', 'b', 'v'));

-- In pg_catalog these are on every search path. All tables are colocated and there is one range a
-- shard, so Citus's further arguments change nothing.
CREATE FUNCTION pg_catalog.create_distributed_table(table_name regclass, distribution_column text,
  distribution_type text DEFAULT 'hash', colocate_with text DEFAULT 'default', shard_count integer DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF distribution_type IS DISTINCT FROM 'hash' OR distribution_column IS NULL THEN
    PERFORM sluice.refuse('tables can only be distributed by the hash of a column', 'Name a column, and leave distribution_type out.');
  END IF;
  PERFORM sluice.place_table(table_name, distribution_column);
END $$;

CREATE FUNCTION pg_catalog.create_reference_table(table_name regclass) RETURNS void LANGUAGE sql
  RETURN sluice.place_table(table_name, NULL, false);

-- Makes a table plain, with its partitions and children. The gateway moves their rows once the statement has placed them.
CREATE FUNCTION pg_sluice.unplace_table(target regclass, caller name) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  family oid[];
BEGIN
  PERFORM sluice.check_declaration((SELECT relowner FROM pg_class WHERE oid = target), 'table ' || target, caller);
  IF sluice.changing() NOT IN ('statement', 'rehearsal') THEN
    PERFORM sluice.refuse('a placement cannot be changed from inside a block, a function or a query', 'Call it in a SELECT of its own.');
  END IF;
  PERFORM sluice.refuse(format('%s must be placed in the same way as its parent %s', target, inhparent::regclass), 'Change the parent; its partitions and children follow.')
    FROM pg_inherits WHERE inhrelid = target;
  PERFORM pg_sluice.lock_placed(target);
  family := ARRAY(WITH RECURSIVE tree (member) AS (SELECT target::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member) TABLE tree);
  DELETE FROM pg_seclabel WHERE objoid = ANY (family) AND classoid = 'pg_class'::regclass AND provider = 'sluice';
  IF NOT FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('table %s is not distributed', target);
  END IF;
  PERFORM pg_sluice.drop_trigger(oid) FROM pg_trigger WHERE tgrelid = ANY (family) AND tgfoid = 'sluice.misplaced'::regproc AND sluice.changing() <> 'rehearsal';
END $$;

CREATE FUNCTION sluice.unplace_table(target regclass) RETURNS void LANGUAGE sql RETURN pg_sluice.unplace_table(target, current_user);

-- Foreign keys hold under any placement, so nothing cascades.
CREATE FUNCTION pg_catalog.undistribute_table(table_name regclass, cascade_via_foreign_keys boolean DEFAULT false, force boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM sluice.unplace_table(table_name), sluice.note_force(force);
END $$;

CREATE FUNCTION pg_catalog.alter_distributed_table(table_name regclass, distribution_column text DEFAULT NULL, shard_count integer DEFAULT NULL,
  colocate_with text DEFAULT NULL, cascade_to_colocated boolean DEFAULT NULL, force boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF distribution_column IS NOT NULL THEN
    PERFORM sluice.unplace_table(table_name), sluice.place_table(table_name, distribution_column), sluice.note_force(force);
  END IF;
END $$;

CREATE FUNCTION pg_catalog.create_distributed_table_concurrently(table_name regclass, distribution_column text, distribution_type text DEFAULT 'hash',
  colocate_with text DEFAULT 'default', shard_count integer DEFAULT NULL, force boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM create_distributed_table(table_name, distribution_column, distribution_type), sluice.note_force(force);
END $$;

CREATE FUNCTION pg_catalog.create_distributed_function(function_name regprocedure, distribution_arg_name text DEFAULT NULL,
  colocate_with text DEFAULT 'default', force_delegation boolean DEFAULT NULL) RETURNS void LANGUAGE sql
  RETURN sluice.place_function(function_name, distribution_arg_name);

-- Partitions and children get their parent's placement, and keep it when detached.
CREATE FUNCTION pg_sluice.inherit_placement(touched oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOOP
    PERFORM sluice.put_label('pg_class', inhrelid, coalesce((SELECT attnum FROM pg_attribute WHERE attrelid = inhrelid
      AND attname = (SELECT attname FROM pg_attribute WHERE attrelid = inhparent AND attnum = l.objsubid::smallint)), 0), l.label)
    FROM (SELECT * FROM pg_inherits WHERE inhrelid = ANY (touched)
      AND NOT EXISTS (SELECT FROM sluice.labels WHERE objoid = inhrelid AND classoid = 'pg_class'::regclass OFFSET 0) OFFSET 0) unplaced,
    LATERAL (SELECT * FROM sluice.labels WHERE objoid = inhparent AND classoid = 'pg_class'::regclass OFFSET 0) l;
    EXIT WHEN NOT FOUND;
  END LOOP;
END $$;

-- EXCEPTION WHEN OTHERS does not catch this error. The gateway gives it the code of a refusal.
CREATE FUNCTION sluice.reject_misplaced(relation name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE assert_failure USING SCHEMA = 'sluice',
    MESSAGE = pg_catalog.format('a function or trigger gave a row of %I a shard key that belongs on another shard', relation),
    HINT = 'A function may only write rows with the key that it runs for. Set keys in the statement itself.';
END $$;

CREATE FUNCTION sluice.misplaced() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  -- That trigger has evicted the row, or else rejected it.
  PERFORM sluice.reject_misplaced(tg_table_name) WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_trigger
    WHERE pg_catalog.oideq(tgrelid, tg_relid) AND tgisinternal AND pg_catalog.chareq(tgenabled, 'O') AND pg_catalog.starts_with(tgname, ' sluice leaves at once'));
  RETURN NULL;
END $$;

CREATE FUNCTION sluice.base_type(type oid, modifier integer, OUT base oid, OUT base_modifier integer, OUT is_enum boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  t record;
BEGIN
  base := type;
  base_modifier := modifier;
  LOOP
    SELECT typtype, typbasetype, typtypmod INTO t FROM pg_catalog.pg_type WHERE oid = base;
    is_enum := t.typtype = 'e';
    EXIT WHEN t.typtype IS DISTINCT FROM 'd';
    base := t.typbasetype;
    base_modifier := greatest(base_modifier, t.typtypmod);
  END LOOP;
END $$;

-- The SQL for the shard of a key of the given type.
CREATE FUNCTION sluice.row_shard(key text, type oid) RETURNS text LANGUAGE sql STABLE
  RETURN format(CASE WHEN (sluice.base_type(type, -1)).is_enum THEN 'sluice.shard_of(sluice.enum_label(%s))' ELSE 'sluice.shard_of(%s)' END, key);

-- Makes a trigger whose condition has sluice.row_shard. That comes before the gateway has judged the type of a new shard key.
CREATE FUNCTION pg_sluice.create_hashing_trigger(statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statement;
EXCEPTION WHEN undefined_function THEN
  PERFORM sluice.refuse('a column of this type cannot be a shard key', 'Use an integer, numeric, text, citext, uuid, enum, date, timestamp, boolean or bytea column.');
END $$;

-- Rows that the gateway routes need no check. So only a table into which users' code can insert gets a
-- hidden trigger that checks each new row's shard. It is named after the key's type, and replaced when that changes.
-- Its name sorts before those of foreign keys' triggers, which would report a missing parent.
CREATE FUNCTION pg_sluice.guard_placement(touched oid[], written regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- New code, or a new view, may reach any table.
  anywhere CONSTANT boolean := 0 = ANY (touched) AND written && '{pg_proc, pg_trigger, pg_rewrite, pg_seclabel, pg_inherits, pg_class}';
  functions oid[];
  tables oid[];
  g record;
  guard oid;
BEGIN
  IF NOT (anywhere OR written && '{pg_seclabel, pg_inherits}'
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (touched) AND tgfoid = 'sluice.misplaced'::regproc AND 'pg_attribute'::regclass = ANY (written)))
  THEN
    RETURN;
  END IF;
  tables := ARRAY(SELECT objoid FROM sluice.labels WHERE anywhere AND label = 'shard key'
    UNION ALL SELECT objoid FROM sluice.labels WHERE NOT anywhere AND objoid = ANY (touched) AND label = 'shard key');
  IF tables = '{}' AND NOT anywhere THEN
    RETURN;
  END IF;
  functions := ARRAY(SELECT objoid FROM sluice.labels WHERE classoid = 'pg_proc'::regclass UNION SELECT tgfoid FROM pg_trigger WHERE NOT tgisinternal);
  FOR g IN
    WITH RECURSIVE code AS MATERIALIZED (
      SELECT lower(coalesce(pg_get_function_sqlbody(oid), sluice.own_text(prosrc))) AS source,
        EXISTS (SELECT FROM sluice.labels WHERE objoid = oid AND classoid = 'pg_proc'::regclass OFFSET 0) AS declared FROM pg_proc WHERE oid = ANY (functions)
    ), ways (relation, way) AS (
      -- A write also reaches a table through its parents, and through views.
      SELECT relation, relation FROM unnest(tables) relation WHERE functions <> '{}'
      UNION SELECT relation, next FROM ways, LATERAL (
        SELECT inhparent FROM pg_inherits WHERE inhrelid = way
        UNION ALL SELECT (SELECT ev_class FROM pg_rewrite WHERE oid = objid) FROM pg_depend
          WHERE refclassid = 'pg_class'::regclass AND refobjid = way AND classid = 'pg_rewrite'::regclass) AS n (next)
    ), wanted AS (
      SELECT relation, ('Placement_sluice_of_' || atttypid)::name AS tgname, attname, atttypid FROM (
        SELECT relation FROM ways, LATERAL (SELECT lower(relname) FROM pg_class WHERE oid = way AND relkind IN ('r', 'p', 'v') OFFSET 0) AS c (name)
          WHERE EXISTS (SELECT FROM code WHERE strpos(source, name) > 0 OR declared AND source ~ '\mexecute\M')
        UNION SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY (tables) AND tgtype & 7 = 7 AND tgfoid <> 'pg_sluice.cue'::regproc) reached,
      LATERAL (SELECT attname, atttypid FROM sluice.shard_keys k WHERE k.relation = reached.relation
        AND (SELECT relkind = 'r' FROM pg_class WHERE oid = reached.relation) OFFSET 0) key
    ), present AS (SELECT tgrelid AS relation, tgname, oid FROM pg_trigger WHERE tgrelid = ANY (tables || touched) AND tgfoid = 'sluice.misplaced'::regproc)
    SELECT relation::regclass, tgname, attname, atttypid, oid FROM wanted FULL JOIN present USING (relation, tgname)
    WHERE attname IS NULL OR oid IS NULL
  LOOP
    IF g.oid IS NOT NULL THEN
      EXECUTE format('DROP TRIGGER %I ON %s', g.tgname, g.relation);
      CONTINUE;
    END IF;
    PERFORM pg_sluice.create_hashing_trigger(format('CREATE TRIGGER %I AFTER INSERT ON %s FOR EACH ROW WHEN (%s <> %s) EXECUTE FUNCTION sluice.misplaced()',
      g.tgname, g.relation, sluice.row_shard('NEW.' || quote_ident(g.attname), g.atttypid), sluice.own_shard()));
    UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = g.relation AND tgname = g.tgname RETURNING oid INTO guard;
    -- The guard must not stand in the way of ALTER COLUMN.
    DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = guard AND deptype = 'n';
  END LOOP;
END $$;

-- Between these two calls rows can be copied exactly. The copying itself runs as the user, since it evaluates the table's constraints
-- and indexes. That code could write any table, so sluice.quiet_table keeps triggers from firing, and not the replication role.
-- A SET clause would undo the settings on return, so these qualify their names.
CREATE FUNCTION sluice.begin_move(token bytea) RETURNS void LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC
  SELECT sluice.authorize(token);
  SELECT set_config('sluice_move.' || name, current_setting(name), true), set_config(name, value, true)
  FROM (VALUES ('datestyle', 'ISO'), ('intervalstyle', 'postgres'), ('extra_float_digits', '3'), ('row_security', 'off'),
    ('array_nulls', 'on'), ('xmloption', 'content')) AS s (name, value);
END;

CREATE FUNCTION sluice.end_move(token bytea) RETURNS void LANGUAGE sql SECURITY DEFINER BEGIN ATOMIC
  SELECT sluice.authorize(token);
  SELECT set_config(name, current_setting('sluice_move.' || name), true)
  FROM unnest(ARRAY['datestyle', 'intervalstyle', 'extra_float_digits', 'row_security', 'array_nulls', 'xmloption']) AS name;
END;
