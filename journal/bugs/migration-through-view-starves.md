# A migration that updates a busy row through a view can starve

**Found by** a model trying to break recent fixes.

**How it showed.** A migration in one batch alters a table, and then updates through a view a row of a plain table that others keep changing. It got 40001 once `sluice.retry_timeout` had passed. Naming the table in place of the view got it through. So it went with a write in a function or a trigger.

**Cause.** A migration that keeps losing [locks the tables whose rows it changes](busy-row-starves-writer.md). `noteWrite` looked for those only among the relations that the statement names. It also passed over any statement that names its row by a key, although its trigger may write another.

**Fix.** It looks among all that the statement reaches, and passes over only one that is proved to stay on its row.

**Cost.** From a migration's third attempt, the writers of those tables wait for its commit.

**Test.** `TestMigrationThatReachesABusyRowIndirectly` in `test/transactions`. All four of its cases failed without the fix.
