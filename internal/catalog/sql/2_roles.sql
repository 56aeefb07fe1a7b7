-- Two things about a role are kept out of PostgreSQL's catalogs, and put back only while a role statement runs.
-- CREATEROLE, because with it any function could change roles on one shard alone, or on PostgreSQL 15 grant itself
-- access to the server's files. Default settings, because a pooled backend would keep them after they change.

CREATE FUNCTION sluice.lend_role_rights(createrole boolean) RETURNS void LANGUAGE sql AS $$
  WITH lent AS (DELETE FROM sluice.role_admins WHERE $1 RETURNING role)
  UPDATE pg_authid SET rolcreaterole = true WHERE oid IN (SELECT role FROM lent);
  DELETE FROM pg_db_role_setting WHERE setrole IN (SELECT oid FROM pg_authid WHERE NOT rolsuper);
  WITH lent AS (DELETE FROM sluice.role_settings RETURNING *) INSERT INTO pg_db_role_setting SELECT * FROM lent;
$$;

CREATE FUNCTION sluice.collect_role_rights() RETURNS void LANGUAGE sql AS $$
  SELECT sluice.refuse(format('membership in role %I cannot be granted', r.rolname), 'It reaches past Sluice to a single server. Grant privileges on objects instead.')
    FROM pg_auth_members m JOIN pg_authid r ON r.oid = m.roleid
    WHERE m.member >= 16384 AND (r.rolsuper OR r.rolreplication OR r.oid < 16384 AND r.rolname <> 'pg_stat_scan_tables');
  WITH admins AS (UPDATE pg_authid SET rolcreaterole = false WHERE rolcreaterole AND NOT rolsuper RETURNING oid)
  INSERT INTO sluice.role_admins SELECT oid FROM admins ON CONFLICT DO NOTHING;
  SELECT sluice.refuse('a role cannot have a connection limit', 'Sessions share backends, so the limit would not count sessions.')
    FROM pg_authid WHERE rolconnlimit <> -1;
  WITH own AS (DELETE FROM pg_db_role_setting WHERE setrole IN (SELECT oid FROM pg_authid WHERE NOT rolsuper) RETURNING *)
  INSERT INTO sluice.role_settings SELECT * FROM own;
$$;

CREATE VIEW sluice.role_descriptions AS
SELECT 'u' || r.oid AS key, jsonb_strip_nulls(jsonb_build_object(
  'Name', rolname,
  'CanLogin', rolcanlogin AND has_database_privilege(r.oid, current_database(), 'CONNECT'),
  'Verifier', CASE WHEN rolpassword LIKE 'SCRAM-SHA-256$%' THEN rolpassword END,
  'ValidUntil', CASE WHEN rolvaliduntil < '9999-01-01' THEN greatest(rolvaliduntil, 'epoch') END,
  'Settings', (SELECT jsonb_object_agg(lower(split_part(s, '=', 1)), substr(s, strpos(s, '=') + 1) ORDER BY database)
    FROM sluice.role_settings, unnest(settings) s
    WHERE role = r.oid AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
  'Closed', (SELECT jsonb_agg(nspname ORDER BY nspname) FROM pg_namespace n
    WHERE nspname !~ '^pg_' AND NOT has_schema_privilege(r.oid, n.oid, 'USAGE'))
)) AS description
FROM pg_authid r WHERE r.oid >= 16384 AND NOT rolsuper AND NOT rolreplication;
