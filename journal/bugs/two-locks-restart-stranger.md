# An advisory lock and a weak LOCK led to a needless restart

**Found by** a model checking promises against the tests.

**How it showed.** A transaction that began with both got 40001 at its second read of a table in which a stranger had updated another row. `test/disjoint` hid that by a read between the two.

**Cause.** It put its snapshot off, so its branches imported none and read the latest state.

**Fix.** `LOCK` in a mode up to `ROW EXCLUSIVE` takes the snapshot there. A stronger one still puts it off, since it must see the writers that it waits for.

**Test.** `TestAWeakLockAfterAnAdvisoryOneKeepsTheSnapshot` in `test/lockrule`, and `test/disjoint` without that read.

**Cost.** Such a `LOCK` that waits for DDL can restart the transaction. After a stronger one the old restart remains, for tables that the transaction writes and has not locked.
