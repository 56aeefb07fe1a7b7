-- Drops retired relations and domains, and the functions that the scripts no longer define. One that is locked, or that a user's object needs, waits for the next upgrade.
SET LOCAL lock_timeout = '1ms';
DO $$
DECLARE
  o record;
  dropped boolean;
BEGIN
  LOOP
    dropped := false;
    FOR o IN SELECT classid, objid, type, identity FROM (
      SELECT tableoid, oid FROM pg_class WHERE relnamespace = 'sluice'::regnamespace AND relname LIKE 'retired %'
      UNION ALL SELECT tableoid, oid FROM pg_proc WHERE pronamespace = 'sluice'::regnamespace AND ctid = ANY (current_setting('sluice.old_functions')::tid[])
      UNION ALL SELECT tableoid, oid FROM pg_proc WHERE pronamespace IN ('sluice'::regnamespace, 'pg_catalog'::regnamespace) AND proname LIKE 'retired %'
      UNION ALL SELECT tableoid, oid FROM pg_type WHERE typnamespace = 'sluice'::regnamespace AND typtype = 'd' AND typname LIKE 'retired %'
    ) AS old (classid, objid), pg_identify_object(classid, objid, 0)
    LOOP
      BEGIN
        DELETE FROM pg_depend WHERE (classid, objid) = (o.classid, o.objid) AND deptype = 'e';
        -- From PostgreSQL 17 on, a relation's row type and the array of that are members too.
        DELETE FROM pg_depend USING pg_type t WHERE o.objid = CASE WHEN o.type IN ('view', 'table') THEN typrelid WHEN o.type = 'type' THEN t.oid END
          AND classid = 'pg_type'::regclass AND objid IN (t.oid, typarray) AND deptype = 'e';
        EXECUTE format('DROP %s %s', o.type, o.identity);
        dropped := true;
      EXCEPTION WHEN dependent_objects_still_exist OR lock_not_available THEN
        NULL;
      END;
    END LOOP;
    EXIT WHEN NOT dropped;
  END LOOP;
END $$;

-- pg_dump leaves out the members of an extension, and plpgsql is the one that every database has.
DO $$
DECLARE
  o record;
BEGIN
  FOR o IN SELECT i.type, i.identity FROM pg_depend d, pg_identify_object(classid, objid, 0) i
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'sluice'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (d.classid, d.objid) AND deptype = 'e')
  LOOP
    EXECUTE format('ALTER EXTENSION plpgsql ADD %s %s', o.type, o.identity);
  END LOOP;
END $$;

-- It also leaves out privileges that are as they were installed, as those that the scripts set should count.
WITH own AS (
  SELECT oid AS object, tableoid AS class, proacl AS acl FROM pg_proc WHERE oid < 16384 OR pronamespace = 'sluice'::regnamespace
  UNION ALL SELECT oid, tableoid, relacl FROM pg_class WHERE oid < 16384 OR relnamespace = 'sluice'::regnamespace
  UNION ALL SELECT oid, tableoid, typacl FROM pg_type WHERE typnamespace = 'sluice'::regnamespace
), changed AS (
  UPDATE pg_init_privs SET initprivs = acl FROM own WHERE (objoid, classoid, objsubid) = (object, class, 0) AND initprivs <> acl
)
INSERT INTO pg_init_privs SELECT object, class, 0, 'i', acl FROM own
WHERE acl IS NOT NULL AND NOT EXISTS (SELECT FROM pg_init_privs WHERE (objoid, classoid, objsubid) = (object, class, 0));

-- PUBLIC gets its rights on the database from the default role, which can then revoke them. The superuser's
-- grant of CONNECT stays, since open sessions go on needing new backends. It does not count at login.
DO $$
DECLARE
  acl aclitem[] := (SELECT datacl FROM pg_database WHERE datname = 'sluice');
BEGIN
  IF acl @> '=T/postgres'::aclitem THEN
    REVOKE TEMPORARY ON DATABASE sluice FROM PUBLIC;
    PERFORM set_config('role', pg_get_userbyid(min(grantee)), true) FROM aclexplode(acl) WHERE is_grantable AND grantor = 'postgres'::regrole;
    GRANT CONNECT, TEMPORARY ON DATABASE sluice TO PUBLIC;
    RESET ROLE;
  END IF;
END $$;
