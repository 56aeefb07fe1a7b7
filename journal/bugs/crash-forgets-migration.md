# The first proof of a switch had holes, and barred sound imports

**Found by** a model testing that change.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a crash of the old server, a switch succeeded without a migration that had forced row security. | Notes of DDL were in an unlogged table, and the comparison leaves out what is suspended. | Each note is a comment on a function. |
| A concurrent refresh that committed during a switch was lost. | It was counted after the wait for writers had begun. | The count comes first. |
| A renamed schema kept the old server fenced. | Sequences were stopped, by name, beside an open migration. | The fence waits for writers first. |
| Later rights and passwords that cannot come along went unmentioned. | Only the first check listed them. | `--check` and `--switch` list new ones. |
| No switch succeeded with a generated value that is computed otherwise, a materialized view with NULL in a `NOT NULL` domain, or a placement that adds a column. | Those differences could not be accepted. | The first two can, and the third is allowed. |

**Cost.** None.

**Test.** `TestWhatDiffersByDesignCanBeAccepted` in `test/movein` has the last two rows, and `TestACrashOfTheOldServerForgetsNoMigration` the first. The others are `TestARefreshThatCommitsDuringASwitchComesAlong` and `TestAMigrationBesideTheFenceLeavesItLifted`.
