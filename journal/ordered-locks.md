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

**Costs.** For a moment the query holds later rows, so another's `NOWAIT` or `SKIP LOCKED` can meet a lock that one PostgreSQL would have taken later. Each try is a subtransaction. Queries with stored code or sequences, and those that stored code runs, still go row by row.
