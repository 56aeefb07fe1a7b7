# On PostgreSQL 18, a dump of an inheriting table did not restore

Found by a model testing the operator's tools.

**How it showed.** A child table had a primary key or a `NOT NULL` on an inherited column. Its dump held `CREATE TABLE child (NOT NULL id) INHERITS (...)`, and the restore stopped there with 42601. `ALTER TABLE ONLY parent ... SET NOT NULL` leads to `NOT NULL NO INHERIT` likewise.

**Cause.** The gateway has the parser of 17. Syntax that is new in 18 was refused on the ground that nobody has to write it, but `pg_dump` does.

**Fix.** If a statement does not parse on 18, those two forms are respelled in as many bytes, the first as a `CHECK`, and the tree is then put right (`sqltext/notnull.go`). Each respelled place must have become a constraint, or the first error stands. Shards get the client's own text.

**Cost.** Such a statement is parsed twice. It gets 0A000 if it has the first form and must also be printed anew, as for `UNLOGGED`. `NOT NULL ... NOT VALID` stays a syntax error, since plans trust a column's `NOT NULL`; only a dump of another server can hold it.

**Not Sluice's.** `pg_dump` writes such a constraint's own name without quotes, so one that needs them restores on no server.

**Tests.** `TestParseFollowsTheShardsVersion` in `internal/sqltext`, and `TestADumpRestoresNotNullThatIsNotInherited` in `test/schema`, which shows the bug only on 18. The first had compared no trees before: its printer failed alike on both sides.
