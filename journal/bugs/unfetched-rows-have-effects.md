# Rows that code never fetched drew from sequences

**Found by** a model reading the limits of [an earlier fix](left-loop-deletes-all.md).

**How it showed.** A cursor on `SELECT nextval('tickets') FROM jobs` gave two rows and used up 90 numbers. A number that the loop's body drew came after all of them.

**Cause.** Only functions that use tables or notify waited for their rows to be fetched.

**Fix.** A draw in the select list is postponed as they are, if the code may stop early or draws too. Where that cannot be done, as under `DISTINCT`, the query still runs at once. A refusal would stop programs over a gap, which no sequence promises to avoid.

**Cost.** A call for each row. A loop with `EXIT` that takes 10 rows went from 27 to 58 ms, and one that takes 1,000 from 35 ms to 3.3 s, on a machine at four times its capacity. A loop that cannot end early and draws nothing itself is as fast as before.

**What is left.** An expression in a row that is never fetched can still raise its error. That is now listed as the needless error `unfetched-rows-raise-errors`. Computing the items as they are fetched would hide errors that PostgreSQL does raise, since it computes cheap items before it sorts.

**Test.** The end of `test/sql/testdata/calling_fetches.sql`.
