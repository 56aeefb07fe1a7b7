# A compared write to a reference table waits for an open GRANT

**Still open.** It loses nothing and answers nothing wrongly. The wait obeys timeouts, and is seen by the search for deadlocks.

**Found by** a model trying to break [the comparison of copies that the writer may not read](uncompared-writes-split-reference-copies.md), which caused it.

**How it shows.** A reference table has row security, or its writer may not read it, and a trigger that reads a table. While another transaction has an uncommitted `GRANT` or `ALTER TABLE ... SET` on it, that role's writes wait. PostgreSQL's do not.

**Cause.** The comparison lifts the restrictions in the table's row of `pg_class`, and that transaction has changed the same row.

**Why it stays.** Not comparing whenever the row is locked would bring back copies that differ for good, which is worse. Lending the role `pg_read_all_data` would let a function in the table's index read every table. Changing `pg_policy` and `pg_attribute` in place of `pg_class` would only move the wait to grants on columns. Scanning as the superuser, where no index or statistics have an expression, was weighed too. But `CREATE STATISTICS` does not wait for writers, so an owner could add one between that check and the scan, and have its function run as the superuser.

**Test.** `TestComparedWriteBesideAnOpenGrant` in `test/transactions`, which is expected to fail.
