-- The CACHE that each sequence was given, where that is not 1.
CREATE TABLE sluice.sequence_caches (sequence oid PRIMARY KEY, size bigint NOT NULL);
