-- What the import keeps on the old server. None of it is a table, which a publication FOR ALL TABLES would send to
-- subscribers that lack it. So its values are in comments.
CREATE VIEW sluice_import.position AS SELECT obj_description(to_regclass('sluice_import.position'), 'pg_class')::pg_lsn AS lsn;
CREATE VIEW sluice_import.schema_changes AS
SELECT obj_description(oid, 'pg_proc') AS what, oid::regprocedure AS note FROM pg_proc WHERE proname ~ '^change_' AND pronamespace = 'sluice_import'::regnamespace ORDER BY oid;
CREATE SEQUENCE sluice_import.refreshes;

-- It takes a superuser to pass for the import.
CREATE FUNCTION sluice_import.is_import() RETURNS boolean LANGUAGE sql AS $$
  SELECT current_setting('session_replication_role') = 'replica' AND current_setting('application_name') = 'sluice import'
$$;

-- The flag is a function's body, since that reaches transactions with older snapshots too.
CREATE FUNCTION sluice_import.is_fenced() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN false; END';

CREATE FUNCTION sluice_import.check_fence() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF sluice_import.is_fenced() AND NOT sluice_import.is_import() THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'this database has been moved, and takes no more writes';
  END IF;
END $$;

CREATE FUNCTION sluice_import.fence() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM sluice_import.check_fence();
  RETURN NULL;
END $$;

-- An event trigger is not told the objects of a GRANT. This sums up the rights on those that could be temporary, and are not.
-- Its comment has the sum with which the import began.
CREATE FUNCTION sluice_import.lasting_rights() RETURNS text LANGUAGE sql AS $$
  SELECT sum(hashtextextended(concat_ws(' ', object, part, acl), 0))::text FROM (
    SELECT oid, 0, relnamespace, relacl FROM pg_class UNION ALL SELECT oid, attnum, relnamespace, attacl FROM pg_attribute JOIN pg_class ON oid = attrelid
    UNION ALL SELECT oid, 0, pronamespace, proacl FROM pg_proc UNION ALL SELECT oid, 0, typnamespace, typacl FROM pg_type
  ) AS objects (object, part, schema, acl) JOIN pg_namespace ON oid = schema WHERE acl IS NOT NULL AND nspname !~ '^pg_temp_';
$$;

-- Each transaction has a note of its own, so that none waits for another. The settings keep event triggers quiet.
CREATE FUNCTION sluice_import.add_note(what text) RETURNS void LANGUAGE plpgsql SET session_replication_role = replica SET application_name = 'sluice import' AS $$
DECLARE
  note CONSTANT text := 'sluice_import.change_' || pg_current_xact_id();
BEGIN
  IF to_regproc(note) IS NULL THEN
    EXECUTE format('CREATE FUNCTION %s() RETURNS void LANGUAGE sql AS %L; COMMENT ON FUNCTION %1$s IS %3$L', note, '', what);
  END IF;
END $$;

CREATE FUNCTION sluice_import.note_change() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  objects text[];
  publication CONSTANT name := (SELECT pubname FROM pg_publication, pg_database d WHERE pubname = 'sluice_import_' || d.oid AND datname = current_database() AND pubupdate);
BEGIN
  IF sluice_import.is_import() OR tg_tag = 'REINDEX' THEN
    RETURN;
  ELSIF tg_tag IN ('GRANT', 'REVOKE') AND pg_my_temp_schema() <> 0 THEN
    objects := ARRAY(SELECT object_identity FROM pg_event_trigger_ddl_commands() WHERE object_type <> ALL ('{TABLE, SEQUENCE, FUNCTION, PROCEDURE, ROUTINE, TYPE, DOMAIN}')
      OR sluice_import.lasting_rights() IS DISTINCT FROM obj_description('sluice_import.lasting_rights'::regproc, 'pg_proc'));
  ELSIF tg_event = 'sql_drop' THEN
    objects := ARRAY(SELECT object_identity FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary AND NOT EXISTS (
      SELECT WHERE object_type IN ('trigger', 'rule', 'policy') AND address_names[1] ~ '^pg_temp(_[0-9]+)?$'));
  ELSE
    objects := ARRAY(SELECT object_identity FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp' AND NOT EXISTS (
      SELECT FROM pg_depend JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
      WHERE (pg_depend.classid, pg_depend.objid) = (pg_event_trigger_ddl_commands.classid, pg_event_trigger_ddl_commands.objid) AND deptype = 'a' AND relpersistence = 't'));
  END IF;
  IF objects = '{}' THEN
    RETURN;
  END IF;
  PERFORM sluice_import.check_fence();
  IF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
    PERFORM nextval('sluice_import.refreshes');
    RETURN;
  END IF;
  PERFORM sluice_import.add_note(concat_ws(' ', tg_tag, objects[1]));
  -- The import is over by now, and its publication must not keep a table that has lost its key from being updated.
  IF tg_event = 'ddl_command_end' AND EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = publication AND relreplident <> 'f' AND pg_get_replica_identity_index(c.oid) IS NULL)
  THEN
    EXECUTE format('ALTER PUBLICATION %I SET (publish = %L)', publication, 'insert');
  END IF;
END $$;
CREATE EVENT TRIGGER sluice_import_changes ON ddl_command_end EXECUTE FUNCTION sluice_import.note_change();
CREATE EVENT TRIGGER sluice_import_drops ON sql_drop EXECUTE FUNCTION sluice_import.note_change();
ALTER EVENT TRIGGER sluice_import_changes ENABLE ALWAYS;
ALTER EVENT TRIGGER sluice_import_drops ENABLE ALWAYS;
