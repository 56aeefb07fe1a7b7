-- The default role may create schemas, trusted extensions and roles. It does not own the database, whose owner
-- could change its settings on one shard. "$user" would name Sluice's own schema, so its search path leaves that out.
CREATE ROLE sluice LOGIN CREATEROLE PASSWORD :PASSWORD;
ALTER ROLE sluice SET search_path = public;
GRANT ALL ON DATABASE sluice TO sluice WITH GRANT OPTION;
ALTER SCHEMA public OWNER TO sluice;
SELECT sluice.collect_role_rights(), sluice.make_steppers();
SELECT pg_sluice.describe('anew', pg_sluice.everything(), pg_sluice.catalogs(), '{}');
-- So far each shard has described itself. The first change replaces all of that with shard 0's descriptions.
UPDATE sluice.objects SET version = 2;
UPDATE sluice.schema_version SET dropped = 2;
UPDATE sluice.release SET described = installed;

CREATE EVENT TRIGGER sluice_guard_ddl ON ddl_command_start EXECUTE FUNCTION sluice.guard_ddl();
ALTER EXTENSION plpgsql ADD EVENT TRIGGER sluice_guard_ddl;
ALTER EXTENSION plpgsql ADD ACCESS METHOD sluice_moving;
ALTER EXTENSION plpgsql ADD SCHEMA sluice;
