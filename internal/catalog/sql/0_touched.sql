-- What DDL has touched, so that the work that follows it need not search the whole catalog. See journal/ddl-costs.md.
--
-- PostgreSQL tells that in two ways. Its locks name the relations, and its statistics count the rows written to each catalog.
-- The functions that follow DDL take both as arguments, and do nothing about a catalog that has not been written:
--
--   touched   the OIDs of relations, and of dropped types. A 0 among them stands for all that belongs to no relation.
--   written   the catalogs written since the transaction last reconciled. The counts may still hold earlier transactions'.
--
-- sluice.schema_version.reconciled has that transaction's id, its counts then, and the relations that it has since changed without a lock.

CREATE FUNCTION pg_sluice.catalogs() RETURNS regclass[] LANGUAGE sql IMMUTABLE
  RETURN '{pg_class, pg_attribute, pg_attrdef, pg_constraint, pg_index, pg_inherits, pg_policy, pg_rewrite, pg_trigger, pg_seclabel, pg_sequence,
    pg_proc, pg_aggregate, pg_operator, pg_cast, pg_type, pg_enum, pg_collation, pg_extension, pg_namespace,
    pg_publication, pg_publication_rel, pg_publication_namespace,
    pg_authid, pg_auth_members, pg_database, pg_db_role_setting, sluice.role_settings, sluice.role_logins, sluice.role_replicators}'::regclass[];

CREATE FUNCTION pg_sluice.write_counts() RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT pg_stat_get_xact_tuples_inserted(catalog) + pg_stat_get_xact_tuples_updated(catalog) + pg_stat_get_xact_tuples_deleted(catalog)
    FROM unnest(pg_sluice.catalogs()) catalog);
END $$;

-- The catalogs whose counts have grown. NULL stands for none written yet.
CREATE FUNCTION pg_sluice.grown(was bigint[], counts bigint[]) RETURNS regclass[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT catalog FROM unnest(pg_sluice.catalogs(), was, counts) AS c (catalog, earlier, later) WHERE later > coalesce(earlier, 0));
END $$;

CREATE FUNCTION pg_sluice.everything() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN 0::oid || ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('i', 'I', 't'));
END $$;

-- Notes relations that Sluice changes without locking them.
CREATE FUNCTION pg_sluice.touch(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE sluice.schema_version SET reconciled = coalesce(reconciled, '{}')
    || jsonb_build_object('unlocked', coalesce(reconciled -> 'unlocked', '[]') || to_jsonb(relations::bigint[])) WHERE relations <> '{}';
END $$;

-- Scope is what the gateway knows of the statement: it changes only 'tables' that it locks, or other 'objects' too. Any other has 'all' searched.
-- Counts are those of now, and strong is as in sluice.strong_locks. Listing the locks holds up every backend, so it is done once for both.
CREATE FUNCTION pg_sluice.survey(scope text, OUT touched oid[], OUT written regclass[], OUT counts bigint[], OUT strong jsonb) LANGUAGE plpgsql AS $$
DECLARE
  was bigint[];
  unlocked oid[];
BEGIN
  counts := pg_sluice.write_counts();
  SELECT coalesce(array_agg(DISTINCT coalesce(relation, objid)), '{}'), coalesce(jsonb_agg(jsonb_build_object('OID', relation::bigint, 'Mode', mode) ORDER BY relation)
      FILTER (WHERE locktype = 'relation' AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')), '[]')
    INTO touched, strong FROM pg_lock_status() WHERE pid = sluice.backend_pid() AND mode <> 'AccessShareLock'
      AND (locktype = 'relation' AND relation >= 16384 OR locktype = 'object' AND classid = 'pg_type'::regclass);
  IF scope NOT IN ('tables', 'objects') OR NOT current_setting('track_counts')::boolean THEN
    touched := pg_sluice.everything() || touched;
    written := pg_sluice.catalogs();
    RETURN;
  END IF;
  SELECT CASE WHEN reconciled ->> 'xid' = pg_current_xact_id()::text THEN (reconciled ->> 'counts')::bigint[] END,
    ARRAY(SELECT jsonb_array_elements_text(reconciled -> 'unlocked')::oid) INTO was, unlocked FROM sluice.schema_version;
  written := pg_sluice.grown(was, counts);
  -- A table whose name begins like an array type's can take that name from one.
  touched := ARRAY(SELECT unnest(touched || unlocked) UNION SELECT indrelid FROM pg_index WHERE indexrelid = ANY (touched)
    UNION SELECT 0 WHERE scope = 'objects' OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (touched) AND relname ^@ '_'));
  -- A table that gains or loses a parent does not lock its own children, as a partition does.
  IF 'pg_inherits'::regclass = ANY (written) THEN
    touched := ARRAY(SELECT unnest(touched || pg_sluice.with_heirs(ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (touched) AND relkind = 'r' AND relhassubclass))) GROUP BY 1);
  END IF;
END $$;

CREATE FUNCTION pg_sluice.with_heirs(tables oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE family (member) AS (
    SELECT unnest(tables) UNION SELECT heir FROM family, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = member OFFSET 0) AS heirs (heir)
  ) TABLE family);
END $$;

CREATE FUNCTION pg_sluice.with_ancestors(tables oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE family (member) AS (
    SELECT unnest(tables) UNION SELECT parent FROM family, LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = member OFFSET 0) AS parents (parent)
  ) TABLE family);
END $$;

-- The relations of any schema that have one of these names, given as a JSON array, with their heirs.
CREATE FUNCTION pg_sluice.families(names jsonb) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pg_sluice.with_heirs(ARRAY(SELECT oid FROM pg_class WHERE relname = ANY (ARRAY(SELECT jsonb_array_elements_text(names)::name))));
END $$;
