# A loop or cursor in stored code locks all its rows

**This is open for some queries, at `READ COMMITTED` or with a `LIMIT`.** Found by a model testing stored code across shards.

**How it showed.** A function fetched one job from a cursor with `FOR UPDATE SKIP LOCKED`. Other workers then found none.

**Cause.** A call's query runs to its end before the code gets a row.

**Fix.** The query runs without its locks, and gives each row's key. As the code fetches, a further call runs the query for that key, with its locks and conditions. After 32 rows each such call takes more keys, up to a 32nd of those before.

**The first fix** was [taken back](../variants/late-cursor-locks.patch). Its second query was read under the search path of the `FETCH`, and so could return another schema's rows. Now it has the settings of the `OPEN`. Functions that wait for their row had the same fault, and get their schema's name. That revert had also removed the refusal of a writing function behind a view or operator, which then ran for all rows. It is back.

**Holes in the second.** A model trying it got 42501 for a role with no right to the key, and 42883 for a key with a collation. Such queries lock all their rows again.

**With `LIMIT`.** Rows that are skipped do not count, so no short list is sure to be enough. The first query lists 64 more than it needs, and the answer has the `LIMIT` and `OFFSET` itself. A full list is the first row of a recursive query, whose next step PostgreSQL takes only if the list runs out. That runs the query with its locks and its limit, without the listed rows or those that the transaction has written. So workers that pass over each other's rows make a bounded number of calls, and then claim as a client does. Such a later list can lock more than is fetched, and leaves out rows that the transaction wrote before the cursor was opened. The first version had just one later list, and gave three rows for five when the code had rewritten most of that too. A model trying it also got an error from a cast in the select list, for a spare row. The lists now have NULL for computed items that the order does not need.

**Any other query.** Running the query again for a key fails for outer joins, views and tables that the code writes. But with one snapshot for the whole transaction it need not run again: a row is either the version that was listed, or a conflict. So the query runs once without its locks, and each fetch [locks that version](cursor-in-code-repeats-rows.md) by its place. Taking the first of 1,000 rows of an outer join went from 1,057 ms to 61, and taking all from 1.2 s to 5.3, on a machine at four times its capacity.

At `READ COMMITTED` a version that has gone needs PostgreSQL's second look, with the other tables' rows as they were. Skipping it loses a row, and a restart would hit a job queue at nearly every fetch. So that still locks at once.

**Not built.**

| Idea | Why not |
| --- | --- |
| Listing all that match, under a `LIMIT` | A job queue would be scanned for each job. |
| Running any join or subquery again for a key | The second query must see the tables that it does not lock as the first did. That holds only at `REPEATABLE READ`, and if the statement writes none of them. |
| Cursors on the shards | They would have to outlive the calls' savepoints, on a backend that is itself waiting. |

**Tests.** `locks_test.go` in `test/calls`, and `calling_fetches.sql` in `test/sql`. `TestTheLocksOfACursorWithAnOuterJoinAtReadCommitted` is expected to fail.

**Cost and what is left.** A loop that claims and updates 10 of 20,000 jobs takes 39 ms in place of 30, and one of 300 takes 861 in place of 422, as the best of five on a crowded machine. A loop that goes through 10,000 sorted rows on four shards took 27 s in place of 12.5 s, in one run each on a crowded machine. A row that the code itself updates before fetching it comes with its new values, where PostgreSQL skips it.
