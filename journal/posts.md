# Triggers that do not wait

What does an audit trigger cost for many rows, and how much of that can go?

## The problem

An insert of 400 rows, whose `AFTER` trigger adds a row to a table with another shard key, took 450 times as long as on one PostgreSQL. Each row took a turn, a call, and three round trips for an insert with a `serial` key. The same work as two plain inserts took 3.9 times as long, which is the floor.

## Options

| Option | Verdict |
| --- | --- |
| The gateway grants posting after it has served a site's first calls, as in [the earlier patch](calling-back.md#many-rows) | It kept each row's turn, and 16 calls alone take 15 times PostgreSQL's whole statement. It gained a factor of 2.4 for inserts. |
| Turn the trigger into `RETURNING` and a second insert | Fastest, but only for bodies without `IF`, and the trigger must be switched off in a way that no role can forge. Not built. |
| **Decide in the catalog, and let all shards run at once** | Chosen. It serves single rows too. |

## How the order survives

Shards no longer take turns, so the cues only count. A post carries the number of its row among the shard's, the gateway knows to which shard it dealt each row, and a merge of the shards' posts gives PostgreSQL's order. A `serial` in the audit table therefore gets the same numbers. Where rows may be skipped, a shard also reports each gap.

A site's posts become one `INSERT ... SELECT` from arrays. The patch repeated the row of `VALUES` in powers of two, which takes three statements for 400 rows, and a new plan for each size. Sites that alternate, as an audit table's and an outbox's do, are stored apart if they share no table and no sequence.

## What a row costs on its shard

Microseconds in a loop on one busy server, best of three:

| Part | Time | So |
| --- | --- | --- |
| Reading and setting the statement's state | 5.4 | Rows are counted before they are written only if some may be skipped. |
| The same with `SET search_path` | 7.1 | The functions that run for each row qualify their names in place of that. |
| Spelling a row under three `SET` clauses | 3.5 | Kept, since the session's style of dates must not matter. |
| The site as JSON; as a row's text | 7.9; 2.3 | Text. The node parses each site once. |

## Figures

An insert of 400 rows, each of which writes an audit row, took 6.2 and 6.6 times as long as on PostgreSQL in two runs (40 and 26 ms), down from about 450 times. It took 10 times the CPU. Each run gives the best of its turns, on 4 shards without replicas, on 3 cores that tests shared. The aim of 5 is not met there.

## What still waits

`BEFORE` triggers, loops in functions, and any statement that has one call which needs an answer. A trigger that looks up a price would need its questions asked ahead, for all rows at once.
