-- What one statement of Sluice's leaves for the next, out of the reach of users' code. No row of these is ever committed.

-- The pages of sluice.take_key_notes after the first.
CREATE TYPE sluice.key_event AS (key text, digest uuid, owner bigint, event integer, shown text, subject json, turn bigint);
CREATE TABLE sluice.key_pages (xid xid8, round bigint, page integer, events sluice.key_event[] NOT NULL, PRIMARY KEY (xid, round, page))
  WITH (autovacuum_analyze_threshold = 2000000000);
ALTER TABLE sluice.key_pages ALTER events SET STORAGE EXTERNAL;

-- The rows of sluice.receive_rows, as the bytes of an array of that type.
CREATE TABLE sluice.arrivals (xid xid8, offer integer, type oid NOT NULL, image bytea NOT NULL, PRIMARY KEY (xid, offer))
  WITH (autovacuum_analyze_threshold = 2000000000);
ALTER TABLE sluice.arrivals ALTER image SET STORAGE EXTERNAL;
