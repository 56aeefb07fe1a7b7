# A dump did not restore if a role had passed a right on

Found by a model testing the operator's tools.

**How it showed.** A role that held a right `WITH GRANT OPTION` had granted it to another. The restore stopped there with 42501, and later grants and the rows of materialized views were missing.

**Cause.** `pg_dump` names such a grantor with `SET SESSION AUTHORIZATION`. That takes a superuser, and no client is one.

**Fix.** In a session that seems to restore a dump, by the sign that DDL already goes by, the statement acts as `SET ROLE`. That records the same grantor, and gives no right that the session lacked. Other sessions still get PostgreSQL's 42501.

**Cost.** The grantor must be granted to `sluice` in the target, as owners are. In such a session `session_user` stays `sluice`.

**Test.** `TestADumpRestoresARightThatWasPassedOn` in `test/schema`.
