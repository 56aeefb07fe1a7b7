-- The copies of a reference table must stay equal. See journal/compared-copies.md.
--
-- Where a write to a reference table cannot return its rows, the gateway asks each copy afterwards what it holds of them.

-- Lets everyone read all rows of a table, if a role may not. The caller must roll this back.
CREATE FUNCTION sluice.lay_open(schema name, relation name, reader name, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  target pg_class;
BEGIN
  PERFORM sluice.authorize(token);
  SELECT c.* INTO STRICT target FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = (schema, relation);
  UPDATE pg_namespace SET nspacl = coalesce(nspacl, acldefault('n', nspowner)) || makeaclitem(0, nspowner, 'USAGE', false)
    WHERE oid = target.relnamespace AND NOT has_schema_privilege(reader, oid, 'USAGE');
  UPDATE pg_class SET relrowsecurity = false, relacl = coalesce(relacl, acldefault('r', relowner)) || makeaclitem(0, relowner, 'SELECT', false)
    WHERE oid = target.oid AND (relrowsecurity OR NOT has_table_privilege(reader, oid, 'SELECT'));
END $$;

-- The sum of the hashes of those rows, whether or not the caller may read them. Planning may call a function in one of the table's
-- indexes, so the query runs as the caller and under the caller's search path, as the write did. It qualifies its names.
-- COPY FREEZE marks its rows as committed, but takes only a table that has none of another transaction.
CREATE FUNCTION sluice.written(schema name, relation name, token bytea, frozen boolean DEFAULT false) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  total pg_catalog.text;
BEGIN
  PERFORM sluice.lay_open(schema, relation, current_user, token);
  EXECUTE pg_catalog.format('SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(t.*)) COLLATE pg_catalog."C", 0::pg_catalog.int8)) FROM %I.%I t
    WHERE $1 OR sluice.is_own(t.tableoid, t.ctid, t.xmin)', schema, relation) INTO STRICT total USING frozen;
  total := COALESCE(total, '');
  RAISE SQLSTATE 'SL000';
EXCEPTION WHEN SQLSTATE 'SL000' THEN
  IF total IS NULL THEN -- it came from that function
    RAISE;
  END IF;
  RETURN total;
END $$;

-- Whatever was planned, each copy adds up what a transaction does to it, and the gateway compares the sums before the commit.
-- The setting sluice.copies holds a sum that has not been compared, and so follows savepoints. This is a trigger's condition.
CREATE FUNCTION pg_sluice.note_copy(change bigint, spelled text) RETURNS boolean LANGUAGE sql
  RETURN CASE WHEN sluice.shard_count() > 1 THEN set_config('sluice.copies',
    (coalesce(nullif(sluice.backend_setting('sluice.copies', true), '')::numeric, 0) + hashtextextended(spelled COLLATE "C", change))::text, true) IS NULL END;

-- It only marks those triggers, whose conditions are never true.
CREATE FUNCTION pg_sluice.sums_copies() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';

-- Gives each reference table those triggers. A deleted row counts by its primary key, so that one whose copies differ can go.
-- Their names say all that they depend on. Moves run as replicas, and so are not counted.
CREATE FUNCTION pg_sluice.watch_copies(touched oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  t record;
  made oid;
BEGIN
  FOR t IN WITH wanted AS (
      SELECT objoid AS relation, concat_ws(' ', ' sluice sums', event, version)::name AS tgname, event, change, coalesce(key, whole) AS fields
      FROM sluice.labels, (VALUES ('INSERT', 1, 'NEW.*'), ('UPDATE', 2, 'NEW.*'), ('DELETE', 3, 'OLD.*')) AS events (event, change, whole), LATERAL (
        SELECT 'ROW(' || string_agg(format('OLD.%I', attname), ', ' ORDER BY attnum) || ')', md5(string_agg(concat_ws(' ', attnum, atttypid, atttypmod, attcollation), ' ' ORDER BY attnum))
        FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
        WHERE indrelid = objoid AND indisprimary AND event = 'DELETE') AS k (key, version)
      WHERE objoid = ANY (touched) AND classoid = 'pg_class'::regclass AND label = 'reference' AND (SELECT relkind = 'r' FROM pg_class WHERE oid = objoid)
    ), present AS (SELECT tgrelid AS relation, tgname, oid FROM pg_trigger WHERE tgrelid = ANY (touched) AND tgfoid = 'pg_sluice.sums_copies'::regproc)
    SELECT relation::regclass, tgname, event, change, fields, oid FROM wanted FULL JOIN present USING (relation, tgname) WHERE event IS NULL OR oid IS NULL
  LOOP
    IF t.oid IS NOT NULL THEN
      PERFORM pg_sluice.drop_trigger(t.oid);
      CONTINUE;
    END IF;
    EXECUTE format('CREATE TRIGGER %I AFTER %s ON %s FOR EACH ROW WHEN (pg_sluice.note_copy(%s, pg_catalog.concat(%s))) EXECUTE FUNCTION pg_sluice.sums_copies()',
      t.tgname, t.event, t.relation, t.change, t.fields);
    UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = t.relation AND tgname = t.tgname RETURNING oid INTO made;
    -- It must not stand in the way of ALTER COLUMN.
    DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = made AND deptype = 'n';
  END LOOP;
END $$;

-- Returns the sum, and forgets it.
CREATE FUNCTION sluice.take_copies_sum(token bytea) RETURNS text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  total CONSTANT text := coalesce(sluice.backend_setting('sluice.copies', true), '');
BEGIN
  PERFORM sluice.authorize(token), set_config('sluice.copies', '', true);
  RETURN total;
END $$;

-- The node calls this before it commits or prepares a transaction that has run users' code.
CREATE FUNCTION sluice.require_compared() RETURNS void LANGUAGE sql
  RETURN CASE WHEN sluice.backend_setting('sluice.copies', true) <> '' THEN
    sluice.refuse('the transaction has written a copy of a reference table that was not compared with the others', 'Write the table in a statement of its own.') END;
