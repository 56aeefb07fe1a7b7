# Comparing a reference table's copies at the commit

## The problem

Each shard computes a write to its copy by itself, under the planner's proof that all get the same. Only writes that read a table [were compared](bugs/uncompared-writes-split-reference-copies.md). A model's review of the design found that several bugs had split copies in writes that the planner had trusted, or had not known to write such a table at all. A function that is wrongly called `IMMUTABLE` was enough.

## Options

| Option | Verdict |
| --- | --- |
| Sum up the transaction's rows by a scan, as some statements do | It reads the whole table for each commit, and does not see what was deleted. |
| PostgreSQL's counts of written rows | They ignore values, and include what a savepoint has undone. |
| A sum in each vote, and the expected one in the home's commit | It saves a round trip, but changes the wire and the commit's core for writes that are rare. |
| A deferred trigger that stops an uncompared commit, as for global keys | A client's `SET CONSTRAINTS ALL IMMEDIATE` would fire it too early. |
| **A sum kept by hidden triggers, which the gateway asks for, and a check by the node** | Chosen. |

## What was built

- Three hidden triggers on each reference table add each changed row's hash to a local setting. They do so in their conditions, so no event is queued, and savepoints undo the sum with the rows.
- If statements that may write a reference table have gone to all shards, the gateway asks for the sums after the deferred triggers. A difference gives 0A000.
- Asking clears a sum. After users' code has run, a node refuses to commit one that is still there. That catches a write to one copy which the planner did not foresee.

A deleted row counts by its primary key, so copies that differ already can still be mended. Any other write to such a row is refused until then.

DDL is not summed. Where it computes values for a reference table, shard 0's rows replace the others', and an extension's tables are [compared whole](bugs/extension-splits-reference-copies.md). The node's check leaves out a transaction that changes the schema.

The statements' own comparisons stay. They tell a race, which is retried, from a difference, and they fail the statement that caused it.

## Cost

These are medians on four shards and three busy processors. The small statements ran 1,000 times on the old and the new program in turn.

| Statement | Before | After |
| --- | --- | --- |
| `UPDATE` of a distributed table's row by its key | 1.30 ms | 1.29 ms |
| The same under a trigger, after which the node checks | 2.19 ms | 2.22 ms |
| `UPDATE` of a reference table's row | 4.6 ms | 6.3 ms |
| `UPDATE` of its 50,000 rows, on three clusters each | 0.70 to 0.88 s | 0.96 to 1.06 s |

A transaction that runs dynamic SQL on all shards may have written a reference table, and so is asked too.

## A wrong guess

The question for the sums first claimed only to take no lock. During a split it therefore waited until the strays had been deleted. It now claims to use no table.

## Tests

`TestCopiesAreComparedAtTheCommit`, `TestCopiesAreComparedAfterTheirTableHasChanged` and `TestAShardRefusesToCommitOneCopy` in `test/transactions`.
