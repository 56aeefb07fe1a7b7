-- What sluice.suspend_triggers has turned off: a trigger with its tgenabled, or else a table's FORCE ROW LEVEL SECURITY.
CREATE TABLE sluice.suspended (relation oid NOT NULL, trigger oid, enabled "char");
