CREATE SCHEMA sluice;
GRANT USAGE ON SCHEMA sluice TO PUBLIC;

-- One row for each committed transaction whose home is this shard, and one for
-- each id that a lookup has fenced. A fence has no attempt. A result is the reply to
-- the statements that came with the commit, for a gateway that does not get it.
CREATE TABLE sluice.outcomes (
    session bigint NOT NULL,
    seq     bigint NOT NULL,
    tick    bigint,
    counter bigint,
    issued  integer NOT NULL,
    attempt integer,
    result  bytea,
    PRIMARY KEY (session, seq)
) WITH (autovacuum_analyze_threshold = 2000000000);

-- Ids issued before the watermark have expired. Rows issued before purged may be gone.
CREATE TABLE sluice.retention (format integer NOT NULL, watermark integer NOT NULL, purged integer NOT NULL);
INSERT INTO sluice.retention VALUES (1, 0, 0);

CREATE TABLE sluice.schema_version (
  version bigint NOT NULL,
  -- Set only inside the bracket, so only the changing transaction sees it: statement, block, relay or roles.
  changing text,
  -- The schema's digest when the last block began.
  digest numeric,
  -- The DDL that code has run since a relay began.
  relayed jsonb,
  -- The last version at which an object was dropped.
  dropped bigint NOT NULL DEFAULT 0
);
INSERT INTO sluice.schema_version VALUES (1);

-- What is kept out of PostgreSQL's catalogs about roles; see lend_role_rights.
CREATE TABLE sluice.role_admins (role oid PRIMARY KEY);
CREATE TABLE sluice.role_settings (database oid, role oid, settings text[] NOT NULL, PRIMARY KEY (database, role));

-- Changing a table's access method rewrites it from its latest rows, whatever the transaction's snapshot.
CREATE ACCESS METHOD sluice_moving TYPE TABLE HANDLER heap_tableam_handler;

-- A description of each of the users' objects; see describe.
CREATE TABLE sluice.objects (
  key text PRIMARY KEY,
  -- Changes whenever a catalog row of the object does, so that only those are described again.
  stamp bigint NOT NULL,
  -- The schema version at which the description last changed.
  version bigint NOT NULL,
  description jsonb NOT NULL
);

CREATE TABLE sluice.notifications (
  -- The term of the primary. After a failover, ids of transactions that left no trace are used again.
  term bigint NOT NULL,
  xid xid8 NOT NULL,
  session numeric NOT NULL,
  seq bigint NOT NULL,
  sent timestamptz NOT NULL,
  channel text NOT NULL,
  payload text NOT NULL
);
CREATE INDEX ON sluice.notifications (term);
CREATE INDEX ON sluice.notifications (xid);

-- Functions of Sluice's own take these names.
UPDATE pg_proc SET proname = 'backend_' || proname WHERE oid < 16384 AND proname IN ('now', 'transaction_timestamp', 'statement_timestamp');
UPDATE pg_proc SET proname = 'backend_notify' WHERE oid = 'pg_notify'::regproc;
