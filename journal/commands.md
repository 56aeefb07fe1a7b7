# Notes of commands

## Problem

DDL runs on every shard, and the gateway repairs what that leaves wrong: it numbers a new serial column, gives `CURRENT_TIMESTAMP` one value, and copies reference tables. It used to [go by the difference](catalog.md#going-by-the-difference) of the schemas, and by a block's text. Both are guesses. A rename looks like a new column, a second default hides the first, and a block builds strings. Seven bugs came of that, and several destroyed rows.

## What is noted

Event triggers at the start and end of each command record its text, its settings, and the tables that it gave columns or rewrote. Columns go by number. The text comes from the call stack, which is the only place where PostgreSQL shows it. The catalog cannot replace it: after `ADD ... DEFAULT a, ALTER ... SET DEFAULT b` it holds only `b`.

Shard 0 always runs a block first. The others run it too if it used no rows. They repeat its commands if it did, or if their digest then differs.

| Option | Against |
| --- | --- |
| Always repeat the commands | It would refuse blocks that work: with `create_distributed_table`, several statements in one string, or DDL in a `SECURITY DEFINER` function. |
| Undo the block, and run its commands as plain statements | Its writes to plain tables lie between them. |
| Refuse `ALTER TABLE` on spread tables in blocks | Guarded migrations are how most tools write them. |

These were weighed by reasoning.

## Which rows a block used

`pg_stat_get_xact_numscans` and its kin count by OID. What moves between the end of one command and the start of the next is the block's own doing.

A caught exception undoes notes but not counts. So an index that was built and undone would look like a forbidden read, and the excuse must outlast a rollback too. The first version kept it in a sequence. That showed in `pg_sequences`, which a test of dumps noticed. Now each excused scan is matched by one scan of an empty table.

Two gaps of the first design were closed later: [a read beside a rebuild](bugs/block-hides-read-beside-rebuild.md), and [a block's own function that reads the clock](bugs/blocks-function-reads-shards-clock.md).
