# A `PARALLEL SAFE` function could not call in a parallel query

Found by a model testing stored code across shards.

**How it showed.** A query with such a function got 25000 once its table was large enough for a parallel scan.

**Cause.** A call changes settings and begins subtransactions, which no part of a parallel query may.

**Fix.** A statement that may call runs with `max_parallel_workers_per_gather = 0`. Taking the mark off the function would have changed its dump.

**Test.** `TestAParallelSafeFunctionMayCall` in `test/calls`.

**Cost and what is left.** Such statements never scan in parallel, and they read that setting as 0.
