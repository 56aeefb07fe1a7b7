# MERGE failed on a source value that it would never store

**Found by** a model testing SQL.

**How it showed.** With an `integer` key and a `bigint` in the source, a value out of range gave 22003, although no `WHEN` would have stored it. So did one that broke the key's domain.

**Cause.** Each source row is dealt to the shard of its key as the table would store it, which took a cast to the column's type.

**Fix.** For an integer key and a source of integers or `numeric`, the cast is to `bigint`. All integers hash alike, and round alike.

**Left as it was.** A `numeric` beyond `bigint`, and a value that does not fit a key of another type, such as `numeric(4, 2)`, still fail early.

**Cost.** Planning such a `MERGE` on an integer key asks shard 0 for one more description. Running it costs the same.

**Test.** `whole_rows.sql` in `test/sql`.
