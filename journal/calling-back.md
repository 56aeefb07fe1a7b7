# Stored code that calls back

How do triggers, functions and `DO` blocks use rows of other shards, with PostgreSQL's answers?

## The problem

Stored code ran on one shard, and was refused unless it was proved to stay there. A ticket marketplace that was written for one PostgreSQL has 12 triggers. Five of them audit, publish to an outbox, check a parent or balance a transfer, and so leave their shard. With keys across shards already built, those five still kept 50 of its 76 test steps from matching.

## Options

| Option | Why not |
| --- | --- |
| Note the rows that code writes elsewhere, and forward them when the statement ends | It serves the audit and the outbox. Code could read nothing elsewhere, and catch no error. |
| Interpret PL/pgSQL in the gateway | It must copy every rule of the language, and a `BEFORE` trigger still needs a way back from the middle of a statement. |
| Let the backend open its own connection to the other shard | That is another transaction, with another snapshot. It waits for its own caller's locks. |
| **Call back**: PostgreSQL runs the code, and hands single statements to the gateway | Chosen. |

None of the first three was built.

## A call ends its Request

The first design had a new message for calls, sent in mid-Request. The core would then have needed a state for a branch that runs and waits at once, with its own rules for the outbox, gates, parking and the search for deadlocks.

Instead the node reports a call as the end of the statement. The gateway later sends "the rest" as another statement, with the same `Access`. In between the branch is idle, as far as the core can tell, and takes Requests. So `shard/core` did not change by a line:

- A call's arguments leave through the outbox, as rows do.
- The lock rule is applied at each call. "Lock here, count there" therefore sees the last holder.
- A caller that waits is no part of any cycle of waits, and holds no gate.

`shard/callback` pays for that, by making a backend that waits inside PL/pgSQL look like one that speaks the protocol.

| The protocol has | A waiting backend gets |
| --- | --- |
| Parameters | Constants in the text. Only the node's token stays a parameter, since code can read its statement in `PG_CONTEXT`. |
| Rows in either format | `record_out` and `record_send`, taken apart by the node |
| Describe | `PREPARE` for the parameters. For the columns, a `SELECT` of what the statement returns, under `WHERE false`. PostgreSQL 15 lists no result types of a prepared statement. |
| Savepoints | A level of recursion with an exception block |

The backend reports by `RAISE INFO` and only fetches its orders through `dblink`. Reporting through `dblink` too would put a call out of order with the notices and half-sent rows before it.

## Rewriting

A call carries its statement's text, not the number of a place in the catalog. That made `DO` blocks and `EXECUTE` the same case as functions. It gives no rights, since the statement runs as the role that called.

What is left of a body once its calls are blanked out is analysed as all code was before. So the prover needed no notion of calls: a key that comes from one is simply not local. The calling statement claims only what is left, and each call makes a claim of its own. Claiming everything would have made an insert with an audit trigger conflict with all readers of the audit table on its shard.

Helpers such as `sluice.call_for_row` take a call's arguments and never SQL to run. An earlier sketch had `first_row(text)`, with which any role could have run text that the planner had not seen.

## Exceptions

A handler rolls back its own shard. The others must follow.

| Way | Result |
| --- | --- |
| A savepoint before each call under a handler | A loop leaves one for each call, up to the limit of 10,000. Not built. |
| Calls at the start and end of each block | Two round trips for each block, and `RETURN` and `EXIT` skip the end. Not built. |
| Each block notes its rank when it is entered | Chosen. The next call tells the gateway, which releases the savepoints of that rank and above and sets one. So there are no more than blocks are nested. |

The number of the last call that stands is kept in a setting, so it rolls back with the block. It is a setting that only the superuser can change: a role that could lower it would undo the far half of a definer's transfer.

## Order

Without cues, an `AFTER` trigger on one shard could call while another shard had not written yet. Now all parts start together, which gives them one snapshot, and stop at their first trigger. `calls.Order` lets them on by the order of the rows. Only tables whose triggers call have the hidden triggers.

## Figures

Four unreplicated shards and two `pgbench` clients shared three cores of a machine whose load average was over 200. So only ratios count. Each run had 400 transactions. The time is the CPU of gateways, shard nodes and backends.

| Transaction | Microseconds, in two runs |
| --- | --- |
| `INSERT` whose trigger inserts under its row's key | 1,225 and 1,300 |
| Two inserts under different keys, sent by the client | 2,475 and 3,150 |
| `INSERT` whose trigger inserts under another key, by a call | 4,900 and 4,375 |

Bulk writes are the weak point. The marketplace's load of 2,000 users makes 20,000 calls, of which 12,000 ask every shard. It took nine minutes there, and about 290 s of CPU. Loading first and distributing afterwards took 81 s, with all test steps.

## Many rows

*What this section built is kept as [a patch](variants/bulk-and-far-calls.patch). The product [posts](posts.md) in another way.*

Profiles were flat: most time goes into waking processes, and the machinery of a step takes 0.3 to 0.5 ms in five functions. Printing each request showed more. An order in the marketplace took nine round trips, and after each stop its shard also listed its locks. So only fewer trips help.

Times are CPU of all nodes for one row, in single runs on the same crowded cores, where equal runs differ by a fifth.

| Change | Statement | Before | After |
| --- | --- | --- | --- |
| [Lookups stay on two shards](bugs/lookup-asked-all-shards.md); from the 16th stop on, all the code's tables count as read | 1,000 orders and 3,000 ledger rows, measured together with the next | 12.9 ms | 8.8 ms |
| Answers are remembered | ledger rows, three for each question | 10.3 ms | 7.0 ms |
| Inserts are posted and merged | `UPDATE` with an audit trigger | 2.66 ms | 0.33 ms |
| | a loop of inserts with a global key | 4.62 ms | 0.42 ms |
| | `INSERT` with an audit trigger | 2.95 ms | 1.21 ms |
| | orders, which also read | 18.6 ms | 11.1 ms |

**Posting.** An insert of one row either counts one or fails. So code that has no handler need not wait for it. The gateway grants that for a statement that it has just planned and run, with a credit that bounds the queue. Deciding in the catalog would also have served single rows, but there the statement around the code is not known, and neither is the text of `EXECUTE`. Small statements keep the exact order of their errors this way.

A handler anywhere in the statement rules posting out. My first plan was to flush when a block is entered. But the hook for that already lies inside the block, so a post that ran on the waiting backend would be rolled back with it.

Not built:

| Idea | Why not |
| --- | --- |
| Guess the answers of reads, and check the guesses in one query | The planner gathers the whole table for a subquery that is correlated with an array. A wrong guess also needs the statement run again. |
| Prepare a waiting backend's steps | Users' code could replace the prepared statement. |
| Let all shards run a window of rows, and sort their posts | It would spare an `INSERT` its cue for each row, which is most of its 1.2 ms. It needs proof that the code makes no other call. |

With `--users 50000` and all triggers calling, the marketplace's 100,000 orders had not loaded after 14 minutes at a load average of 300. Loading first and placing afterwards took 11 minutes, with all test steps.

## Functions that stay with a key

`SELECT name_of(seller_id) FROM listings` was refused just because `name_of` was proved to stay on one shard. A function that could not be proved ran. Generated code met that in 7 of 3,840 statements.

A test for the key at the top of each such body would have made all their statements into ones that may call. Instead a statement that is refused is planned again, with a call in place of each use. A dead `CASE` branch keeps the original, so PostgreSQL still resolves the result's type. The first version missed a column's default, which then ran on the wrong shard and stored NULL. Tables with such defaults are left out.

## What the first runs found

- The error of a call was raised where the backend waited, which could be inside one of its own savepoints. That caught it, in place of the user's handler. It is now raised once those have ended.
- Describing `SELECT ... FOR UPDATE` under `WHERE false` still fails in a read-only transaction, so the clause is dropped.
- A flag on each step of a plan was to say that it may call. It proved simpler to let every part of such a statement call, if it may run code.

## Keys

A call may look a row up by a global key whose entry is only noted so far. So the notes are taken first, if the call can meet them. Checking foreign keys then too would fail an `INSERT` whose first row refers to its last, so those notes are shelved until all rows are written.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### What holds

| Subject | As in PostgreSQL |
| --- | --- |
| Statements | `INTO`, `STRICT`, `FOUND`, `ROW_COUNT`, `FOR`, `RETURN QUERY`, cursors, the outputs of `CALL`, subqueries in expressions and declarations, and `EXECUTE` of queries and writes. |
| Values | Variables and results keep their domains, lengths, precisions and collations. |
| Fetching | The volatile functions in a query's select list run only for the rows that a loop, a cursor, `INTO` or an SQL function's caller fetches. Each is then a call for each row. |
| Locks | A cursor with `FOR UPDATE`, or such a loop that may leave early, locks rows as it fetches them, and at most 3% ahead. Its query must use its tables' primary keys, which must have no collation of their own. It must have no `LIMIT`, `OFFSET`, `WITH`, view, outer join or volatile function. If it also reads tables that it does not lock, that takes `REPEATABLE READ`, and code that does not write those. |
| Rights | A call has the code's current role, search path and settings, with `SECURITY DEFINER` and `SET` clauses. Policies apply. |
| Exceptions | A handler undoes the block's work on every shard. It can catch the violation of any key, and gets the error's fields. |
| Snapshots | At `READ COMMITTED` each call of a volatile function has its own. Those of a `STABLE` function share their statement's. |
| Order | The `BEFORE` triggers of an `INSERT` or `COPY` run in the order of its rows. `AFTER` triggers follow in that order, once all shards have written, also if rows are skipped or update others. |
| Deferred triggers | They fire before the commit, or at `SET CONSTRAINTS`, in the order of their statements, and see all that the transaction wrote. Deferred foreign keys are checked in turn with them. |
| Reference tables | An `AFTER` trigger that calls acts once, and not for each copy. Cascades keep step with it on all shards, at a round trip for each shard whenever it fires. |
| Text | `\sf`, `pg_dump`, `pg_proc.prosrc` in a select list and `information_schema.routines` show the body without its calls. |
