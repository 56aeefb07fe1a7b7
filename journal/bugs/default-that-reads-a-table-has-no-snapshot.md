# A default that read a table had no snapshot

Found by a model testing what transactions see, and a model checking recorded histories.

## How it showed

With `DEFAULT current_rate()`, an `INSERT` stored the rate from before an acknowledged update, and copies of a reference table got different ones. At REPEATABLE READ the snapshot moved past what the default had read. A default that took a lock and counted gave one number twice.

## Cause

The planner had two accounts of a statement. Its reach covered defaults, and gave the right `Reads`. But `Blind` came from a second test, of the text's own functions and a flag of the table, and won. Five more places in the planner and three in the executor set `Blind` by reasons of their own.

## Fix

`plan/exempt.go` grants every exemption, from the reach alone: a text is blind if nothing that it sets off may read a row. Each step of a program is analyzed as a statement is. A step can bring one excuse, that it finds its one table's rows by locks. That takes away that table's own read, and leaves those of triggers, cascades, policies and functions.

Siblings that went with it: `INSERT ... SELECT unnest(...)`, `query_to_xml`, the query that computes a `COPY`'s defaults, the last step of a job queue's claim and of an update by primary key, and the step that locks a sorted query's rows.

A domain's check that reads a table is in every statement's reach, since any may meet the type. Counting it always would have given `SELECT pg_advisory_xact_lock(1)` a snapshot older than its lock, so it counts only where the statement can give a value such a type.

## Cost

Such inserts wait for commits on what they read, and can get 40001 as other readers do. At READ COMMITTED each round of a `COPY` that reads takes a snapshot of its own, where PostgreSQL gives stable functions one for the whole statement.

## Test

`TestSnapshotCoversWhatStatementsReadUnseen`, `TestDefaultKeepsTheLockRule` and `TestUnseenReadsWaitForACommitThatMayBeAcknowledged` in `test/transactions`. The scripts needed hundreds of tries to meet a commit that was acknowledged and not yet applied. The last test holds one in doubt, and wants each statement to wait.

`TestClaimsCoverTheLocksThatPostgreSQLTakes` in `test/sql` runs 28 statements that read a table unseen, and compares each claim with the locks that the backend took. It found no further hole. It covers only those statements, and locks show no keys.

That check (`test/claims`) now also runs for every statement of the scripts in `test/sql`, and of the generator with and without its triggers and policies. It watches the plain PostgreSQL that they are compared with, which has all the rows and so takes every path that any shard would. Asking each shard's backends was the other way, but it needs a switch in the product, and tables' numbers differ between shards. It checks whole statements, and not their steps or keys. Its first run found only that `pg_get_viewdef` locks tables whose rows it does not read.
