-- Changes of placement that are under way; see package twin.

-- A twin takes the rows of a relation, or else the entries of one of its future keys.
-- Built is the relation's OID on shard 0, and shape what must not change meanwhile.
CREATE TABLE sluice.twins (name name PRIMARY KEY, relation oid NOT NULL, built oid NOT NULL, key text, shape text NOT NULL);

-- The writes that a relation's twins have yet to get, as the rows' own bytes. Place gives their order.
CREATE TABLE sluice.twin_changes (twin name NOT NULL, xid xid8 NOT NULL, place pg_lsn NOT NULL, old bytea, new bytea)
  WITH (autovacuum_analyze_threshold = 2000000000, vacuum_truncate = off);
CREATE INDEX ON sluice.twin_changes (twin, place);
