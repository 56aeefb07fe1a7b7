# Merging and final steps

## The problem

A query across shards needs a last step over all their rows. An export needs it to stream: the first row at once, flat memory, millions of rows a second. An aggregate or a join needs it to be exactly PostgreSQL's, down to the scale of an average.

## The split

The gateway does only what needs no knowledge of SQL: concatenate, merge sorted streams, count rows for LIMIT, and frame COPY output. Everything else is a further statement that a shard's PostgreSQL runs over the gathered rows, which it gets as one `text[]` parameter for each column.

These were set aside by reasoning, and not built:

- **Aggregates in Go.** They would save one round trip. But `avg(numeric)`, collations and every user's aggregate would have to match PostgreSQL's, which is the second SQL engine that we do not want. Only integers have since [moved to the gateway](#sparing-the-final-trip).
- **Temporary tables for the gathered rows.** A transaction that has used one cannot be prepared, and each one writes to the catalog.

The price is a limit: 64 MiB of gathered rows for a statement, 256 MiB for a gateway.

## Merging

Each row's sort columns become one byte string that orders as PostgreSQL does, and a tournament tree compares those strings, mostly by their first 16 bytes. The plain alternative decodes each column and keeps the shards in a binary heap. It is in commit `ffc9e83`, and handles only `bigint`.

Million rows a second, for rows of about 100 bytes in memory, with a `bigint` key in text format. The two ran alternately on one core of a machine with a load average near 60.

| | 8 shards | 64 shards |
| --- | --- | --- |
| byte strings, tournament tree | 28.1, 18.7, 18.0 | 7.6, 7.6, 8.2 |
| decoded columns, binary heap | 16.1, 17.8, 16.5 | 5.2, 5.0, 6.2 |

We expected the tree to be twice as fast, since it makes half the comparisons. At 8 shards the gap is within the noise in two runs of three, and at 64 it is about 1.4 times. It stays mainly because each type's order is one small encoder, which a test checks against PostgreSQL's `rank()`.

What bounds an export on a real cluster is in [moving rows](moving-rows.md).

A merge hands on what it has before it waits for any shard, so a slow shard delays only the rows that sort after its own.

## Sparing the final trip

With one client, a grouped count and sum over 8 shards was slower than on Citus, by about the cost of the final step's trip. So the planner marks a last step that only groups by integers or text, adds or compares integers, and sorts. The gateway tries that itself, and runs the SQL after all if a value is no `bigint` (a `numeric` of 1.50, or NaN) or a sum overflows. Hard cases and all errors thus stay PostgreSQL's.

Median latency of `bench aggregate --sessions 1`, alternately, at a load average of 70 to 120: 2.43, 2.08 and 2.50 ms before, and 1.58, 1.60 and 1.66 ms after. Server CPU fell by 8 to 18%. In a later round without TLS it took 1.65, 1.89 and 1.44 ms, and Citus 3.04, 1.87 and 1.26, so that comparison is still open. HAVING, LIMIT and `avg` keep the trip.

## What went wrong

- **Text does not always read back.** Under `DateStyle = SQL` a shard prints India's zone as `IST`, which the final step reads as Israel's: `max(at)` came out three and a half hours late. Switching the style for the gathering step would change the user's own casts to text within it, so such a statement is refused.
- **The limit met a common statement.** `INSERT ... SELECT` from `generate_series` or another table is how people load test data, and 70 MiB of it was refused. A plain one now goes out in pieces of 8 MiB while its source is still being read. With RETURNING, DO UPDATE, triggers or a foreign key to itself, pieces would behave differently from one statement, so the limit remains.
- **RETURNING after a split.** Taking one row from each row's shard in turn restores the order of VALUES, until ON CONFLICT skips a row, since the shard's answer does not say which. Such an INSERT now goes out as one statement for each run of consecutive rows on a shard. That left computed keys, repeated keys under DO UPDATE ... WHERE, and triggers that skip rows. Returning each row's key would not tell equal keys apart, and RETURNING cannot name the source. So the source puts each row's number into a setting as the row is fetched, and RETURNING reads it back as a hidden column.
- **Clock words.** `'{now}'`, `'[now,)'` or a text column cast to a time gave each copy of a reference table its own value, and so did `DEFAULT 'now'`. Treating every string with such a word as varying would refuse upserts of the note "call now". The planner puts a parameter in the suspect's place and has PostgreSQL describe its type; only a time makes the write be evaluated once. Comparing a hash of each copy's written rows would catch triggers too, which this does not. We did not build it: it needs the right to read the table, and COPY has no RETURNING.
- **A cache of descriptions of its own** would have kept plans and their parse trees alive after the plan cache had dropped them. Descriptions now hang on their plan.

## PostgreSQL as the judge

The generator in `test/differential` was first run with PostgreSQL on both sides, under different planner settings, to show that its statements have one answer. That and the later runs found two cases where PostgreSQL 15 itself is wrong, which the generator now avoids: `FETCH FIRST ... WITH TIES` over a lone `min`, and DISTINCT over ROLLUP when WHERE fixes a grouped column.

Against Sluice, its first 45,000 or so statements found two wrong answers in the planner, both in DISTINCT aggregates, and one crash. After those were fixed, 450,000 statements on PostgreSQL 15 and 300,000 on 18, shared equally among 1, 3 and 8 shards, gave no different row, count or error. Nine of the former differed in a `numeric` column's type modifier, which PostgreSQL itself reports one way for a statement and another for its portal. On several shards about 0.4% were refused, nearly all of them statements of several steps at READ COMMITTED.

Generated COPY input found two bad files that Sluice loaded and PostgreSQL rejected. Both came from the one case where the gateway changes a row, by replacing its key: that hid an unterminated quote, and a DEFAULT marker for a column without a default.
