# Slow paths: DDL, distributing a table, and pgbench -i

*What this entry built is kept as [a patch](variants/faster-nodes.patch), and is not in the product.*

Against Citus, `create_distributed_table` took 4 to 5 times as long and `pgbench -i` over twice. A trivial DDL statement took 130 to 430 ms, and 200 partitions 41 s. [Serial keys](sequences.md#a-serial-key-in-a-lone-insert) have their own entry.

Figures in the text are single runs on 3 crowded cores with four shards of one, and show only proportions. `pg_stat_statements` with `track = all` and `track_planning` found each cause.

## Before and after

Three alternating rounds on those cores, with the page guard. The later build also has a cheaper guard, which accounts for part of the first two rows.

| | Before | After | Wanted |
| --- | --- | --- | --- |
| `pgbench -i -s 10`, s | 8.7, 8.3, 10.7 | 4.1, 5.0, 5.3 | About 1.3 |
| Distributing its million accounts, s | 7.9, 8.7, 7.1 | 3.8, 4.1, 4.6 | About 1.5 |
| 200 partitions, s | 24.7, 20.4, 19.8 | 11.5, 16.1, 13.7 | 1.5, which is five times PostgreSQL's 0.3 here |
| `COMMENT`, ms | 50, 36, 37 | 26, 26, 30 | 30 |
| `CREATE TABLE`, ms | 65, 58, 50 | 45, 59, 55 | 30 |
| `ADD COLUMN`, ms | 172, 108, 187 | 62, 52, 93 | 30 |
| Distributing an empty table, ms | 276, 416, 245 | 67, 55, 100 | 30 |
| A session's first `CREATE TABLE`, after one that has distributed a table, ms | 290, 214, 264 | 251, 287, 293 | 30 |

The first two targets are scaled from Citus's times on other cores. Only the smallest statements meet theirs. The last row starts on a new backend, since distributing a table still makes the warm one private.

## DDL

The statement itself took under 2 ms. The rest was Sluice's own functions, on shard 0 and then on the others.

| Cause | Change | Gain |
| --- | --- | --- |
| A function in `LANGUAGE sql` is planned at each call, and these have large queries over the catalogs. `digest_of_roles` took 2.5 ms to plan and ran three times, since an `UPDATE` of no rows in `pg_authid` has the node compare all roles. | They are PL/pgSQL, and return early. | 200 partitions: 21.1 to 11.4 s |
| The same in what watches `ALTER TABLE`, and in the list of emptied tables. | The same. | Within the noise |
| Setting `session_replication_role` drops all of a backend's plans, and the move of an empty table set it. | Nothing is prepared for a table without rows. | Distributing one: about 200 to 65 ms |
| DDL makes its backend private to its session, so each session's first statement ran on a new one. | A lone statement that can call no user's function leaves it shared. | A new session's `CREATE TABLE`: 180 or more to about 70 ms |

A wrong guess was that distributing a table got a new backend. The count of started backends showed that it did not.

In a transaction with several statements the backend stays private: code that runs after the DDL compiles against types that may be rolled back.

What is left has no single cause. Each statement scans the users' part of some fifteen catalogs, on every shard, and takes five round trips and a commit in two phases. Reaching five times PostgreSQL's time for partitions would take a list of the objects that a command has touched, in place of those scans. That was not built.

## Distributing a table

Shard 0 computed each row's shard in SQL, once to copy it and once to delete it, at about 4 µs each. That was 9.4 of 9.9 s for a million rows.

| Option | Judgement |
| --- | --- |
| `COPY (DELETE ... RETURNING)` | Still one hash for each row in SQL, and a second for most. |
| Truncate shard 0 and fill it again | It leaves no dead rows, but needs room for shard 0's share meanwhile, and foreign keys forbid it. |
| The gateway hashes each key's canonical text, and tells shard 0 the places of the rows that stay | Chosen. It goes by 32 MiB of pages at a time, which bounds that list. |

The same million rows then took 3.7 to 5.9 s, and 2.3 s without the page guard. Rows that must go through their owner's role are still hashed in SQL.

## pgbench -i

It sends each row as a message of its own. For a plain table the gateway passed each on by itself, and now gathers 64 KiB. For a million rows:

| | Seconds | Of that, COPY |
| --- | --- | --- |
| PostgreSQL | 1.19 | 0.76 |
| Before | 7.68 | 4.56 |
| After | 5.3, 6.1, 7.2 | 2.4, 3.4, 3.5 |
| After, without the page guard | 1.35 | 0.67 |

So the [page guard](page-guard.md) was nearly all that remained. It judges each extension of a file, and each read of a page outside the shared buffers, of which there were 128 MB.

## DDL again

[measure.sh](slow-paths/measure.sh) gave the figures from here on.

| Cause | Change | Gain, in single runs on 3 crowded cores |
| --- | --- | --- |
| At `READ COMMITTED` each statement on several shards is a wave, so a partition took twelve round trips to the other shards, not five. | Statements that need no snapshot go as one. | 200 partitions: 10.0 to 6.8 s |
| The hidden trigger that moves rows was made under `session_replication_role`, which dropped all plans again. All tables were searched for it. | No setting, and only the tables touched. | 33.7 to 8.5 s, with statistics on |
| Every catalog is searched after every statement. | `sluice.wrote` skips some that the transaction has not written. | Not timed by itself |

Four shards of one on 10 idle cores, in three alternating runs. Each figure is the median of 15, in ms. Only the later build makes that trigger.

| | 840dbdd3 | After |
| --- | --- | --- |
| `COMMENT` | 31, 30, 31 | 22, 21, 20 |
| `CREATE FUNCTION` | 35, 35, 33 | 30, 27, 30 |
| `CREATE INDEX` | 37, 42, 35 | 32, 31, 31 |
| `DROP TABLE` | 39, 34, 31 | 34, 32, 31 |
| Distributing an empty table | 45, 50, 45 | 43, 36, 34 |
| `CREATE TABLE` | 51, 53, 49 | 43, 40, 38 |
| `ADD COLUMN` | 61, 70, 61 | 54, 53, 53 |
| 200 partitions, s in all | 11.5, 11.2, 11.0 | 11.6, 13.0, 10.8 |

So most still miss 30 ms, and partitions gained nothing. A wrong guess was that the page guard is the cause, since each scan of a catalog asks for its length: without it the partitions took 9.0 s for 10.0. On shard 0, `describe` and `reconcile` take about a third each, spread over dozens of queries.

## Beside Citus

Citus 13.6 had four workers, and Sluice four shards of one. Both had PostgreSQL 15, `READ COMMITTED`, fsync on files in memory, and 128 MB of buffers a server. They took turns on 3 cores, clients included. The machine's load was about 200 on 32 cores, which hurts most where most processes must wake.

| Transactions a second | Clients | Citus | Sluice |
| --- | --- | --- | --- |
| TPC-B | 1 | 239, 239, 336 | 72, 109, 95 |
| | 8 | 347, 365, 520 | 308, 344, 250 |
| `pgbench -N` | 1 | 351, 395, 453 | 221, 249, 139 |
| | 8 | 665, 662, 1118 | 929, 809, 789 |
| `pgbench -S` | 1 | 2280, 1873, 2166 | 743, 1033, 556 |
| | 8 | 3426, 2911, 4735 | 3761, 5648, 5011 |
| `oltp_read_write` | 1 | 58, 70, 80 | 31, 28, 27 |
| | 8 | 179, 164, 218 | 117, 130, 136 |
| `oltp_insert` | 1 | 2448, 1858, 2692 | 305, 188, 275 |
| | 8 | 6741, 5613, 7284 | 1239, 816, 1161 |

At a load of about 10, `oltp_insert` with 8 clients made 2,637 and 2,597 against 8,576 and 10,074. An insert that brings its key made 4,544 against 7,952, so no way of drawing keys could close that gap alone.

In single runs at scale 10, `pgbench -i` took 4.4 s against Citus's 0.9, and distributing 4.3 against 0.8. Without the page guard they took 1.4 and 2.4 s. Neither was improved.

## A third pass

`sluice.wrote` counted the work of the last second's transactions too, and so spared a migration little. DDL now has its backend flush those counts, and more of the searches ask it. The search for scaffolds matched every index's name against a regular expression, which took 0.9 of `reconcile`'s 7.4 ms at 130 partitions. The page guard [keeps up its runs](page-guard.md#runs-that-last). These were timed only together.

The method is that of the section above, with three rounds of 2 s for each rate, at scale 3. **The machine's load was 225 to 300 on 32 cores,** so every time is several times that on an idle one. "Before" is 9eaa3ef9, and "after" c448a6bb.

| | Citus | Before | After |
| --- | --- | --- | --- |
| `pgbench -i -s 10`, s | 3.1, 2.6, 3.3 | 11.1, 11.4, 5.9 | 7.8, 12.6, 6.9 |
| Distributing its accounts, s | 2.3, 3.4, 4.2 | 12.2, 10.6, 10.5 | 10.2, 13.0, 7.9 |
| 200 partitions, s; PostgreSQL took 0.4 to 1.2 | 8.4, 9.8, 9.6 | 50, 46, 51 | 31, 38, 29 |
| `CREATE TABLE`, ms | 1, 2, 5 | 103, 118, 108 | 154, 219, 99 |
| `ADD COLUMN`, ms | 9, 10, 8 | 166, 167, 192 | 218, 212, 149 |
| `COMMENT`, ms | under 1 | 59, 100, 74 | 78, 90, 56 |
| `DROP TABLE`, ms | 21, 45, 35 | 186, 203, 148 | 109, 154, 90 |

Only the gains of partitions and `DROP TABLE` show in every round, and no target is met.

| Transactions a second | Clients | Citus | After |
| --- | --- | --- | --- |
| TPC-B | 1 | 157, 144, 146 | 68, 38, 40 |
| | 8 | 217, 216, 144 | 175, 94, 97 |
| `pgbench -N` | 1 | 345, 217, 280 | 132, 78, 100 |
| | 8 | 556, 430, 412 | 586, 304, 454 |
| `pgbench -S` | 1 | 1018, 1632, 1523 | 401, 293, 470 |
| | 8 | 1827, 1392, 1674 | 2916, 1808, 1906 |
| `oltp_read_write` | 1 | 52, 39, 64 | 16, 9, 13 |
| | 8 | 165, 133, 131 | 81, 40, 66 |
| `oltp_insert` | 1 | 1516, 1293, 935 | 144, 131, 194 |
| | 8 | 4734, 4296, 2701 | 763, 376, 536 |

### Where the rest is

| Work | Finding | What it would take |
| --- | --- | --- |
| One client's point read | 565 µs of CPU: 138 in gateways, 100 in meta nodes, 175 in shard nodes and 152 in PostgreSQL, with ten switches. | Fewer processes on the path. Nothing was changed. |
| A serial insert, 8 clients | 1,670 µs, of which shard 0's PostgreSQL has 323 for all draws and a quarter of the rows. | The same. A free draw would leave most of the gap. |
| Distributing a million rows | 12 s of CPU: 5.8 in PostgreSQL and 4.4 in shard nodes, which judge each page and decode the WAL. Sluice also deletes the rows that have left. | No single change. |
| A partition | About ten round trips. Shard 0 asks for some 170 files' lengths, and the others for 90. The gateway derives its whole catalog three times. | Running the other shards beside shard 0's description, and a catalog that is derived in parts. |
