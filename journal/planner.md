# The planner

The aim was to answer nearly any statement across shards without writing a second SQL engine, and to cost a point read almost nothing. Timings here are from one 32-core machine that other work kept at a load average of 50 to 115, so trust the ratios more than the figures.

## One proof for routing and colocation

Routing asks which keys a table is confined to. Colocation asks whether two tables' rows meet only within a shard. They are usually two analyses with a list of cases each, and the wrong answers live in the cases: a reference table on the outer side of a join, a key condition in `ON` and not in `WHERE`, a subquery with `LIMIT`.

We keep one fact: *this source can lose every row whose column is outside this set without changing the result.* Constants start such facts. Equalities pass them on, in one direction only under an outer join, and into a subquery only where filtering commutes with it. For colocation we pretend that one table is confined to a single unknown key, and see which others the same rules confine. Outer joins, `LATERAL`, `EXISTS`, views and `UNION ALL` then need no colocation rules of their own. `FULL JOIN` needs one.

We did not build the two-analysis design; this choice was reasoned. One trap showed up on paper: whether a subquery is partitioned must be proved from its own text. Otherwise an outer `WHERE k = x` makes a window over `x` look like one over `k`.

## Gather, and let PostgreSQL finish

What is not colocated is fetched by an earlier step and handed to the next as parameters. A query tries four strategies in turn: run whole on each shard, split the aggregates, ship the used columns, gather the tables. The last always applies, so the others may give up freely, even because PostgreSQL rejects what they wrote.

The planner infers no types. It asks a shard to describe each step. Describing does not tell collations, so where one could matter the gathered rows are put behind `SELECT ... WHERE false UNION ALL`, with the original step as the branch that never runs.

How should rows travel? One backend aggregating three columns, medians of 7, two runs:

| rows as | 10 rows | 100,000 rows |
| --- | --- | --- |
| one `text[]` a column, cast back | 0.19 to 0.22 ms | 102 to 121 ms |
| one `jsonb` array | 0.12 to 0.13 ms | 214 to 233 ms |
| `VALUES` in the text | 0.06 to 0.10 ms | 499 to 524 ms |

We had guessed that arrays would win at both sizes. They lose 0.1 ms on tiny inputs and win fivefold on large ones, and they keep users' data out of SQL text, so we took them. Binary arrays would be faster still, but cannot hold columns that are arrays, and carry type ids that differ between shards. Temporary tables would allow indexes, but a transaction that used one cannot be prepared. Neither was built. The price of no index is a correlated subquery over a gathered table: TPC-H query 20 took 0.7 to 1.0 s and query 17 about 0.2 s, where most took 10 to 50 ms.

The first version gathered a table with only its own conditions, so `orders LEFT JOIN items` for one account fetched every item. It now matches against a table that is confined to given keys. It does not match against a table with merely some condition, since without statistics that could be the larger one.

## The printer cannot be trusted

Rewritten trees go back to text through libpg_query's deparser. We parse its output again and refuse if the tree differs. That was meant as a formality, and it fired within minutes: `(k IS NOT DISTINCT FROM 3) IS NOT TRUE` lost its parentheses. The deparser's source shows that `(a OR b) IS NULL` does too, which unchecked would have been a wrong answer. Such trees are now printed again with a marker function around every operation, whose name is then deleted.

## Literal statements

| for one point query | time |
| --- | --- |
| parse into a Go tree | 32 µs |
| parse and plan | 59 µs |
| libpg_query's normaliser | 2.9 µs |
| our lexer and shape lookup | 0.23 µs, no allocation |
| plan cache hit | 0.02 µs |

The normaliser is fast enough, but it replaces constants wherever they stand and gives no values or types. We parse once for each family of statements, to learn where a parameter means the same, and from then on only lex.

A constant becomes a parameter only after it has been seen to vary. With `status = 'open'` and `LIMIT 10` as parameters a prepared query over a partial index took 48 to 61 µs, against 36 to 42 µs with them left in (three alternating runs of `pgbench`). Three places looked safe and were not: a cast to a domain over `varchar(4)` cuts a literal short but rejects a parameter, `'1'` stored in an `interval hour` column is an hour as a literal but a second as a parameter, and `'now'` must stay visible so that copies of a reference table get one value.

A bulk `INSERT` is too long to come twice. Parsing 5,000 rows made it take 165 to 176 ms, or 460 to 470 ms with a `now()` default, against 12 to 18 ms on plain PostgreSQL. If all rows are plain constants we now plan the first two and lex the rest: 63 to 65 ms for either.

Long `IN` lists had the same cost. Rewriting one as `= ANY ('{...}')` changes how types resolve, so the list is instead cut to its first item and a parameter for planning, and its text is put back afterwards. A bulk `INSERT` is also described from its first rows, and whole only to place an error. Times in ms for 5,000 new keys or rows on 4 shards, from three alternating runs of `go test ./test/sql -bench Interfaces/simple/5000 -benchtime 20x` at a load of 45 to 70 on 32 cores:

| | Before | After | Plain PostgreSQL |
| --- | --- | --- | --- |
| `IN` list | 128, 83, 91 | 27, 22, 27 | 14 to 20 |
| `INSERT` | 50, 24, 26 | 25, 20, 23 | 9 to 12 |

The gain for `INSERT` is small beside the noise. In one run of the other interfaces, 5,000 rows took 1.1 to 2.3 times plain PostgreSQL's time, except for `COPY` in (3.2) and `INSERT ... SELECT unnest($1)` (5.6), whose rows visit one backend before they are dealt out. Five rows took 2 to 11 ms against 0.1 to 1 ms; that was not profiled. [Later work](gaps.md) closed most of these gaps, and turned `IN` lists into arrays after all.

## What the tests found

Our own scripts found almost nothing, because they share their author's blind spots. The generator in `test/differential` found a crash on `UNION ALL` and two wrong answers, both in split aggregates: `count(DISTINCT 4)` counted the row that an empty shard returns, and `count(DISTINCT key)` was summed across `ROLLUP` groups that share keys. Running 33 of PostgreSQL's regression scripts (7 only in part) on randomly placed tables found errors where there should be answers: that domain cast, a join alias with a column list, `SET (a, b) = ...`, and a set-returning function in `VALUES`. Two odd uses of grouping sets are still refused.

## Left undone

- `currval` ends with the transaction. Carrying it further means reading the sequences back after every insert.
- Joins between two large tables off their keys need rows repartitioned between shards. Today they stop at the gather limit.

## A right rewrite with a wrong answer

Gathered rows get their collations from a `UNION ALL` branch that never runs. In a million generated statements, one `DELETE` then removed the wrong rows. The rewritten SQL was right, and PostgreSQL 15 alone gives the wrong count for it: inside a correlated subquery, it seems to evaluate an `EXISTS` over the flattened union for the first outer row only. `OFFSET 0` keeps the union from being flattened, and the count is then right. We did not find the fault in PostgreSQL's source.
