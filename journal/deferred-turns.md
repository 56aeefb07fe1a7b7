# The order of deferred triggers and keys

PostgreSQL has one queue of deferred events. Here each shard has its own, and only `SET CONSTRAINTS` can fire one. At first only triggers that call waited for a turn, and keys came last. That [stored wrong counts](bugs/local-deferred-trigger-overtakes.md), and [accepted rows](bugs/deferred-key-passes-for-later-parent.md) that PostgreSQL rejects.

## Who waits

| Way | Verdict |
| --- | --- |
| Each deferrable trigger's body asks for its turn, by a note of its row's batch | The first design, extended. PostgreSQL's own checks have no body, so a check would overtake the trigger that makes its parent. The notes were also [inexact](bugs/deferred-triggers-lose-order.md) beyond 1,000 rows. |
| A hidden twin of each trigger, on the user's table | It would be pending where the user's event is not, and so stop `ALTER TABLE`. |
| One event for each statement, on a table of Sluice's | Its row carries the batch, and it covers checks. But `SET CONSTRAINTS name` would either leave it out, or use it up for the other constraints. |
| The same, with one trigger for each constraint, as part of that | Chosen. Whatever is named brings its own turns. |

Those triggers are written straight to `pg_trigger`. `CREATE TRIGGER`, or a dependency that drops them, would wait for every open transaction that has queued a turn.

## Keys

Within a deferred trigger a key must [still be deferred](bugs/deferred-trigger-finds-keys-immediate.md), yet its earlier checks must fire in the same pass. `SET CONSTRAINTS` chooses all its events before it fires the first. So the first turn defers the keys again.

That takes knowing which were deferred, and PostgreSQL tells nobody. I began with a log of each `SET CONSTRAINTS` in the gateway. But a row without a batch does it: the turns that fire at once are those of the immediate constraints.

A key across shards only leaves a note when it is due. A trigger's statement that could mend the violation is therefore a call, before which the gateway checks the notes.

A deferred global key stays last. A swap's first claim, taken in its turn, would meet the entry that the second statement has yet to release. That gave a false 23505 beside any trigger that calls, so a client's `SET CONSTRAINTS ALL IMMEDIATE` now fires such triggers first too.

## Sequences

The test of serial numbers still failed for 18 of 64 rows. A statement that has drawn many values is given a run of them, and `SET CONSTRAINTS` is one statement through all its turns. A run now ends with its batch.

## Cost

Shards that take turns fire one at a time. On four shards and a crowded machine, an insert of 100,000 rows with a local deferred trigger took 13.6 s in place of 2.9 s. So the events of a transaction's only such statement take no turns, unless they call. With several statements the cost stays.

## The rows of one statement

These [fired shard after shard](bugs/deferred-triggers-go-by-shard.md). The first try had an insert's shards take turns at writing, so that each run of rows queues a turn with a batch of its own ([patch](variants/deferred-rows-in-turn.patch)). The batches were right, and the order was not. A turn is queued by a nested statement, whose events join the transaction's queue when that ends. The user's events join it only when the insert ends, so all of a statement's turns come before its first trigger.

Only an event on the user's own table can stand between two of its rows' events. So the hidden twin that lost above is back, for inserts whose shards take turns anyway. It is part of the user's constraint, and its condition is true only for the first row of a run. An event carries nothing but its row, so the run's batch waits in `sluice.runs` under the row's `ctid`. A list in a setting would have taken quadratic time.

The run's batch alone gives a wrong order. PostgreSQL queues all of a statement's deferred events before its `AFTER` triggers run, and so before whatever those defer. A turn's number therefore has two parts: the batch in which the statement began, and that of the run.

At first the twin was pending even if the user's `WHEN` was false for every row, and a model testing it got 55006 from a migration that seeded a table and then altered it. Its condition now includes a copy of the user's stored tree.

What is lost: a volatile condition is not copied, so that 55006 stays for it. And what a `BEFORE` trigger defers on another shard now follows the statement's own events.
