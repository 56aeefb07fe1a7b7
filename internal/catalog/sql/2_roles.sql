-- Three things about a role are kept out of PostgreSQL's catalogs, and put back only while a role statement runs.
-- CREATEROLE, because with it any function could change roles on one shard alone, or on PostgreSQL 15 grant itself
-- access to the server's files. Default settings, because a pooled backend would keep them after they change.
-- And the loss of LOGIN, because a role's open sessions go on needing new backends. Gateways refuse its logins.
-- So they do for a relation's owner that never had LOGIN, which gets backends for work that must run with its rights alone.

CREATE FUNCTION sluice.lend_role_rights(createrole boolean) RETURNS void LANGUAGE sql AS $$
  WITH lent AS (DELETE FROM sluice.role_admins WHERE $1 RETURNING role)
  UPDATE pg_authid SET rolcreaterole = true WHERE oid IN (SELECT role FROM lent);
  DELETE FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper);
  WITH lent AS (DELETE FROM sluice.role_settings RETURNING *) INSERT INTO pg_db_role_setting SELECT * FROM lent;
  INSERT INTO sluice.role_logins SELECT oid, false FROM pg_authid WHERE rolcanlogin AND NOT rolsuper ON CONFLICT DO NOTHING;
  UPDATE pg_authid SET rolcanlogin = false WHERE oid IN (SELECT role FROM sluice.role_logins WHERE barred);
$$;

CREATE FUNCTION sluice.collect_role_rights() RETURNS void LANGUAGE sql AS $$
  SELECT sluice.refuse(format('membership in role %I cannot be granted', r.rolname), 'It reaches past Sluice to a single server. Grant privileges on objects instead, or for monitoring a role that you name sluice_monitor.')
    FROM pg_auth_members m JOIN pg_authid r ON r.oid = m.roleid
    WHERE m.member >= 16384 AND (r.rolsuper OR r.rolreplication OR r.oid < 16384 AND r.rolname <> 'pg_stat_scan_tables');
  WITH admins AS (UPDATE pg_authid SET rolcreaterole = false WHERE rolcreaterole AND NOT rolsuper RETURNING oid)
  INSERT INTO sluice.role_admins SELECT oid FROM admins ON CONFLICT DO NOTHING;
  SELECT sluice.refuse('a role cannot have a connection limit', 'Sessions share backends, so the limit would not count sessions.')
    FROM pg_authid WHERE rolconnlimit <> -1;
  WITH own AS (DELETE FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper) RETURNING *)
  INSERT INTO sluice.role_settings SELECT * FROM own;
  DELETE FROM sluice.role_logins WHERE role NOT IN (SELECT oid FROM pg_authid);
  DELETE FROM sluice.role_replicators WHERE role NOT IN (SELECT oid FROM pg_authid);
  UPDATE sluice.role_logins SET barred = NOT rolcanlogin FROM pg_authid WHERE oid = role AND barred = rolcanlogin;
  UPDATE pg_authid SET rolcanlogin = true WHERE oid IN (SELECT role FROM sluice.role_logins WHERE barred);
$$;

-- Whoever can log in as sluice, as a role with REPLICATION or as a member of either has what that role has. PostgreSQL protects only
-- superusers from CREATEROLE. So this sums up those roles and the ways into them, but for what the actor may change about itself.
CREATE FUNCTION pg_sluice.digest_of_operators() RETURNS text LANGUAGE sql AS $$
  WITH RECURSIVE guarded (role) AS (
    SELECT oid FROM pg_authid WHERE sluice.replicates(oid) UNION SELECT member FROM pg_auth_members JOIN guarded ON roleid = role)
  SELECT encode(sha256(convert_to(coalesce(string_agg(line, chr(10) ORDER BY line), ''), 'UTF8')), 'hex') FROM (
    SELECT CASE WHEN rolname = sluice.actor() THEN ROW(oid, rolname, rolinherit)::text
      ELSE ROW(a, ARRAY(SELECT s::text FROM pg_db_role_setting s WHERE setrole = a.oid ORDER BY 1))::text END FROM pg_authid a WHERE oid IN (TABLE guarded)
    UNION ALL SELECT m::text FROM pg_auth_members m WHERE roleid IN (TABLE guarded)) AS lines (line);
$$;

-- These two stand around a statement on roles. While no role is called sluice, whoever counts as the database's owner may give that name.
CREATE FUNCTION pg_sluice.note_operators() RETURNS void LANGUAGE sql AS $$
  UPDATE sluice.schema_version SET reconciled = coalesce(reconciled, '{}') || jsonb_build_object('operators', CASE WHEN NOT coalesce(
    pg_has_role(sluice.actor(), to_regrole('sluice'), 'USAGE'), has_database_privilege(sluice.actor(), current_database(), 'CREATE WITH GRANT OPTION'))
    THEN pg_sluice.digest_of_operators() END);
$$;

CREATE FUNCTION pg_sluice.guard_operators() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  was CONSTANT text := (SELECT reconciled ->> 'operators' FROM sluice.schema_version);
BEGIN
  IF was IS NOT NULL AND was <> pg_sluice.digest_of_operators() THEN
    RAISE insufficient_privilege USING MESSAGE = 'only a role with the rights of sluice may alter or grant sluice, a role with REPLICATION, or their members';
  END IF;
END $$;

CREATE FUNCTION sluice.admit_owners() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- An UPDATE of no rows would still have the node compare all roles before the commit.
  IF NOT EXISTS (SELECT FROM pg_authid r WHERE NOT rolcanlogin AND NOT rolsuper AND r.oid >= 16384
    AND EXISTS (SELECT FROM pg_shdepend WHERE (refclassid, refobjid, deptype) = ('pg_authid'::regclass, r.oid, 'o'))) THEN
    RETURN;
  END IF;
  WITH admitted AS (
    UPDATE pg_authid SET rolcanlogin = true
    WHERE NOT rolcanlogin AND NOT rolsuper AND oid >= 16384 AND oid IN (SELECT relowner FROM pg_class c WHERE c.oid >= 16384 AND relpersistence = 'p') RETURNING oid
  )
  INSERT INTO sluice.role_logins SELECT oid, true FROM admitted ON CONFLICT (role) DO UPDATE SET barred = true;
END $$;
REVOKE EXECUTE ON FUNCTION sluice.admit_owners FROM PUBLIC;

-- The views of roles show LOGIN and REPLICATION as they were declared.
DO $$
DECLARE
  declared constant text := '(rolcanlogin AND pg_authid.oid NOT IN (SELECT role FROM sluice.role_logins WHERE barred))';
  patience constant text := current_setting('lock_timeout');
  v regclass;
BEGIN
  SET LOCAL allow_system_table_mods = on;
  -- LOCK NOWAIT would also lock pg_authid. After a crash, recovery would keep that lock, and let nobody log in.
  SET LOCAL lock_timeout = '1ms';
  FOREACH v IN ARRAY '{pg_roles, pg_shadow, pg_group}'::regclass[] LOOP
    CONTINUE WHEN pg_get_viewdef(v) LIKE '%role_logins%';
    EXECUTE format('CREATE OR REPLACE VIEW %s AS %s', v, regexp_replace(pg_get_viewdef(v), '(pg_authid\.)?rolcanlogin',
      declared || CASE v WHEN 'pg_roles'::regclass THEN ' AS rolcanlogin' ELSE '' END));
  END LOOP;
  FOREACH v IN ARRAY '{pg_roles, pg_shadow}'::regclass[] LOOP
    CONTINUE WHEN pg_get_viewdef(v) LIKE '%role_replicators%';
    EXECUTE format('CREATE OR REPLACE VIEW %s AS %s', v, replace(pg_get_viewdef(v), 'pg_authid.rolreplication',
      '(rolreplication OR rolname = ''sluice'' OR pg_authid.oid IN (SELECT role FROM sluice.role_replicators))'
      || CASE v WHEN 'pg_roles'::regclass THEN ' AS rolreplication' ELSE '' END));
  END LOOP;
  PERFORM set_config('lock_timeout', patience, true);
EXCEPTION WHEN lock_not_available THEN
  NULL; -- A prepared transaction has read one, and cannot end before the shard serves. The next upgrade tries again.
END $$;

-- Whether a role, or 0 for PUBLIC, has CONNECT. The superuser's grant to PUBLIC is only for the backends of open sessions.
CREATE FUNCTION sluice.may_connect(role oid) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
  RETURN EXISTS (SELECT FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND privilege_type = 'CONNECT'
    AND CASE WHEN grantee = 0 THEN pg_get_userbyid(grantor) <> 'postgres' ELSE role <> 0 AND pg_has_role(role, grantee, 'USAGE') END);

CREATE FUNCTION sluice.replicates(target oid) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
  RETURN pg_get_userbyid(target) = 'sluice' OR target IN (SELECT role FROM sluice.role_replicators);

-- What pg_roles does not show, for an import's way back. The role 0 has the database's settings. Later settings override earlier ones.
CREATE FUNCTION pg_sluice.declared_roles(caller name) RETURNS TABLE (role oid, password text, createrole boolean, settings text[])
LANGUAGE plpgsql STABLE STRICT :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.require_operator('read the hashes of passwords', caller);
  RETURN QUERY SELECT oid, rolpassword, oid IN (SELECT a.role FROM sluice.role_admins a),
    ARRAY(SELECT unnest(s.settings) FROM sluice.role_settings s WHERE s.role = oid AND database IN (0, (SELECT d.oid FROM pg_database d WHERE datname = current_database())) ORDER BY database)
  FROM (SELECT oid, rolpassword FROM pg_authid WHERE oid >= 16384 AND NOT rolsuper AND NOT rolreplication AND rolname <> 'sluice' UNION ALL SELECT 0, NULL) AS r;
END $$;

CREATE FUNCTION sluice.declared_roles() RETURNS TABLE (role oid, password text, createrole boolean, settings text[]) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT * FROM pg_sluice.declared_roles(current_user);
END;

CREATE VIEW sluice.role_descriptions AS
SELECT 'u' || r.oid AS key, jsonb_strip_nulls(jsonb_build_object(
  'Name', rolname,
  'CanLogin', rolcanlogin AND r.oid NOT IN (SELECT role FROM sluice.role_logins WHERE barred),
  'NoConnect', nullif(NOT sluice.may_connect(r.oid), false),
  'Monitors', (SELECT true FROM pg_authid m WHERE m.rolname = 'sluice_monitor' AND pg_has_role(r.oid, m.oid, 'USAGE')),
  'Replicates', nullif(sluice.replicates(r.oid), false),
  'Verifier', CASE WHEN rolpassword LIKE 'SCRAM-SHA-256$%' THEN rolpassword END,
  'ValidUntil', CASE WHEN rolvaliduntil < '9999-01-01' THEN greatest(rolvaliduntil, 'epoch') END,
  'Settings', (SELECT jsonb_object_agg(lower(split_part(s, '=', 1)), substr(s, strpos(s, '=') + 1) ORDER BY role, database)
    FROM sluice.role_settings, unnest(settings) s
    WHERE role IN (0, r.oid) AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
  'Closed', (SELECT jsonb_agg(nspname ORDER BY nspname) FROM pg_namespace n
    WHERE nspname !~ '^pg_' AND NOT has_schema_privilege(r.oid, n.oid, 'USAGE'))
)) AS description
FROM pg_authid r WHERE r.oid >= 16384 AND NOT rolsuper AND NOT rolreplication;

-- With the owners of objects, it covers all that a client can change without firing an event trigger.
CREATE FUNCTION sluice.digest_of_roles() RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT sum(hashtextextended(line, 0)) FROM (
    SELECT concat(oid, rolpassword) FROM pg_authid
    UNION ALL SELECT m::text FROM pg_auth_members m
    UNION ALL SELECT s::text FROM pg_db_role_setting s WHERE setrole >= 16384
    UNION ALL SELECT datacl::text FROM pg_database WHERE datname = current_database()
  ) AS lines (line));
END $$;
REVOKE EXECUTE ON FUNCTION sluice.digest_of_roles FROM PUBLIC;

-- Changes whenever this transaction gives an object another owner.
CREATE FUNCTION pg_sluice.count_of_owners() RETURNS text LANGUAGE sql
  RETURN concat(pg_current_xact_id_if_assigned(), ' ', pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass));

-- The node calls this if a transaction may have written those catalogs. Unless DDL did that, neither gateways nor other shards would learn of it.
CREATE FUNCTION sluice.refuse_role_change() RETURNS boolean LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  -- Large objects and temporary tables are on shard 0 alone.
  IF (SELECT changing IS NULL AND (digest <> sluice.digest_of_roles()
      OR pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass) > 0 AND reconciled ->> 'owners' IS DISTINCT FROM pg_sluice.count_of_owners() AND EXISTS (
        SELECT FROM pg_shdepend d WHERE deptype = 'o' AND classid <> 'pg_largeobject'::regclass AND sluice.is_own(d.tableoid, d.ctid, d.xmin)
          AND NOT EXISTS (SELECT FROM pg_class WHERE (tableoid, oid) = (classid, objid) AND (relpersistence = 't' OR relnamespace = 'sluice'::regnamespace))))
    FROM sluice.schema_version) THEN
    PERFORM sluice.refuse('roles, owners and rights cannot be changed by SQL that is only known at run time',
      'Let the string after EXECUTE start with ALTER ROLE, REASSIGN OWNED, GRANT or REVOKE, as a constant.');
  END IF;
  RETURN false;
END $$;
