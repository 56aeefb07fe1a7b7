# A debit failed on a balance older than the one just read

**Found by** a model testing isolation.

**How it showed.** A transaction read 100, and its debit of 100 got 23514.

**Cause.** A keyed update may run on a branch whose snapshot is behind, since PostgreSQL fails it if the row has changed. But constraints are checked before that.

**Fix.** A keyed statement that raises an error loses its exemption, as one that finds no row does.

**Test.** `TestTakersInCodeAndThroughKeys/error_from_an_old_row` in `test/lockrule`.

**Cost.** The transaction gets 40001, where PostgreSQL at `READ COMMITTED` would make the debit.
