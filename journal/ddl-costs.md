# What a DDL statement costs

## Problem

Among a few tables `ADD COLUMN` took 220 times PostgreSQL's time, and beside 2,000 it took 1,770 times. [Three earlier passes](slow-paths.md) had trimmed single queries, and gained little. `pg_stat_statements` with `track = all`, and a profile of the gateway, showed three kinds of cost.

| Where | What grew with the schema |
| --- | --- |
| Every shard, after each statement | Some twenty searches of whole catalogs, for what to refuse and what to make. A digest of every object's owner. Before each `ADD COLUMN`, a note of every table's file and scans. |
| Shard 0 | A rename described every object anew. A drop sent the keys of all that were left. Each read of the changes scanned all descriptions. |
| The gateway | It derived its whole catalog three times: after the statement, after learning the new types' OIDs, and after the commit. One trigger that calls made that 60% of its time, since each derivation parsed the body's variants again. |

## How a shard knows what was touched

| Option | Judgement |
| --- | --- |
| Event triggers, and `pg_depend` from their objects | They do not tell of `TRUNCATE`, of the partitions that a command recurses to, of the other end of a foreign key, or of Sluice's own writes to the catalogs. Each needs a rule, and a missing rule gives a stale catalog. |
| The transaction's WAL | It is exact, but can be read only once it is flushed. |
| Scanning each catalog for the transaction's own rows | It is exact for all but deletions, and takes about 0.1 µs a row. That suits `pg_proc` and `pg_type`, but not `pg_attribute`. |
| The transaction's locks, and its counts of rows written to each catalog | Chosen. PostgreSQL keeps both whatever the route. |

The locks name the relations. The counts say at run time which kinds of work can be skipped, so no list of statements decides that. The counts of the last statement are kept, so one `CREATE FUNCTION` does not burden the rest of its transaction. Functions and types take no locks, and are found by the scan.

Three things are left, and `ddl/scope.go` has them.

- **Names.** A description spells other objects' names. `pg_depend` misses some, such as a table in a constant of type `regclass[]`. So the gateway searches the descriptions' text for the old name, and has the holders described again. For a block it goes by the noted commands, and no longer by a regular expression on the block's text.
- **Rights on columns,** since `GRANT` locks nothing.
- **Work outside the transaction,** such as `VACUUM FULL`. It is followed by the search of everything, which is the same code with all relations as touched.

A shard refuses an `ALTER TABLE` that rewrites a table which the gateway did not expect.

The digest of owners served to notice a `REASSIGN OWNED` in dynamic SQL. That now goes by the count of updates to `pg_shdepend`, and by whether a row of it is the transaction's own.

## The gateway

| Option | Judgement |
| --- | --- |
| Derive only the functions that depend on the change | Which statements call is settled in rounds over all functions. A gateway that came by another way could want another body than one that has just started. Not built. |
| Derive the changed tables, and all linked to them, apart from the rest | Chosen, where no code can reach them. That is judged by the words in the code, its footprints, and the types of the fields that it names. Otherwise everything is derived, as before. |
| Keep the parsed variants of a body | Chosen. It changes no result. |
| Start from the transaction's last private catalog | Chosen. The types' OIDs and the commit then derive nothing. |

## Results

Four shards of one member shared three crowded cores, so only ratios count. Each line is one run of each build.

| | Before | After |
| --- | --- | --- |
| `CREATE TABLE`, best of 15, ms | 71 | 29 |
| `create_distributed_table` | 62 | 40 |
| `ADD COLUMN`, while it still took notes | 81 | 36 |
| `CREATE INDEX` | 43 | 24 |
| `DROP TABLE` | 51 | 27 |
| A new partition | 73 | 40 |
| The longest wait of one writer while a table with 50 partitions gets another shard key, s | 2.8 | 1.5 |

Making, placing, altering, indexing and dropping a table then took 34 times PostgreSQL's time, and 56 times beside 2,000 tables. A partition took 37 times. **The goal of 15 is missed.** Later changes are not in these ratios, nor in the first six lines: fewer round trips, and two costs that showed only beside many tables. `sluice.claimed_as` was planned at each call, and a backend with large caches had its plans weighed again and again, for 25 ms each time.

A new text takes the gateway some milliseconds, a fifth each in copying, walking and printing trees. A copy by our own reflection was no faster than the library's (38 µs both), and was dropped.

## Left open

- Each command of a `DO` block with DDL still looks at every table, as do an `ADD COLUMN` that may run users' code and `SET SCHEMA`. The block's digest could cover only the names that any shard touched.
- A new function, view or trigger has the placement guards of all distributed tables checked.
- Where stored code can reach a changed table, the gateway derives its whole catalog, once for the statement.
- The other shards begin only when shard 0 has described the change.

## The oracle

`test/incremental` draws DDL from some 130 templates, alone, in transactions, after savepoints and in blocks. After each commit every shard reconciles and describes everything, and must find nothing to change. A catalog that has followed each change must equal one read at once, in every field, and the one before must be as it was.

It found two things that the old searches had mended one statement late: a new shard lacked the default role's stepper, and a placement guard went by the words of a body's rewritten text.

The deep tier draws 10,000 statements, as 500 from each of twenty seeds. Five runs of 2,000 had no weights, were put into one batch, and never ended. The first long runs found three more things.

- [A default still named a dropped table](bugs/default-names-dropped-table.md).
- Sluice's own `BEFORE` cue counted as a trigger that may change a shard key. It goes only after the shard has reconciled, so the table kept a dearer trigger for moves until its next DDL. No answer was wrong. `TestATriggerThatCallsGoesWithItsFunction` has that.
- `TRUNCATE` in a `DO` block leaves the table's old file in its description. That is [meant](table-locks.md), since it is a write and not DDL, so the generator no longer puts it there.
