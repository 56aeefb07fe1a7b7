GRANT SET ON PARAMETER sluice.gather_memory, sluice.result_buffer, sluice.retry_timeout TO PUBLIC;

-- These would fail anyway with their caller's rights.
REVOKE EXECUTE ON FUNCTION sluice.lend_role_rights, sluice.collect_role_rights,
  sluice.lend_database, sluice.collect_database, sluice.label_database, sluice.put_label, backend_notify, sluice.node_tree, sluice.with_clock,
  sluice.dblink_connect, sluice.dblink_disconnect, sluice.dblink_connections, sluice.dblink_exec, sluice.draw_values, sluice.raw_page,
  sluice.show_caches, sluice.hide_caches, sluice.changes FROM PUBLIC;

-- A prepared transaction's name holds its id, and whoever knows that can stop the session's later transactions from committing.
REVOKE EXECUTE ON FUNCTION pg_prepared_xact FROM PUBLIC;
CREATE FUNCTION sluice.prepared_xacts(OUT transaction xid, OUT gid text, OUT prepared timestamptz, OUT owner name, OUT database name)
RETURNS SETOF record LANGUAGE sql :PRIVILEGED AS $$
  SELECT transaction, CASE WHEN (SELECT rolsuper FROM pg_authid WHERE rolname = session_user) THEN gid ELSE 'sluice:' || transaction::text END, prepared, rolname, datname
  FROM pg_prepared_xact() p LEFT JOIN pg_authid r ON r.oid = ownerid LEFT JOIN pg_database d ON d.oid = dbid;
$$;

DO $$
DECLARE
  patience constant text := current_setting('lock_timeout');
BEGIN
  IF pg_get_viewdef('pg_prepared_xacts') NOT LIKE '%sluice.prepared_xacts%' THEN
    SET LOCAL allow_system_table_mods = on;
    SET LOCAL lock_timeout = '1ms';
    CREATE OR REPLACE VIEW pg_prepared_xacts AS SELECT * FROM sluice.prepared_xacts();
    PERFORM set_config('lock_timeout', patience, true);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  NULL; -- A prepared transaction has read it. Clients are denied the view until the next upgrade tries again.
END $$;
