-- The fields of the row types that other objects use, as they were before a block's command. No row is ever committed.
CREATE TABLE sluice.used_fields (relation oid, number smallint, row_type oid NOT NULL, type oid NOT NULL, PRIMARY KEY (relation, number));
