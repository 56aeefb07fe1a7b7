-- The default role may create schemas, trusted extensions and roles. It does not own the database, whose owner
-- could change its settings on one shard. "$user" would name Sluice's own schema, so its search path leaves that out.
CREATE ROLE sluice LOGIN CREATEROLE PASSWORD :PASSWORD;
ALTER ROLE sluice SET search_path = public;
GRANT ALL ON DATABASE sluice TO sluice WITH GRANT OPTION;
GRANT SET ON PARAMETER sluice.result_buffer, sluice.retry_timeout TO PUBLIC;
ALTER SCHEMA public OWNER TO sluice;
SELECT sluice.collect_role_rights();
SELECT sluice.describe('any');
-- So far each shard has described itself. The first change replaces all of that with shard 0's descriptions.
UPDATE sluice.objects SET version = 2;
UPDATE sluice.schema_version SET dropped = 2;

-- These would fail anyway with their caller's rights.
REVOKE EXECUTE ON FUNCTION sluice.lend_role_rights, sluice.collect_role_rights, sluice.put_label, sluice.inherit_placement,
  sluice.guard_placement, backend_notify, sluice.node_tree, sluice.with_clock, sluice.bind_clock,
  sluice.interleave, sluice.mark_interleaved, sluice.describe, sluice.changes FROM PUBLIC;

CREATE EVENT TRIGGER sluice_guard_ddl ON ddl_command_start EXECUTE FUNCTION sluice.guard_ddl();

-- pg_dump leaves out the members of an extension, and plpgsql is the one that every database has.
ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_guard_ddl;
ALTER EXTENSION plpgsql ADD ACCESS METHOD sluice_moving;
ALTER EXTENSION plpgsql ADD SCHEMA sluice;
DO $$
DECLARE
  o record;
BEGIN
  FOR o IN SELECT i.type, i.identity FROM pg_depend, pg_identify_object(classid, objid, 0) i
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'sluice'::regnamespace
  LOOP
    EXECUTE format('ALTER EXTENSION plpgsql ADD %s %s', o.type, o.identity);
  END LOOP;
END $$;

-- It also leaves out privileges that are as they were installed, as those that the node revoked should count.
INSERT INTO pg_init_privs SELECT oid, 'pg_proc'::regclass, 0, 'i', proacl FROM pg_proc p
  WHERE oid < 16384 AND proacl IS NOT NULL AND NOT EXISTS (SELECT FROM pg_init_privs WHERE objoid = p.oid AND classoid = 'pg_proc'::regclass);
UPDATE pg_init_privs SET initprivs = proacl FROM pg_proc p WHERE objoid = p.oid AND classoid = 'pg_proc'::regclass AND initprivs <> proacl;
UPDATE pg_init_privs SET initprivs = relacl FROM pg_class c
  WHERE objoid = c.oid AND classoid = 'pg_class'::regclass AND objsubid = 0 AND initprivs <> relacl;
