-- A change of the old database's schema leaves a row, which comes in the stream at the place of that change.
CREATE TABLE sluice_import.schema_changes (what text);
CREATE FUNCTION sluice_import.note_change() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF tg_event = 'sql_drop' THEN
    INSERT INTO sluice_import.schema_changes SELECT concat_ws(' ', tg_tag, object_identity) FROM pg_event_trigger_dropped_objects()
    WHERE original AND NOT is_temporary AND object_identity !~ 'sluice_import|pg_temp' LIMIT 1;
  ELSE
    INSERT INTO sluice_import.schema_changes SELECT concat_ws(' ', tg_tag, object_identity) FROM pg_event_trigger_ddl_commands()
    WHERE tg_tag NOT IN ('REFRESH MATERIALIZED VIEW', 'REINDEX') AND coalesce(object_identity, '') !~ 'sluice_import|pg_temp' LIMIT 1;
  END IF;
END $$;
CREATE EVENT TRIGGER sluice_import_changes ON ddl_command_end EXECUTE FUNCTION sluice_import.note_change();
CREATE EVENT TRIGGER sluice_import_drops ON sql_drop EXECUTE FUNCTION sluice_import.note_change();
ALTER EVENT TRIGGER sluice_import_changes ENABLE ALWAYS;
ALTER EVENT TRIGGER sluice_import_drops ENABLE ALWAYS;
