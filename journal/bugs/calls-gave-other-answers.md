# Calls gave other answers for collations, WITH and cursors

**Effect.** A variable lost its collation in a call, so text was compared by its bytes. A query saw what a function in its own `WITH` had written. A cursor ran a writing function for rows that were never fetched. None of it was released.

**Cause.** Variables travel as a row's text. A statement's later step is a new statement to its shard, and sees the transaction's writes so far. A call runs to its end.

**Now.** Those three get 0A000, as they did before there were calls; `test/sql/testdata/calling_functions.sql` has them. That closes the cases and not the kinds: the manual's [differences](../../docs/stored-code.md#differences) list what is left. Sending each variable's collation along would lift the first refusal.
