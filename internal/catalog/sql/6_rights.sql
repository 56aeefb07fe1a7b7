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

-- Tools list the tables and views outside PostgreSQL's own schemas, and then read, empty or drop them. So clients are not shown Sluice's.
DO $$
DECLARE
  patience constant text := current_setting('lock_timeout');
  v regclass;
BEGIN
  SET LOCAL allow_system_table_mods = on;
  SET LOCAL lock_timeout = '1ms';
  FOREACH v IN ARRAY '{pg_tables, pg_views, pg_indexes}'::regclass[] LOOP
    CONTINUE WHEN pg_get_viewdef(v) LIKE '%sluice%';
    EXECUTE format('CREATE OR REPLACE VIEW %s AS %s AND (n.nspname <> ''sluice'' OR SESSION_USER = ''postgres'')', v, rtrim(pg_get_viewdef(v), ';'));
  END LOOP;
  PERFORM set_config('lock_timeout', patience, true);
EXCEPTION WHEN lock_not_available THEN
  NULL; -- A prepared transaction has read one, and cannot end before the shard serves. The next upgrade tries again.
END $$;
