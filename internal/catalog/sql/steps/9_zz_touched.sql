-- See 0_touched.sql. The column has long been unused, and is renamed without a lock, which a prepared transaction could refuse.
UPDATE pg_attribute SET attname = 'reconciled' WHERE attrelid = 'sluice.schema_version'::regclass AND attname = 'relayed';

-- The objects that recent versions have dropped. Those before are covered by sluice.schema_version.dropped.
CREATE TABLE sluice.dropped_objects (version bigint, key text, PRIMARY KEY (version, key));
CREATE INDEX object_versions ON sluice.objects (version);

-- The tables that the present statement names, if it can use no others.
ALTER TABLE sluice.progress ADD named oid[];
