# `now` as a cursor's parameter read each shard's clock

**Found by** a model testing SQL.

**How it showed.** `DECLARE c CURSOR FOR SELECT $1::timestamptz FROM t` with the value `now`, as a driver's named cursor sends it, gave another time on each shard. `CREATE TABLE AS` stored such times, and so did a write under `EXPLAIN ANALYZE`.

**Cause.** The gateway put the transaction's time in place of such a value only at the Execute of a plain query.

**Fix.** It does so for every kind of statement, and for a bound portal that a `FETCH` or a later write starts.

**Cost.** Those statements pay the round trip that a query does, if a time's parameter has such a word.

**Test.** `TestAParameterThatSaysNowIsTheTransactionsTimeInAnyStatement` in `test/session`.
