# A migration that updates a busy row through a view can starve

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model trying to break recent fixes.

**How it shows.** A migration in one batch alters a table, and then updates through a view a row of a plain table that others keep changing. It gets 40001 once `sluice.retry_timeout` has passed. Naming the table in place of the view gets it through. The last release has no lock for either form, and gets through by chance.

**Cause,** by reading the code. A migration that keeps losing [locks the tables whose rows it changes](busy-row-starves-writer.md). `noteWrite` looks for those among the query's `Relations`, which seem to have the view and not the table under it. A write inside a function probably has the same gap.

**What to try.** Have `noteWrite` follow views and functions to the tables that they write. `Access.Writes` cannot serve alone, since it is a mask and names no table. This has not been tried.

**Test.** `TestMigrationThatEndsWithABusyRowUnderAView` in `test/transactions`.
