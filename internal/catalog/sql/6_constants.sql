-- PostgreSQL lets a field's type be altered under a stored constant, and then takes its bytes for the new type. Printing that can
-- crash it. So DDL refuses such a change, and an upgrade mends what earlier releases let pass.

-- All stored expressions but PostgreSQL's own, each with the column that has it and the one that has its object's OID.
-- A partition's bounds are left out, since their types cannot be altered.
CREATE FUNCTION pg_sluice.stored_trees() RETURNS TABLE (catalog regclass, field name, key name, id oid, tree text, object text) LANGUAGE plpgsql AS $$
BEGIN
  FOR catalog, field, key IN SELECT c.oid, t.attname, k.attname
    FROM pg_attribute t JOIN pg_attribute k ON (k.attrelid, k.attnum) = (t.attrelid, 1) JOIN pg_class c ON c.oid = t.attrelid
    WHERE c.oid < 16384 AND relkind = 'r' AND t.atttypid = 'pg_node_tree'::regtype AND t.attname <> 'relpartbound'
  LOOP
    RETURN QUERY EXECUTE format('SELECT $1, $2, $3, %I, %I::text, pg_describe_object($4, %1$I, 0) FROM %3$s WHERE %1$I >= 16384 AND %2$I IS NOT NULL', key, field, catalog)
      USING catalog, field, key, CASE key WHEN 'oid' THEN catalog ELSE 'pg_class' END;
  END LOOP;
END $$;

CREATE FUNCTION pg_sluice.has_same_bytes(was oid, now oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN was = now OR EXISTS (SELECT FROM pg_cast WHERE (castsource, casttarget, castmethod) = (was, now, 'b'));

-- Refuses if a stored constant holds one of some row types, whose fields have been altered.
CREATE FUNCTION pg_sluice.refuse_constants(altered oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF altered = '{}' THEN
    RETURN;
  END IF;
  -- Arrays, domains, ranges and rows depend on the types of their parts, and so does an expression on those of its constants.
  altered := ARRAY(WITH RECURSIVE wholes (type) AS (SELECT unnest(altered)
      UNION SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END FROM wholes, LATERAL (
        SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = type AND classid IN ('pg_type'::regclass, 'pg_class'::regclass) OFFSET 0) d)
    TABLE wholes);
  IF EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (altered) AND deptype = 'n') THEN
    PERFORM sluice.refuse(format('%s has a constant that the new type would make unreadable', object), 'Drop it first, or write the constant as ROW(...).')
      FROM pg_sluice.stored_trees() WHERE tree ~ format('\{CONST :consttype (%s) [^}]* :constisnull false ', array_to_string(altered, '|'));
  END IF;
END $$;

-- Compares some row types with their last descriptions.
CREATE FUNCTION pg_sluice.keep_constants(types oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM pg_sluice.refuse_constants(ARRAY(SELECT t.oid FROM pg_type t, LATERAL (SELECT description FROM sluice.objects WHERE key = 't' || t.oid OFFSET 0) o,
      ROWS FROM (jsonb_array_elements_text(description -> 'FieldNames'), jsonb_array_elements_text(description -> 'Fields')) AS was (name, type),
      LATERAL (SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attname = was.name::name OFFSET 0) a
    WHERE t.oid = ANY (types) AND typtype = 'c' AND atttypid <> was.type::oid AND NOT pg_sluice.has_same_bytes(was.type::oid, atttypid)));
END $$;

-- A block goes on after its command, and no description has what it has made or renamed. So there each command is checked, as is a rewrite before it computes anything.
CREATE FUNCTION pg_sluice.guard_fields() RETURNS event_trigger LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  IF sluice.changing() IS DISTINCT FROM 'block' THEN
    RETURN;
  ELSIF tg_event = 'ddl_command_start' THEN
    INSERT INTO sluice.used_fields SELECT attrelid, attnum, t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
      WHERE t.oid >= 16384 AND typnamespace <> 'sluice'::regnamespace
        AND EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, typarray) AND deptype = 'n' OFFSET 0)
    ON CONFLICT DO NOTHING;
    RETURN;
  END IF;
  PERFORM pg_sluice.refuse_constants(ARRAY(SELECT row_type FROM sluice.used_fields JOIN pg_attribute ON (attrelid, attnum) = (relation, number)
    WHERE NOT attisdropped AND NOT pg_sluice.has_same_bytes(type, atttypid)));
  DELETE FROM sluice.used_fields WHERE tg_event = 'ddl_command_end';
END $$;

DO $$
DECLARE
  event text;
BEGIN
  FOR event IN SELECT * FROM unnest('{ddl_command_start, table_rewrite, ddl_command_end}'::text[]) e WHERE 'sluice_guard_fields_' || e NOT IN (SELECT evtname FROM pg_event_trigger) LOOP
    EXECUTE format('CREATE EVENT TRIGGER sluice_guard_fields_%s ON %1$s WHEN TAG IN (''ALTER TABLE'', ''ALTER TYPE'') EXECUTE FUNCTION pg_sluice.guard_fields()', event);
    EXECUTE format('ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_guard_fields_%s', event);
  END LOOP;
END $$;

-- Stands in for one that cannot be read.
CREATE FUNCTION sluice.lost_constant(sample anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE data_exception USING MESSAGE = pg_catalog.format('a stored constant of type %s was lost when the type of a field was altered', pg_catalog.pg_typeof(sample)),
    HINT = 'Define the default, view, check, policy or index again.';
END $$;

CREATE FUNCTION pg_sluice.without_lost_constants(tree text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  m text[];
BEGIN
  FOR m IN SELECT DISTINCT regexp_matches(tree, '((\{CONST :consttype (\d{5,}) :consttypmod -?\d+ :constcollid (\d+) :constlen -1 :constbyval false) :constisnull false [^}]*\})', 'g') LOOP
    BEGIN
      PERFORM pg_get_expr(sluice.node_tree(textout(m[1])), 0);
    EXCEPTION WHEN OTHERS THEN
      IF SQLSTATE !~ '^(0A|22|42|54|XX000)' THEN -- the fault may pass
        RAISE;
      END IF;
      tree := replace(tree, m[1], format('{FUNCEXPR :funcid %s :funcresulttype %s :funcretset false :funcvariadic false :funcformat 0 :funccollid %s :inputcollid %3$s '
        ':args (%s :constisnull true :location -1 :constvalue <>}) :location -1}', 'sluice.lost_constant'::regproc::oid, m[3], m[4], m[2]));
    END;
  END LOOP;
  RETURN tree;
END $$;

-- In an earlier release a tree could get the OID of one of PostgreSQL's own signal functions, which now have other names.
CREATE FUNCTION pg_sluice.with_open_signals(tree text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN replace(replace(tree, ':funcid ' || 'backend_pg_cancel_backend'::regproc::oid || ' ', ':funcid ' || 'pg_cancel_backend'::regproc::oid || ' '),
    ':funcid ' || 'backend_pg_terminate_backend'::regproc::oid || ' ', ':funcid ' || 'pg_terminate_backend'::regproc::oid || ' ');
END $$;

-- Applies those two to all stored expressions, before anything prints one. It returns the objects that have lost a constant.
CREATE FUNCTION sluice.mend_expressions(token bytea) RETURNS SETOF text LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  stored record;
  kept text;
  changed boolean := false;
BEGIN
  PERFORM sluice.authorize(token);
  FOR stored IN SELECT * FROM pg_sluice.stored_trees() LOOP
    kept := pg_sluice.without_lost_constants(stored.tree);
    IF kept <> stored.tree THEN
      RETURN NEXT stored.object;
    END IF;
    kept := pg_sluice.with_open_signals(kept);
    IF kept <> stored.tree THEN
      EXECUTE format('UPDATE %s SET %I = sluice.node_tree(textout($1)) WHERE %I = $2', stored.catalog, stored.field, stored.key) USING kept, stored.id;
      changed := true;
    END IF;
  END LOOP;
  -- This makes backends read the relations' definitions again.
  UPDATE pg_class SET relname = relname WHERE changed AND oid >= 16384 AND pg_sluice.is_user_schema(relnamespace);
END $$;
