-- See 4_owners_work.sql.
CREATE TABLE sluice.restriction AS SELECT true AS once;
