# How can rows be locked in order without a trip for each?

**Problem.** `ORDER BY id FOR UPDATE` is the usual advice against deadlocks. Neighbouring ids lie on different shards, so it took nearly a round trip for each row, and each trip planned and started a query.

What users rely on is narrower than the order: nobody may *wait* for a row while holding a later one.

| Option | Why not, or why |
| --- | --- |
| Try all at once, and replay the transaction in order if a row is held | It needs no savepoint, but serves only a transaction that has shown no result. |
| `SKIP LOCKED` in a savepoint, and count the rows | In a join, a row with two partners hides one that was skipped. |
| `NOWAIT` in a savepoint, and all in order after a failure | One held row of 1,000 would cost the whole old time. |
| **`NOWAIT` in a savepoint, on half as many after each failure** | Chosen. It closes in on a held row in a few tries, waits for it alone, and then doubles again. |

Milliseconds for the best of three, at `READ COMMITTED` on four shards of one, with three cores of a crowded machine. In the lower row another transaction holds one of the rows for the first 20 ms.

| Keys | 10 | 100 | 1,000 |
| --- | --- | --- | --- |
| All free: before; after | 7; 4 | 35; 8 | 1,371; 28 |
| One held | 23; 25 | 56; 26 | 1,204; 39 |

**Costs.** For a moment the query holds later rows, so another's `NOWAIT` or `SKIP LOCKED` can meet a lock that one PostgreSQL would have taken later. A [look before each try](bugs/ordered-lock-makes-others-skip.md) has since made that rare. Each try is a subtransaction. Queries with stored code or sequences, and those that stored code runs, still go row by row.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Concurrent writes

- `FOR UPDATE` with `LIMIT` locks only the rows that it returns, or passes over for `OFFSET`. Across shards it first lists candidates and then locks them in order, at one round trip for each row that `SKIP LOCKED` skips. If one of them changes meanwhile at `READ COMMITTED`, a sorted query starts over on the new state, and keeps the locks that it has.
- `ORDER BY ... FOR UPDATE` never waits for a row while it holds a later one. It tries many rows at once, and goes in order, at one round trip for each change of shard, near a row that is held or if it involves stored code. Without a `LIMIT` the query is then run for its result, which streams. If the query calls a function that writes or sleeps, all shards may lock at once, so transactions that lock in one order can still deadlock, and get 40001.
- A locking join across shards runs without its locks first, and then takes them table by table, or with `ORDER BY` row by row. If a row has changed meanwhile at `READ COMMITTED`, it starts over on the new state, and keeps the locks that it has. Its rows count as gathered.
- A cursor, or a portal that is read in portions, locks each row, and calls a writing function for it, when it is fetched.
- When a transaction that moved rows commits, a `READ COMMITTED` statement that is changing or locking rows of that table on their old shard gets 40001, as on a partitioned table. In autocommit it is retried silently.
- At `READ COMMITTED`, all steps of a statement see one snapshot. On a shard where it writes, or reads what its transaction has written, other commits on the tables and keys that a step reads wait until that step has begun, which takes at least a round trip. After a second they go ahead, and it may get 40001. So it does if an earlier step waits for a transaction that is committing. Run such a statement at `REPEATABLE READ`, which holds nothing back.
