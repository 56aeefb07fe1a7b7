-- Summaries by which the gateway checks that a block has changed the schema alike on all shards. They go by names, since OIDs differ.

-- Whether an index has the name of one that shards build one by one; see sluice.scaffolds.
CREATE FUNCTION sluice.is_scaffold(index name) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN (index LIKE 'sluice%' OR index LIKE '%cc%') -- which spares most names the slower test
    AND index ~ '^sluice_building_\d{1,10}_[0-9a-f]{8}$|_cc(new|old)\d*$';

CREATE FUNCTION sluice.digest() RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT coalesce(sum(hashtextextended(line, 0)), 0) FROM (
    SELECT concat_ws(' ', oid::regclass, relkind, relacl, relowner::regrole, relrowsecurity, relforcerowsecurity, reloptions) FROM pg_class
      WHERE oid >= 16384 AND relnamespace <> 'pg_toast'::regnamespace AND NOT (relkind = 'i' AND sluice.is_scaffold(relname))
    UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull, atthasdef, attidentity, attacl)
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
      WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'v', 'm', 'c')
    UNION ALL SELECT concat_ws(' ', inhrelid::regclass, inhparent::regclass) FROM pg_inherits
    UNION ALL SELECT concat_ws(' ', seqrelid::regclass, seqincrement, seqmin, seqmax) FROM pg_sequence
    UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, contype, convalidated) FROM pg_constraint WHERE oid >= 16384
    UNION ALL SELECT concat_ws(' ', tgrelid::regclass, tgname, tgenabled) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', polrelid::regclass, polname, polcmd, polpermissive, ARRAY(SELECT r::regrole::text FROM unnest(polroles) r ORDER BY 1)) FROM pg_policy
    UNION ALL SELECT concat_ws(' ', oid::regprocedure, prosrc, proacl, proconfig, prosecdef, provolatile) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT concat_ws(' ', oid::regtype, typacl, typnotnull) FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT concat_ws(' ', enumtypid::regtype, enumlabel, enumsortorder) FROM pg_enum
    UNION ALL SELECT concat_ws(' ', nspname, nspacl) FROM pg_namespace WHERE nspname !~ '^pg_'
    UNION ALL SELECT concat_ws(' ', (pg_identify_object(classoid, objoid, objsubid)).identity, label) FROM sluice.labels
    UNION ALL SELECT concat_ws(' ', table_name, column_name, 'additive') FROM sluice.additive_columns
    -- No event trigger tells of these. Large objects are on shard 0 alone.
    UNION ALL SELECT concat_ws(' ', roleid::regrole, member::regrole, to_jsonb(m) - '{oid, roleid, member, grantor}'::text[]) FROM pg_auth_members m
    UNION ALL SELECT concat_ws(' ', classid, refobjid::regrole, deptype) FROM pg_shdepend
      WHERE refclassid = 'pg_authid'::regclass AND classid NOT IN ('pg_largeobject'::regclass, 'pg_auth_members'::regclass)
    UNION ALL SELECT concat_ws(' ', datname, datacl) FROM pg_database
  ) AS lines (line));
END $$;

-- The catalogs' rows that hold expressions, each with a version that changes when they may have.
CREATE VIEW sluice.definitions AS
SELECT catalog, oid, concat_ws(' ', catalog, oid, version) AS version FROM (
  SELECT 'default', oid, concat(xmin, ctid) FROM pg_attrdef
  UNION ALL SELECT 'constraint', oid, concat(xmin, ctid) FROM pg_constraint WHERE oid >= 16384
  UNION ALL SELECT 'rule', oid, concat(xmin, ctid) FROM pg_rewrite WHERE oid >= 16384
  UNION ALL SELECT 'trigger', oid, concat(xmin, ctid) FROM pg_trigger WHERE NOT tgisinternal
  UNION ALL SELECT 'policy', oid, concat(xmin, ctid) FROM pg_policy
  UNION ALL SELECT 'function', oid, concat(xmin, ctid) FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT 'domain', oid, concat(xmin, ctid) FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
  UNION ALL SELECT 'index', oid, NULL FROM pg_class WHERE oid >= 16384 AND relkind IN ('i', 'I')
    AND relnamespace <> 'pg_toast'::regnamespace AND NOT sluice.is_scaffold(relname)
  UNION ALL SELECT 'partition', oid, md5(relpartbound::text) FROM pg_class WHERE oid >= 16384 AND (relispartition OR relkind = 'p')
) AS rows (catalog, oid, version);

-- Printing a definition locks its tables, so this takes only those that are not among the given versions.
CREATE FUNCTION sluice.digest_of_new(old text[]) RETURNS numeric LANGUAGE sql
  SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET timezone = 'UTC' SET extra_float_digits = 3 SET bytea_output = 'hex'
  SET standard_conforming_strings = on SET quote_all_identifiers = off SET lc_monetary = 'C' AS $$
  WITH new AS MATERIALIZED (SELECT catalog, oid AS id FROM sluice.definitions WHERE version IN (SELECT version FROM sluice.definitions EXCEPT SELECT unnest(old)))
  SELECT coalesce(sum(hashtextextended(CASE catalog
    WHEN 'default' THEN (SELECT concat_ws(' ', adrelid::regclass, pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE oid = id)
    WHEN 'constraint' THEN pg_get_constraintdef(id)
    WHEN 'rule' THEN pg_get_ruledef(id)
    WHEN 'trigger' THEN pg_get_triggerdef(id)
    WHEN 'policy' THEN (SELECT concat_ws(' ', polname, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = id)
    WHEN 'function' THEN concat_ws(' ', id::regproc, pg_get_function_arguments(id), pg_get_function_sqlbody(id))
    WHEN 'domain' THEN (SELECT concat_ws(' ', typname, pg_get_expr(typdefaultbin, 0)) FROM pg_type WHERE oid = id)
    WHEN 'index' THEN pg_get_indexdef(id)
    WHEN 'partition' THEN (SELECT concat_ws(' ', relname, pg_get_expr(relpartbound, 0), pg_get_partkeydef(id)) FROM pg_class WHERE oid = id)
  END, 0)), 0) FROM new;
$$;

REVOKE EXECUTE ON FUNCTION sluice.digest, sluice.digest_of_new FROM PUBLIC;
