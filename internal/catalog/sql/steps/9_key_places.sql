-- Notes get the table and ctid that those of one updated row share. A prepared transaction may have
-- a lock on their table, which holds no committed row. So a new one takes its name, as views do in begin.sql.
DO $$
DECLARE
  old regclass := 'sluice.key_notes';
BEGIN
  UPDATE pg_class SET relname = 'index of retired ' || oid WHERE oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = old);
  UPDATE pg_class SET relname = 'retired ' || oid WHERE oid = old;
  UPDATE pg_type SET typname = '_retired ' || old::oid WHERE oid = (SELECT typarray FROM pg_type WHERE typrelid = old);
  UPDATE pg_type SET typname = 'retired ' || old::oid WHERE typrelid = old;
  EXECUTE format('CREATE TABLE sluice.key_notes (LIKE sluice.%I INCLUDING ALL, place text) WITH (autovacuum_analyze_threshold = 2000000000)', 'retired ' || old::oid);
END $$;
