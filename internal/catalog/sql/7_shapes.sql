-- What shards compare after a loss, object by object; see ddl/differing.go. It goes by names, since OIDs differ.

-- What only restricts a table's rows, and the statement that gives it up. A child's share of its parent's has none.
CREATE FUNCTION pg_sluice.restrictions(target regclass) RETURNS TABLE (name text, definition text, removal text) LANGUAGE sql STABLE AS $$
  SELECT CASE contype WHEN 'f' THEN 'foreign key ' ELSE 'constraint ' END || conname, regexp_replace(pg_get_constraintdef(oid), ' NOT VALID$', ''),
      CASE WHEN coninhcount = 0 THEN format('ALTER TABLE %s DROP CONSTRAINT %I', target, conname) END
    FROM pg_constraint WHERE conrelid = target AND contype IN ('c', 'f', 'p', 'u', 'x') AND conparentid = 0
  UNION ALL SELECT 'validity of ' || conname, '', format('UPDATE pg_constraint SET convalidated = false WHERE oid = %s', oid)
    FROM pg_constraint WHERE conrelid = target AND contype = 'c' AND convalidated
  UNION ALL SELECT 'index ' || relname, pg_get_indexdef(indexrelid), format('DROP INDEX %s', indexrelid::regclass)
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = target AND NOT relispartition AND NOT sluice.is_scaffold(relname)
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conindid) = (indrelid, indexrelid) AND contype <> 'f')
  UNION ALL SELECT 'NOT NULL of ' || attname, '', format('ALTER TABLE %s ALTER %I DROP NOT NULL', target, attname)
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attnotnull AND NOT attisdropped;
$$;

CREATE FUNCTION pg_sluice.type_shape(target oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat_ws(' ', typtype, format_type(nullif(typbasetype, 0), typtypmod), typnotnull, pg_get_expr(typdefaultbin, 0),
    ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid IN (t.oid, typelem, typbasetype) ORDER BY enumsortorder),
    ARRAY(SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid IN (t.oid, nullif(typelem, 0)) ORDER BY conname),
    ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
  FROM pg_type t WHERE oid = target AND oid >= 16384;
$$;

-- All of a relation that is neither a restriction nor Sluice's own. On other shards than 0, a label may stand for an identity.
CREATE FUNCTION pg_sluice.relation_shape(c pg_class) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat_ws(' ', c.relkind, c.relowner::regrole, coalesce(c.relacl, acldefault(CASE c.relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", c.relowner)),
    c.relrowsecurity, c.relforcerowsecurity, CASE WHEN c.relkind = 'v' THEN c.reloptions END, pg_get_expr(c.relpartbound, 0), pg_get_partkeydef(c.oid),
    ARRAY(SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), pg_sluice.type_shape(atttypid), attcollation::regcollation, attgenerated, attacl,
        coalesce(nullif(attidentity::text, ''), (SELECT label FROM pg_seclabel WHERE (objoid, objsubid, provider) = (c.oid, attnum::integer, 'sluice identity')),
          (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (c.oid, attnum))))
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
    ARRAY(SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno),
    ARRAY(SELECT concat_ws(' ', (pg_identify_object(classoid, objoid, objsubid)).identity, label) FROM pg_seclabel
      WHERE objoid = c.oid AND classoid = 'pg_class'::regclass AND provider IN ('sluice', 'sluice_additive') ORDER BY 1),
    ARRAY(SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename),
    ARRAY(SELECT concat(pg_get_triggerdef(oid), tgenabled) FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal ORDER BY tgname),
    ARRAY(SELECT concat_ws(' ', polname, polcmd, polpermissive, ARRAY(SELECT r::regrole::text FROM unnest(polroles) r ORDER BY 1),
      pg_get_expr(polqual, c.oid), pg_get_expr(polwithcheck, c.oid)) FROM pg_policy WHERE polrelid = c.oid ORDER BY polname),
    ARRAY(SELECT pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = c.oid ORDER BY 1));
$$;

-- Gives an object with the fields of ddl.shape by name. Among is a JSON array of relations' names, or null for all objects.
CREATE FUNCTION sluice.shapes(among jsonb, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN (SELECT coalesce(jsonb_object_agg(name, jsonb_build_object('Relation', relation::bigint, 'Core', md5(core), 'Rest', md5(rest))), '{}') FROM (
    SELECT oid::regclass::text, oid, pg_sluice.relation_shape(c), concat(ARRAY(SELECT name || definition FROM pg_sluice.restrictions(c.oid) ORDER BY 1),
        ARRAY(SELECT tgtype FROM pg_trigger WHERE tgrelid = c.oid AND tgfoid IN ('pg_sluice.cue'::regproc, 'pg_sluice.bracket'::regproc) ORDER BY 1),
        ARRAY(SELECT key FROM sluice.key_triggers JOIN pg_constraint k ON k.oid = tgconstraint WHERE conrelid = c.oid AND contype = 'f' ORDER BY 1),
        ARRAY(SELECT DISTINCT substr(tgargs, 1, 16) FROM pg_trigger JOIN sluice.shard_keys k ON k.relation = tgrelid
          WHERE tgrelid = c.oid AND relkind = 'r' AND tgfoid = 'pg_sluice.capture_truncate'::regproc ORDER BY 1))
      FROM pg_class c WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND pg_sluice.is_user_schema(relnamespace) AND (among = 'null' OR among ? oid::regclass::text)
    UNION ALL SELECT name, 0, core, '' FROM (
      SELECT 'function ' || oid::regprocedure, concat_ws(' ', pg_get_function_result(oid), prosrc, pg_get_function_sqlbody(oid), proowner::regrole, proacl, proconfig, prosecdef, provolatile)
        FROM pg_proc WHERE oid >= 16384 AND pg_sluice.is_user_schema(pronamespace)
      UNION ALL SELECT 'type ' || oid::regtype, pg_sluice.type_shape(oid) FROM pg_type t
        WHERE pg_sluice.is_user_schema(typnamespace) AND typelem = 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')
      UNION ALL SELECT 'schema ' || nspname, concat(nspacl) FROM pg_namespace WHERE pg_sluice.is_user_schema(oid)
      UNION ALL SELECT 'role ' || rolname, concat(ARRAY(SELECT roleid::regrole::text FROM pg_auth_members WHERE member = r.oid ORDER BY 1)) FROM pg_authid r
    ) AS others (name, core) WHERE among = 'null'
  ) AS objects (name, relation, core, rest));
END $$;

CREATE FUNCTION sluice.list_restrictions(target regclass, token bytea) RETURNS jsonb LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
BEGIN
  PERFORM sluice.authorize(token);
  RETURN to_jsonb(ARRAY(SELECT concat_ws(' ', name, definition) FROM pg_sluice.restrictions(target)));
END $$;

-- Takes a JSON array of such texts. In their order, each goes before what it rests on.
CREATE FUNCTION sluice.give_up_restrictions(target regclass, texts jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED :EXACT AS $$
DECLARE
  statement text;
BEGIN
  PERFORM sluice.authorize(token);
  FOREACH statement IN ARRAY ARRAY(SELECT removal FROM pg_sluice.restrictions(target) WHERE texts ? concat_ws(' ', name, definition) AND removal IS NOT NULL
    ORDER BY strpos('vfciN', left(name, 1)))
  LOOP
    EXECUTE statement;
  END LOOP;
  PERFORM pg_sluice.make_derived(pg_sluice.with_heirs(ARRAY[target::oid]), pg_sluice.catalogs(), false);
END $$;

-- A layout's id has the version that made it, which must be the same on all shards.
CREATE FUNCTION sluice.publish_anew(target regclass, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM pg_sluice.drop_trigger(oid) FROM pg_trigger WHERE tgrelid = target AND tgfoid = 'pg_sluice.capture_truncate'::regproc;
  PERFORM pg_sluice.watch_published(ARRAY[target::oid]);
END $$;

-- Takes a JSON array with the keys of all the relations that differ.
CREATE FUNCTION sluice.mark_astray(keys jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  DELETE FROM sluice.astray WHERE key ^@ 'r';
  INSERT INTO sluice.astray SELECT jsonb_array_elements_text(keys);
END $$;

-- Leaves a global key whose rows conflict without entries, until it is watched again.
CREATE FUNCTION sluice.mark_violated(id text, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token), sluice.forget_key(id, token);
  INSERT INTO sluice.astray VALUES (id);
END $$;

-- Takes a JSON array with the ids of the global keys that stay.
CREATE FUNCTION sluice.forget_other_keys(ids jsonb, token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.forget_key(id, token) FROM unnest(ARRAY(SELECT substr(relname, 9) FROM pg_class WHERE oid IN (TABLE sluice.key_entries))) id WHERE NOT ids ? id;
END $$;
