-- While rows are replayed from another server, their triggers have run there already, and their foreign keys have been checked.
-- This does for all tables and sessions what session_replication_role does for one session. Unique keys are still checked.
CREATE FUNCTION pg_sluice.suspend_triggers(suspend boolean, caller name) RETURNS void LANGUAGE plpgsql STRICT :PRIVILEGED AS $$
DECLARE
  target regclass;
BEGIN
  PERFORM sluice.require_operator('suspend triggers', caller);
  IF sluice.changing() IS NULL THEN
    PERFORM sluice.refuse('sluice.suspend_triggers would change one shard alone', 'Call it in a SELECT of its own.');
  END IF;
  INSERT INTO sluice.suspended
  SELECT tgrelid, t.oid, tgenabled FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid LEFT JOIN pg_constraint k ON k.oid = tgconstraint
    WHERE suspend AND tgenabled <> 'D' AND tgrelid <> 'sluice.turns'::regclass AND (contype = 'f' OR NOT tgisinternal AND pronamespace <> 'sluice'::regnamespace)
  UNION ALL SELECT oid, NULL, NULL FROM pg_class WHERE suspend AND relforcerowsecurity;
  FOR target IN SELECT oid FROM pg_class WHERE oid IN (SELECT relation FROM sluice.suspended) LOOP
    EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', target);
  END LOOP;
  UPDATE pg_trigger SET tgenabled = CASE WHEN suspend THEN 'D' ELSE enabled END FROM sluice.suspended s WHERE oid = s.trigger;
  -- Any update also has backends read the table's triggers again.
  UPDATE pg_class SET relforcerowsecurity = NOT suspend AND (relforcerowsecurity OR oid IN (SELECT relation FROM sluice.suspended s WHERE s.trigger IS NULL))
  WHERE oid IN (SELECT relation FROM sluice.suspended);
  DELETE FROM sluice.suspended WHERE NOT suspend;
END $$;

CREATE FUNCTION sluice.suspend_triggers(suspend boolean) RETURNS void LANGUAGE sql RETURN pg_sluice.suspend_triggers(suspend, current_user);

-- A foreign key gets new triggers when one of its tables is placed. They are off if PostgreSQL's own for that key are.
CREATE FUNCTION pg_sluice.keep_suspended(constraint_oid oid) RETURNS void LANGUAGE sql AS $$
  WITH made AS (
    INSERT INTO sluice.suspended SELECT tgrelid, oid, tgenabled FROM pg_trigger WHERE tgconstraint = constraint_oid AND tgenabled <> 'D' AND tgrelid <> 'sluice.turns'::regclass
      AND EXISTS (SELECT FROM sluice.suspended s JOIN pg_trigger t ON t.oid = s.trigger WHERE t.tgconstraint = constraint_oid)
    RETURNING trigger)
  UPDATE pg_trigger SET tgenabled = 'D' WHERE oid IN (TABLE made);
$$;
REVOKE EXECUTE ON FUNCTION pg_sluice.keep_suspended FROM PUBLIC;

-- When the import moves the writes back to the old server, it makes a function of this name. Then only its own DDL passes.
CREATE FUNCTION pg_sluice.check_import_fence() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc('sluice_import.refuses_ddl') AND pg_has_role(proowner, 'sluice', 'USAGE'))
    AND NOT (current_setting('application_name') = 'sluice import' AND pg_has_role(sluice.actor(), 'sluice', 'USAGE'))
  THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'this database has been moved, and takes no more writes';
  END IF;
END $$;
