-- The part of an upgrade that all shards do in one transaction, which then describes every object anew. It
-- runs whenever any script has changed, so it must leave alone what is up to date. It may lock users' objects.
-- Its result is for pass_values on shard 0.
CREATE FUNCTION sluice.upgrade(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  interleaved jsonb := (SELECT jsonb_agg(objoid::regclass::text) FROM sluice.labels WHERE label LIKE 'interleaved %');
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.release SET described = installed;
  PERFORM sluice.restore_increment(objoid, label) FROM sluice.labels WHERE label LIKE 'interleaved %';
  DELETE FROM pg_seclabel WHERE provider = 'sluice' AND label LIKE 'interleaved %';
  PERFORM pg_sluice.seal_triggers(ARRAY(SELECT oid FROM sluice.key_triggers));
  PERFORM pg_sluice.make_derived(pg_sluice.everything(), pg_sluice.catalogs(), true);
  RETURN sluice.last_values(interleaved, token);
END $$;

-- Release 0.4.0 could publish a global key without a shard that a split had just made, which then never served. That shard is
-- behind in its version, lacks the key's index, and still takes the key for one that is being filled. Shard 0 tells it how things stand.
CREATE FUNCTION sluice.published_keys(token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN jsonb_build_object('version', (SELECT version FROM sluice.schema_version), 'filling', ARRAY(SELECT key FROM sluice.key_triggers WHERE fills),
    'indexes', (SELECT jsonb_object_agg(indexrelid::regclass, pg_get_indexdef(indexrelid)) FROM sluice.global_indexes WHERE indisvalid));
END $$;

CREATE FUNCTION sluice.catch_up(first jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  definition text;
BEGIN
  PERFORM sluice.authorize(token);
  UPDATE sluice.schema_version SET version = (first -> 'version')::bigint WHERE version < (first -> 'version')::bigint;
  IF FOUND THEN
    FOR definition IN SELECT value FROM jsonb_each_text(nullif(first -> 'indexes', 'null')) WHERE to_regclass(key) IS NULL LOOP
      EXECUTE definition;
    END LOOP;
    PERFORM sluice.end_filling(tgrelid, key, token) FROM sluice.key_triggers WHERE fills AND NOT first -> 'filling' ? key;
  END IF;
END $$;

-- Stands in for a constant that cannot be read. PostgreSQL lets a field's type be altered under one, and then takes its bytes for the new type.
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
  place record;
  stored record;
  kept text;
  changed boolean := false;
BEGIN
  PERFORM sluice.authorize(token);
  -- A partition's bounds must be constants, and PostgreSQL keeps their types from being altered.
  FOR place IN SELECT tree.attrelid::regclass AS catalog, tree.attname AS field, id.attname AS id
    FROM pg_attribute tree JOIN pg_attribute id ON (id.attrelid, id.attnum) = (tree.attrelid, 1) JOIN pg_class c ON c.oid = tree.attrelid
    WHERE c.oid < 16384 AND relkind = 'r' AND tree.atttypid = 'pg_node_tree'::regtype AND tree.attname <> 'relpartbound'
  LOOP
    FOR stored IN EXECUTE format('SELECT %I AS id, %I::text AS tree FROM %s WHERE %1$I >= 16384 AND %2$I IS NOT NULL', place.id, place.field, place.catalog) LOOP
      kept := pg_sluice.without_lost_constants(stored.tree);
      IF kept <> stored.tree THEN
        RETURN NEXT pg_describe_object(CASE place.id WHEN 'oid' THEN place.catalog ELSE 'pg_class' END, stored.id, 0);
      END IF;
      kept := pg_sluice.with_open_signals(kept);
      IF kept <> stored.tree THEN
        EXECUTE format('UPDATE %s SET %I = sluice.node_tree(textout($1)) WHERE %I = $2', place.catalog, place.field, place.id) USING kept, stored.id;
        changed := true;
      END IF;
    END LOOP;
  END LOOP;
  -- This makes backends read the relations' definitions again.
  UPDATE pg_class SET relname = relname WHERE changed AND oid >= 16384 AND pg_sluice.is_user_schema(relnamespace);
END $$;
