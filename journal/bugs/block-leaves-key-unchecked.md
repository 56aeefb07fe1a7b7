# A block could not write a plain table with a key across shards

Found by a model testing stored code.

**How it showed.** `DO` with an insert into a plain table that refers to a distributed one got 0A000, from the guard of the commit.

**Cause.** A block that needs no calls ran on shard 0 as DDL does, and nothing took its keys' notes.

**Fix.** A block that may change such a key is planned as a query, like a call of a procedure.

**Test.** `block_keys.sql` in `test/sql`.
