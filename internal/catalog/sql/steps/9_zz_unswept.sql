-- The tables from which a split has yet to delete the other half's rows.
CREATE TABLE sluice.unswept (relation oid PRIMARY KEY);
INSERT INTO sluice.unswept SELECT oid FROM pg_class, sluice.layout WHERE strays AND relkind IN ('r', 'm');
