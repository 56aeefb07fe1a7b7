# A rename deadlocked with its own transaction's cursor

**Found by** a model testing the core.

**How it showed.** A lone client with a long cursor open got 40001 for `RENAME` on the cursor's table, or for `DROP` of a table that refers to it. PostgreSQL runs them.

**Cause.** The [earlier fix](own-cursor-deadlocks-ddl.md) spared plain cursors, on the guess that PostgreSQL refuses all DDL on their tables. It does not, and here the cursor is on another backend anyway.

**Fix.** Every open cursor is fetched into the buffer before DDL.

**Cost.** DDL waits for that, also if it concerns another table. `TRUNCATE` and `ADD COLUMN` on a cursor's table succeed, where PostgreSQL gives 55006. The cursor's rows stay right.

**Test.** `TestDDLOnTheTableOfAnOwnCursor` in `test/transactions`.
