-- Notes are ordered by where the WAL ended when they were made, which no clock and no rollback takes back.
-- As in 9_key_places.sql, a new table takes the old one's name.
DO $$
DECLARE
  old regclass := 'sluice.key_notes';
BEGIN
  UPDATE pg_class SET relname = 'index of retired ' || oid WHERE oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = old);
  UPDATE pg_class SET relname = 'retired ' || oid WHERE oid = old;
  UPDATE pg_type SET typname = '_retired ' || old::oid WHERE oid = (SELECT typarray FROM pg_type WHERE typrelid = old);
  UPDATE pg_type SET typname = 'retired ' || old::oid WHERE typrelid = old;
  EXECUTE format('CREATE TABLE sluice.key_notes (LIKE sluice.%I INCLUDING ALL)', 'retired ' || old::oid);
END $$;
ALTER TABLE sluice.key_notes ALTER noted TYPE bigint USING NULL, SET (autovacuum_analyze_threshold = 2000000000);
