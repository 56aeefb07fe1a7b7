# A locking join waited for a split's whole deletion

Found by a tester, who sent the new kinds of statement during a held deletion. No release had it.

**How it showed.** `SELECT ... FROM a JOIN b ON ... FOR UPDATE` did not return until the halves had deleted each other's rows. That takes about as long as writing the shard once. With a comma in place of `JOIN` it did not wait.

**Cause.** Such a query lists `ctid` and `xmin` of the tables that it locks. A table is sifted by joining it with an empty row, which hides those columns. The other way, a condition in `WHERE`, was taken only for a table outside every join.

**Fix.** The condition goes into `WHERE` whenever no outer join pads the table, and no alias hides its name.

**Left.** A locked table on the nullable side of an outer join still waits. PostgreSQL allows that only where it can make the join an inner one. So does a statement with two writes in `WITH` to one reference table, beside one to a distributed table.

**Test.** `TestALockingJoinDoesNotWaitForTheDeletion`, in `test/split`.
