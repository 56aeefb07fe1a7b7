GRANT SET ON PARAMETER sluice.result_buffer, sluice.retry_timeout TO PUBLIC;

-- These would fail anyway with their caller's rights.
REVOKE EXECUTE ON FUNCTION sluice.lend_role_rights, sluice.collect_role_rights,
  sluice.lend_database, sluice.collect_database, sluice.label_database, sluice.put_label, sluice.inherit_placement,
  sluice.guard_placement, backend_notify, sluice.node_tree, sluice.with_clock, sluice.bind_expressions,
  sluice.dblink_connect, sluice.dblink_disconnect, sluice.dblink_connections, sluice.dblink_exec, sluice.draw_values, sluice.raw_page,
  sluice.settle_sequences, sluice.show_caches, sluice.hide_caches, sluice.hide_identities, sluice.show_identities, sluice.describe, sluice.changes FROM PUBLIC;
