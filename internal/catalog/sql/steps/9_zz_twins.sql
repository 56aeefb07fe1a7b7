-- Changes of placement that are under way; see package twin.

-- A twin takes the rows of a relation, or else the entries of one of its future keys.
CREATE TABLE sluice.twins (
  name name PRIMARY KEY,
  relation oid NOT NULL,
  -- The relation's OID on shard 0.
  built oid NOT NULL,
  key text,
  -- What must stay true of the relation meanwhile.
  facts text[],
  -- SQL that narrows the twin's rows, called stored, to about the one called gone.
  finder text NOT NULL,
  -- This shard's rows have been copied up to this place.
  copied tid NOT NULL DEFAULT '(0,0)',
  -- How many microseconds a writer waits for each row, so that the twins can catch up.
  delay integer NOT NULL DEFAULT 0
);

-- The versions of rows that a relation has got or lost, and its twins have not, as their own bytes. Moment orders those of one place.
CREATE TABLE sluice.twin_changes (twin name NOT NULL, place tid NOT NULL, moment pg_lsn NOT NULL, xid xid8 NOT NULL, added boolean NOT NULL, image bytea NOT NULL)
  WITH (autovacuum_analyze_threshold = 2000000000);
CREATE INDEX ON sluice.twin_changes (twin, place, moment);
