# A dump did not restore if a check read a reference table

**Found by** a model testing the operator's tools.

**How it showed.** A distributed table's check, or a domain's, called a function that read a reference table whose name sorted later. The restore was refused at that table's `CREATE TABLE`.

**Cause.** A dump makes each table plain, and labels it in its next statement. In between, the function reads a table of shard 0.

**Fix.** `CREATE TABLE` is accepted, with a warning, if functions name that table and none of them could mean another: they could not run before. Until it is placed, the tables whose checks read it cannot be written. A domain's or an aggregate's function can be called anywhere, so for those the new table itself takes no rows, and stays as it is on the other shards. Accepting any such `CREATE TABLE` would have let one role stop another's table with a namesake. A restore [now may](dump-with-namesake-reference-fails.md).

**What stays.** The tester also saw that a dump stops at a trigger which still uses a plain table, as it may while tables are distributed one at a time. Finish that before dumping.

**Test.** `TestADumpRestoresCodeThatReadsALaterReferenceTable` in `test/schema`, which failed first.
