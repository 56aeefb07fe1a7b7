# The way back lost a migration that ran while it compared

**How it showed.** `ALTER COLUMN ... TYPE int USING amount * 100` ran on the cluster after `--back` had compared that table. `--back` succeeded, and the old server kept the former values. Afterwards the cluster still took `CREATE TABLE`, and rows for the new table.

**Cause.** From the comparison on, `--back` trusted the feed, which has no DDL. The cluster's fence was only triggers.

**Siblings.** Swapping the names of columns, tables or an enum's values. A table that was made anew before the comparison, with equal rows: it was in no publication, so its later rows were lost.

**Options.**

| Option | Why not |
| --- | --- |
| Refuse DDL from the start of the comparison | That can take hours, and would stop an application that makes partitions. |
| Give up if the schema's version has changed | The fence's own DDL changes it, and so would any harmless statement. |

**Fix.** A switch sums up the catalog's rows that say what tables hold, with their `xmin`, before it compares and again behind the fence. It gives up if they differ. `--back` first publishes the tables that are missing. Behind the fence the cluster refuses all DDL but the import's, and so changes of roles too.

**Left.** The cluster still takes large objects behind its fence.

**Test.** `TestTheWayBackNoticesAMigrationAfterItsComparison` in `test/movein`.
