# A dump with a pending foreign key did not restore

**Found by** a model testing the archive and dumps, and again by one testing the operator's tools.

**How it showed.** A dump was taken while only one of a foreign key's two tables was distributed. `pg_dump` said nothing, and the restore stopped at `ADD CONSTRAINT`, after the load.

**Cause.** A key becomes pending when one of its tables is placed. A dump places tables first and adds keys last, and by then no shard has the rows of both tables with which to check it.

**Fix.** [In a restore](dump-with-namesake-reference-fails.md), such a key is added as `NOT VALID`, with a warning. Writes that need it are refused, as for any pending key. Once both tables are placed it is enforced, and `VALIDATE CONSTRAINT` checks the old rows. Marking it valid unchecked would have trusted a file that anyone can edit.

**Cost.** The restored key differs from the dumped one in that mark. Before version 18, PostgreSQL takes no `NOT VALID` foreign key on a partitioned table, so such a restore still stops there with its error.

**Test.** `TestADumpRestoresAPendingKey` in `test/schema`. Its first form showed that the key was missing after a restore.
