# Sequences

## Problem

At first a sequence behind a distributed table's ordinary column was *interleaved*: shard i of n gave i, i+n, and so on. That cost nothing, and was wrong in four ways. After 1,000 inserts on one key, `ORDER BY id DESC` gave an old row, and polling with `id > last_seen` missed three rows of four. The multiplied increment showed in the catalog, so `LIKE` and each restore multiplied it again. `pg_sequences` showed one shard's part. And `setval` had to be DDL.

A value drawn after another was acknowledged must be the larger. That takes one counter. The hard part is that a trigger on shard 3 needs its value in mid-statement, from an unmodified PostgreSQL.

## Options

| Option | Verdict |
| --- | --- |
| The gateway spells out `nextval` and runs it on shard 0, in the transaction | Measured below, as "spelled". Every insert becomes a two-shard commit, and triggers get nothing. Kept for statements of several rows on several shards, where it also gives the rows' order. |
| Gateways or nodes cache blocks | No order. |
| Reserve a block before each statement | Nobody knows how many values a trigger will want, and an overrun shows only afterwards. |
| Stay interleaved, and raise each shard past a shared mark before and after each statement | Two round trips, sparse values, and the increment stays wrong. |
| **The backend calls out** | Chosen. One mechanism serves `INSERT`, `MERGE`, `COPY`, views, triggers and functions, with no rewriting and so no extra rights. The draw happens where PostgreSQL's would, so after any lock that the statement waited for. |

Only the first and the last were built.

## How

`nextval` is a built-in, and PostgreSQL calls those by OID without reading `pg_proc`. But the planner does read it, and inlines a SQL body. So the body is replaced in place, and defaults that were stored earlier need no change. It must not be strict, or it is not inlined. On shard 0 the same trick makes `nextval` take an xid, which ended the reuse of committed values after a failover however the call is hidden.

On other shards the body asks the node through `dblink`, over a socket on which the node speaks just enough of the protocol. Both nodes keep one request under way for each sequence, and gather the rest. A request never joins one that has begun, which keeps the order. Shard 0 answers once the sequence's WAL record is on two disks. One record covers 32 values, so a lone client on a quiet shard waits for that once in 32 inserts. A statement that draws many values fetches an eighth of its count so far at once.

**An identity calls no function.** The first plan was a `BEFORE` trigger that replaces the local value. It cannot tell a drawn value from a given one: comparing with `currval` fails when a function in the same row inserts into the same table. So on other shards the column is stored with a default, and turned back into an identity only while DDL that names its table runs. Shard 0 describes each statement on such a table, which keeps the errors of `GENERATED ALWAYS`, except in stored code.

**A sequence that the transaction has made or locked** is out of the node's reach, and migrations do that all the time. Its plain inserts are spelled. For stored code the sequence is interleaved for one statement, which is safe because nobody else can use it (`gateway/loan`).

Two things were found by tests. Inserts in one pipeline ran on their shards at once and came out as 131, 132, 129, 130, so a batch now ends before a drawing statement for another shard. And a sequence of Sluice's own, which counted `setval` calls, showed up in `pg_sequences`; the node then noticed a reset by the values going back. That missed a reset followed by uncommitted draws on shard 0 up to the node's last value, and `TestNoValueComesAgainAfterSetvalWentBack` got a committed value twice. The sequence then looks exactly as it did before, so no test on it can be right. A lock or a mark left by `setval` had races or made it wait. So a draw now waits for all of shard 0's WAL, unless that is durable already.

`CACHE` is set to 1. A backend's cache was thrown away whenever the backend changed sessions, so `CACHE 20` gave 1, 21, 41.

## Cost

Four shards of three in memory, PostgreSQL 15.18, prepared autocommit inserts with random keys, two alternating runs of 3 s. The machine was shared and overloaded (load 30 on 32 cores), so only the ratios mean anything. CPU is that of all the cluster's processes.

| One row | 1 client, ms | 32 clients, rows/s | 32 clients, µs of CPU a row |
| --- | --- | --- | --- |
| interleaved (388c4e5) | 3.0, 2.6 | 4,837, 8,485 | 898, 814 |
| id given by the client | 2.2, 2.9 | 5,532, 4,447 | 621, 1,067 |
| **called out** | 6.2, 5.0 | 3,437, 2,779 | 1,558, 2,136 |
| spelled | 8.1, 3.4 | 1,392, 2,085 | 3,378, 2,559 |

| Many rows | interleaved | now |
| --- | --- | --- |
| `VALUES` of 20 rows on two keys | 3.7, 3.0 ms | 13.9, 16.5 ms |
| `COPY` of 200,000 | 0.23, 0.20 s | 0.56, 0.59 s |
| `INSERT ... SELECT` of 200,000, within shards | 0.27, 0.22 s | 1.11, 1.04 s |

So the order about doubles a small insert. In one run the extra 670 µs were 325 in the inserting backend, 120 in its node, 70 in shard 0's node and 90 in its PostgreSQL, with the rest spread over other processes.

## A second pass

Four shards of three on 6 cores of a slow virtual machine, with fsync. Three clusters took turns, three times.

| | 388c4e5 | Before | After |
| --- | --- | --- | --- |
| Single rows, 16 clients: rows/s | 3,630, 4,130, 3,560 | 2,280, 2,760, 2,350 | 2,630, 2,790, 2,660 |
| µs of CPU a row | 1,120, 960, 1,090 | 1,660, 1,370, 1,590 | 1,360, 1,290, 1,380 |
| the same without a serial | 1,130, 1,010, 1,040 | 820, 800, 800 | 760, 770, 780 |
| Pipelines of 100 rows a second | 170, 162, 178 | 9, 9, 9 | 91, 81, 101 |
| COPY, thousands of rows a second | 1,330, 1,230, 1,670 | 520, 630, 650 | 650, 680, 660 |

**Drawing at the gateway, before the statement is sent, was not built.** It would remove nearly all of the cost, and it is not exact. PostgreSQL draws after it has the table's lock. Programs count on that: after `LOCK TABLE t IN SHARE MODE`, no row can appear later with an id below `max(id)`, and a `setval` under a lock binds every insert that waited. A value drawn beforehand breaks both. Mending that takes a lease for each table that `LOCK` must wait out, and so a new kind of deadlock. The forms that draw on shard 0 first [had this gap](bugs/key-drawn-before-table-lock.md), and now lock the table there.

**A single row** now costs its backend a few expressions and no query. PL/pgSQL compiles each expression anew in every transaction, so their number matters more than what they do. `dblink_exec` returns the command tag, which spares a function scan, and the node counts a statement's draws, which spares a setting. Nodes ask shard 0 in binary. Together the extra cost fell from about 730 to 570 µs. What is left is six wake-ups.

**Durability** had just been changed to wait for all of shard 0's WAL, since after `setval` a new record can look like a durable one. Under load that is a flush for each draw. The sequence's page has the position of its own last record, and `pageinspect` can read that. So a draw again waits once in 32 values, at the price of a second standard library.

**A pipeline** was the worst case, and nobody had timed it: each insert waited for the one before, and then for its value. Now the first runs as ever, which takes the table's lock. The rest have their rows evaluated on shard 0 in one trip, as those with a serial key already did. The first version gave only 30 a second, because the rule that ends a batch before a drawing statement still applied. A pipeline that alternates between statements, or has `ON CONFLICT`, is as slow as before.

**COPY** ended its round on all shards for each 50,000 values. Now only its first and last rows are numbered in the transaction, which checks the rights and sets `currval`. The others get values from shard 0's node while the shards go on copying, at first with no wait for the disk, since the commit has one. ([They wait now](bugs/shown-value-repeats-after-failover.md).) On a faster machine, without replicas, 200,000 rows took 392 and 487 ms against 576 and 806, where 388c4e5 took 358 and 321. In the table above it gained only a tenth. Overlapping the draws with the sending gave a tenth of its own (600,000 to 660,000), far less than I expected. `nextval` itself takes 0.4 µs in the one backend that draws, about as long as the gateway takes to route a row.

## A serial key in a lone INSERT

**This was taken out again**, since such a draw [does not hold the table's lock](bugs/key-drawn-before-table-lock.md). It is kept as [a patch](variants/serial-key-drawn-apart.patch). [Keys from the node](#keys-from-the-node) took its place.

Such an insert ran at 0.3 of the rate of one that gives its key. Its row is evaluated on shard 0, which then had an xid, so three commits in four took two phases. That xid once made the draw durable. Since a shard holds back any answer that may show a value [until that is so](bugs/shown-value-repeats-after-failover.md), it is no longer needed.

If the statement is a whole transaction, runs no code, and stores nothing but its rows, that step now runs apart and is rolled back. What is left is a commit on one shard. It runs under the session's role and number, so rights and `currval` are as before. `TRUNCATE ... RESTART IDENTITY` and `ALTER SEQUENCE` no longer wait for such an insert, but they change the schema's version, which has it draw again.

| 8 clients, prepared, 4 shards of 3 on 3 crowded cores, two runs of 4 s | Serial key, rows/s | Given key | Ratio |
| --- | --- | --- | --- |
| Before | 786, 636 | 2,507, 2,286 | 0.31, 0.28 |
| After | 1,571, 1,839 | 3,627, 4,037 | 0.43, 0.46 |

Only the ratios compare, since the machine's load changed.

**Not built:** asking shard 0's node, as a long COPY does. It would batch the draws of many sessions, and spare a backend's transaction. But no backend would then know the value, and drivers that ask for `lastval()` after an insert would get an error or an older value. **The price** of what was built: the step comes before admission, and its wait for a locked sequence is not seen by the search for deadlocks, as that of a description is not. An insert after `BEGIN` still commits on two shards.

## Keys from the node

With its lock, an insert with a serial key took a trip for the lock, one for the draw and one for the row, and then a commit in two phases. That gave a quarter of the rate of one that brings its key.

If the statement is a whole transaction, the gateway now asks shard 0's node for the key, and runs the statement as if the client had given it (`gateway/serial`). Each of the earlier objections needed an answer.

| Objection | Answer |
| --- | --- |
| It draws under another's lock. | The node takes `ROW EXCLUSIVE NOWAIT` for the draw. If it cannot, the statement takes the general way, and waits where deadlocks are seen. |
| A lock and a `setval` come between the draw and the row. | The answer has shard 0's clock. The commit treats the table as [held since then](table-locks.md), and is retried the general way. Without this a test stored an id twice. |
| The key was given again, and its 23505 comes before any commit. | That error is retried once too. No test has shown the need. `ON CONFLICT` would hide it, and so takes the general way. |
| No backend knows `currval`. | The backends forget the session's older values, and the gateway writes the key into a statement that asks. Stored code and cursors are refused it. So a session's first 16 inserts take the general way, and all once it has asked. |
| Nobody checks rights. | The draw does, by the role. |

After `BEGIN` the general way stays, since `currval` is promised there to stored code too. Its lock now travels with the draw.

Rows a second from 8 clients of `pgbench`, on four shards of one with 10 idle cores, in three alternating runs of 2 s. The later build has other changes too, as the last row shows.

| | 840dbdd3 | After |
| --- | --- | --- |
| Alone | 1,190; 1,237; 1,216 | 3,017; 2,618; 3,278 |
| Between `BEGIN` and `COMMIT` | 1,260; 1,281; 1,137 | 1,497; 1,430; 1,722 |
| The client gives the key | 4,424; 4,852; 4,742 | 4,580; 4,638; 5,452 |

That is still [well below Citus](slow-paths.md#beside-citus), whose coordinator has the sequence in its own memory.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Sequences

Every sequence gives its values on shard 0. So a `serial` or identity value drawn after another was acknowledged is the larger, on any shard and gateway, in triggers and functions too. The rows of `VALUES`, `COPY` and an ordered `INSERT ... SELECT` are numbered in their order. `setval`, `ALTER SEQUENCE` and `RESTART` work as in PostgreSQL. An insert locks its table before it draws, so `setval` is safe under a `LOCK` that keeps writers out.

- An insert on another shard fetches its value from shard 0, which costs it [a round trip](sequences.md). While shard 0 is down, or DDL holds the sequence, it waits for 3 s and then counts as a conflict. Where inserts need neither order nor shard 0, use a `uuid`.
- A serial shard key is drawn on shard 0, which then takes part in the commit. An autocommit `INSERT` of one row without `ON CONFLICT` is spared that, after its session's first 16, unless the session has used `currval` or `lastval`. If such a key is taken, it tries one more before it gives 23505.
- If a role may insert only into other columns, the shards number its rows in turn, with a round trip for each change of shard. Where one row of such a role has both a default and a written `nextval`, the default draws last.
- In a pipeline, consecutive runs of one `INSERT` without `ON CONFLICT` share that trip. So insert a batch table by table.
- As in PostgreSQL, expect gaps. A batch that fails may have used the values of its later rows. A statement in which shards draw many values themselves may leave an eighth as many unused.
- `CACHE` has no effect, since sessions share backends. `pg_sequences` and dumps show the value that you gave.
- A value that a client has seen never comes again after a failover, even if its transaction did not commit.
- Prefer `RETURNING` to `currval` and `lastval`.
- A function or trigger is refused if it gives a value to a `GENERATED ALWAYS` column of a distributed table without `OVERRIDING SYSTEM VALUE`.
