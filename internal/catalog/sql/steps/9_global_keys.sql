-- This schema is for functions that triggers call, and that no role may call itself.
-- Dumps and tools pass over one whose name starts like this.
SET LOCAL allow_system_table_mods = on;
CREATE SCHEMA pg_sluice;
SET LOCAL allow_system_table_mods = off;

-- The values that a running statement has put into global keys, or taken out. No row of it is ever committed.
CREATE TABLE sluice.key_notes (
  xid xid8 NOT NULL,
  -- Tells the statement's notes from the transaction's earlier ones. That spares a long transaction its own dead rows.
  round bigint NOT NULL,
  -- Whether this note has the commit look for the others of its round. The default is the one that pg_sluice.mute copies.
  guards boolean NOT NULL DEFAULT false,
  noted timestamptz,
  key text,
  digest uuid,
  -- The hash of the row's shard key.
  owner bigint,
  -- 1 for a value that a row got, and -1 for one that it lost. Higher numbers are the events of foreign keys.
  change smallint,
  -- The value as an error may show it.
  shown text,
  -- The values in a foreign key, or the ranges in an exclusion constraint.
  subject text[]
) WITH (autovacuum_analyze_threshold = 2000000000);
CREATE INDEX ON sluice.key_notes (xid, round, guards);
