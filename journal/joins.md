# Joins of any size

## The problem

Gathered rows travelled as parameters, whole, to every shard, and a statement could have 64 MiB of them. At 2 million orders, five of twelve ordinary reports got 54000, and a correlated subquery took 24 s. One order by id failed through a view. A limit of 1 GiB had been tried: those five then took 8 to 14 s.

## How many rows reach a backend

| Option | Why not |
| --- | --- |
| Temporary tables | Their transaction cannot be prepared, and a read would have to write. |
| Parameters, a bucket at a time | A table that stays is scanned again for each bucket, so ten times the data is a hundred times the scans. Each bucket is a statement, which triggers, `RETURNING`, merges and `READ COMMITTED` would notice. One huge key, one large sort or a join on an expression has no buckets, so the limit would only move. |
| Rows served through `dblink` | A call of libpq and a tuple store for each row. |
| **A file on the shard, read by `pg_read_file`** | Chosen. |

Only the last was built; the others were rejected by reasoning. With a file a step is still one statement on each shard, whatever its size, and PostgreSQL does its own spilling. So every plan that existed lost its limit without the planner knowing: the executor replaces `ROWS FROM (unnest($1), ...)` in the step's text when the rows have spilled. The stage that finished groups piece by piece could go.

A file is blocks of array constants in text, parsed straight into `bigint[]`, `timestamp[]` and so on. It is not binary: SQL cannot call a type's receive function. Writing arrays in PostgreSQL's memory layout would work, but a wrong byte would crash a backend. It was not tried.

PostgreSQL must know how many rows come. It expects ten from an unknown array and a tenth from an unknown `LIMIT`, so `generate_series(1, rows) LIMIT (SELECT blocks)` makes its estimate exact at no cost. It still knows nothing of their values: on a join by two columns it expected 913 rows and got 578,878, and so sorted where it should hash.

## Which rows move

The proof of colocation already said, for each column, whether only rows with the part's key matter. That is all that repartitioning needs: such a column divides the gathered rows. Letting any column of a table drive a partition then gave joins off both keys, outer and full joins, and windows, with no further proof.

Plans are cached by shape, and most statements want few rows, so estimates are not asked for at first. A step that passes 1 MB ends the run, and the statement is planned again from `EXPLAIN` on one shard. Partial aggregates are different, since their work is done before their first row comes. They spill already divided by group, and the statement goes on with a program that begins with the same steps.

## Figures

Four shards of one member, with 512 MB of buffers and `work_mem` 64 MB, beside Citus 13.6 with four workers, repartition joins and one bucket a node. Servers and client shared three cores of a crowded machine, and took turns. Citus was on tmpfs and Sluice on a disk, which counts against the rollup. Milliseconds at 2 million orders, as median and range of three.

| Report | Citus | Sluice |
| --- | --- | --- |
| daily revenue (one table) | 165 (155-219) | 157 (139-719) |
| revenue by city | 658 (628-695) | 500 (498-638) |
| a month by section | 1,561 (1,554-1,631) | 708 (557-1,465) |
| revenue by seller | 2,894 (2,777-3,024) | 2,017 (1,992-2,076) |
| export of a join of four tables | 6,653 (6,561-7,153) | 4,674 (3,914-4,848) |
| rollup by `INSERT ... SELECT` | 4,687 (4,291-4,748) | 7,962 (7,262-10,870) |
| percentiles by month | 1,552 (1,359-1,676) | 1,504 (1,411-1,536) |
| distinct sellers by section | 2,754 (2,703-2,796) | 2,040 (1,967-2,065) |
| first buyers of each event | 6,699 (6,622-6,882) | 2,028 (1,784-2,208) |

Off the shard key that is 0.71 of Citus's time, where the aim was 0.5. The gateway peaked at 451 MiB. Two reports that Citus refuses took 1,993 and 414 ms in one run, against 1,072 and 229 on one PostgreSQL.

With 3 million listings and 1.5 million orders, a page of 25 orders took 5 ms, 100 rows of a view 13, one order through it 7, and an `UPDATE ... FROM` of one row 4. PostgreSQL took a millisecond or less for each. The join of all rows took 3.5 s against 1.3: with four shards, sending the orders to all is priced lower than moving both tables.

The 22 queries of TPC-H, adapted, on generated data of the sizes of scale 1, all matched PostgreSQL. That data was not dbgen's, and Citus was not run on it.

## Wrong guesses

- Narrowing a subquery by the tables around it made a subquery of partners, which was then narrowed by the first table, without end. Such subqueries are now marked.
- The executor first looked for an input by its exact spelling. The printer sometimes adds parentheses, so it goes by tokens.
- An outer `FOR UPDATE` reaches into subqueries, and fails on one that unnests in its select list. The file is now read in a `WITH` query.
- Repartitioning a subquery's result was priced like repartitioning its table. The tie made a window's 2 million rows move twice.

## What is left

- Gathering 2 million narrow rows takes about a second on three cores, and joining them as long again. Joining and grouping in the gateway would save most of the second part. It is not built.
- Nothing is aggregated before a join, except a correlated subquery.
- A query has one partition, so a third table on another key goes to every shard. The export sends 500,000 accounts to each.
- A plain `INSERT ... SELECT` still reads its last step's shards one after another.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Few rows

A statement is first planned for few rows, and that plan is cached.

| The statement has | What is gathered |
| --- | --- |
| a condition on one table | That table's matching rows, and of the others only their partners. This passes through views, subqueries, chains of `=`, `OR`, `UPDATE ... FROM` and `DELETE ... USING`, but not through a `security_barrier` view. |
| `LIMIT`, with no `ORDER BY` or one on columns of one table | That table's first rows, and their partners. If the result comes up short, it is tried twice more, with eight times as many. |
| a join with `generate_series` by `=`, `<` or `>` | The rows within the series. |

Partners are looked up on every shard, so index the columns that you join on.

### Many rows

When a step gives more than `sluice.gather_memory` (1 MB), a statement that has changed nothing is planned again. That plan goes by a shard's estimates for the present parameters. The statement's next run starts there.

| The statement has | What happens |
| --- | --- |
| a join on one table's shard key | That table stays. Each row of the other goes to the shard of its key. |
| a join on other columns | The smaller table goes to every shard, or both are repartitioned by the join's column, whichever moves less. |
| a selective condition on one table | Only its partners are gathered, if finding them costs less than it saves. |
| many groups, `count(DISTINCT ...)`, percentiles or `PARTITION BY` | The rows are repartitioned by group, and every shard finishes its own. |
| `EXISTS` or `NOT EXISTS` | Only the columns that it compares move, and only distinct values if many repeat. |
| a correlated `count`, `sum`, `avg`, `min` or `max` | The outer rows go to its table, or it is grouped and joined. |

Rows are repartitioned by columns whose type could be a shard key. A join on an expression or another type sends one side to every shard. One backend does any other large sort, `DISTINCT` or set operation. Other correlated subqueries read all their gathered rows for each outer row, so write a slow one as a join. Under a `DateStyle` other than ISO, joins are not repartitioned.

`EXPLAIN` shows each step, and chooses between the two plans by estimates. `EXPLAIN ANALYZE` chooses as the statement does, and runs each earlier step twice: once for its plan and once for its rows. Only it shows groups being repartitioned.
