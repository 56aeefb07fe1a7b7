-- The change feed; see package feed.

-- Changes of published tables, until they are in the log. Session and seq are the transaction's id, and batch and place give its order.
-- Frees and takes have a hash of 8 bytes for each unique value that another shard's row may take or have freed.
CREATE TABLE sluice.feed_rows (xid xid8 NOT NULL, session numeric NOT NULL, seq bigint NOT NULL, batch bigint NOT NULL, place pg_lsn NOT NULL, line text NOT NULL,
  frees bytea, takes bytea)
  WITH (autovacuum_analyze_threshold = 2000000000, vacuum_truncate = off);
CREATE INDEX ON sluice.feed_rows (xid);

-- The rest has rows on shard 0 alone. The log ends at lsn, and has every commit up to that timestamp.
CREATE TABLE sluice.feed_head AS SELECT 16777216::bigint AS lsn, 0::bigint AS tick, 0::bigint AS counter;
-- A chunk of entries. Begun is where the transaction of its first one begins.
CREATE TABLE sluice.feed_log (first bigint NOT NULL, beyond bigint PRIMARY KEY, begun bigint NOT NULL, entries bytea NOT NULL) WITH (vacuum_truncate = off);
-- The gateway compresses them.
ALTER TABLE sluice.feed_log ALTER entries SET STORAGE EXTERNAL;
CREATE TABLE sluice.feed_layouts (id text PRIMARY KEY, layout jsonb NOT NULL);
-- Holder stands for the connection that uses the slot, which renews the tick in held_until.
CREATE TABLE sluice.feed_slots (
  name name PRIMARY KEY, temporary boolean NOT NULL, confirmed bigint NOT NULL, lost boolean NOT NULL DEFAULT false, holder bigint, pid integer, held_until bigint);

-- Roles with REPLICATION. In pg_authid it would let them make slots on a shard's own WAL. Every shard has these.
CREATE TABLE sluice.role_replicators (role oid PRIMARY KEY);

-- The columns of pg_publication that pg_sluice.mute_publications has changed.
CREATE TABLE sluice.muted_publications (publication oid PRIMARY KEY, declared jsonb NOT NULL);
GRANT SELECT ON sluice.muted_publications TO PUBLIC;
