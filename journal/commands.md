# Notes of commands

## Problem

DDL runs on every shard, and the gateway repairs what that leaves wrong: it gives a stable default one value, and copies reference tables. It also numbered new serial columns, until [the shards did that themselves](#filling-old-rows). It used to [go by the difference](catalog.md#going-by-the-difference) of the schemas, and by a block's text. Both are guesses. A rename looks like a new column, a second default hides the first, and a block builds strings. Seven bugs came of that, and several destroyed rows.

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

## Filling old rows

At first each shard filled a new column from its own clock and with dummy numbers, and the gateway replaced those when the statement had ended. By then an index, a check, a generated column or the rest of a block could have used them, and the `UPDATE` that replaced them met checks that old rows need not pass. [Four](bugs/added-time-column-corrupts-index.md) [bugs](bugs/added-column-reads-shards-clocks.md) [came](bugs/added-column-keeps-dummy-numbers.md) [of that](bugs/block-renumbers-after-restart.md). Commit e1974c5 still has that design. Now each shard computes the right value in the first place.

**Times.** PostgreSQL offers no hook between parsing a default and evaluating it, so the text has to change. The gateway writes out the call that shards wrap around `CURRENT_TIMESTAMP` in stored expressions anyway. Afterwards the shards mark it as implicit, so the default prints as it was written. A command that `EXECUTE` or a function runs is [wrapped on the shard](bugs/built-command-reads-shard-zeros-clock.md), if its quoting is plain. For the others, and for a stable function whose value differs between shards, one repair remains, which now keeps indexes and checks in step.

**Numbers.** Shard 0 draws from the sequence, locks it, and notes where it stands. The other shards then run one after another. An event trigger on `table_rewrite` sets each one's copy to where the last shard stopped. That is the only moment at which a serial's sequence exists and no row has been numbered, and it serves identities too, which call no function. Last, shard 0's sequence is moved past them all. The numbers have no gaps, and `MAXVALUE` and `CYCLE` act as in PostgreSQL. A shard that draws from any other sequence refuses the statement.

The first version locked each copy too. With four clients inserting into another table on the same sequence, one `ALTER TABLE` then took 6 to 12 s: on each shard it waited for inserts that held the copy and were waiting 3 s for shard 0's sequence. Now only shard 0's is locked, and [a loan locks the copies itself](bugs/bystander-makes-lent-numbers-repeat.md).

A block may go on to use the sequence on shard 0 before the other shards have run. While it only draws, their starting point moves along. When it sets the sequence, they take the numbers that would have come next, and shard 0 keeps what was set. A block that [has seen shard 0's count](bugs/block-restarts-sequence-among-old-rows.md) is refused. A draw is told from `setval` by comparing how far the sequence moved with how often its page was read.

| Option | Against |
| --- | --- |
| Ask shard 0's node for each value, as triggers do | The node cannot see a serial's sequence, which the open transaction has made, and an identity never asks. |
| Interleave the shards, as a loan does | All shards could run at once, but the numbers have gaps, so a sequence that is just large enough runs out. |
| Count the other shards' rows first, and reserve a range | A default may draw any number of values for a row, and shard 0 would have to run a block twice. |
| Fill with `now()`, and then `SET DEFAULT` as written | Built by another developer at the same time. It served plain statements only. |

The others were weighed by reasoning. The cost is time: a table's shards are rewritten in turn, where they used to be rewritten at once and then updated. That was not measured.

## Generated migrations

`TestMigrations` in `test/differential` writes one to four commands on a distributed, a partitioned, a reference and a plain table, all with rows. They go as a script, a transaction, a block or a function, through `EXECUTE`, behind conditions, undone by an exception, and under other time zones and date styles. Then it compares each shard's definitions, every row and every copy with PostgreSQL, and looks rows up by key and through indexes.

Two servers do not share a new serial's numbers, a time or a random value. So for such a column it first compares how many values there are, and then gives it equal values on both sides, which later migrations must keep.

The first version reported four differences between copies that were its own fault: it read the shards' PostgreSQLs directly, and a gateway answers before a prepared commit has landed there. It also missed [a corrupt index](bugs/added-time-column-corrupts-index.md) that a tester found, because it read no row through a new index. On the last release it found one difference in 200 migrations. Tables that start with a serial and a time column, and more changes of a new column's default, raised that to three in 150. Writes inside `COPY` showed that release's uneven copies within 6,500 statements.

| Run, all on new seeds | Compared | Different |
| --- | --- | --- |
| Plain statements, with wrapped writes, on 1, 3 and 8 shards | 160,114 | 0 |
| With rights, policies and triggers | 46,056 | 1 |
| Migrations on 3 shards, after the fixes for new columns | 800 | 0 |
| Both kinds of statement on 1, 3 and 8 shards, at 5b6cc5c with seed 26131 | 90,078 | 0 |
| Migrations there, with seed 26132 | 1,500 | 1, [an undone command](bugs/undone-command-skips-shards.md) |
| Migrations after that fix, with seed 26133 | 600 | 2: a block with two faults, and the generator's own fault |

The difference with rights is PostgreSQL 15.18's own fault, and Sluice's answer was right. For `WHERE id IS NOT NULL AND (id BETWEEN 7 AND 8 OR id = 2)` on a table that is partitioned by range of `id`, it leaves out the default partition, which holds the 7s and 8s. Seven rows on a plain server show it. Sluice had kept the two conditions in different steps.

The generator took `ADD IF NOT EXISTS e serial, DROP e` to leave no column, and so compared the new one's numbers. PostgreSQL drops first.

A long run of migrations can report [a block that has two faults](bugs/block-reports-later-error.md).
