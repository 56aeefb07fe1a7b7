# A function with a handler sold one seat twice

**Found by** a model testing isolation.

**How it showed.** "Lock, count, insert" oversold in a function that used several shards and had an `EXCEPTION` clause.

**Cause.** A waiting backend ran the lock in a subtransaction that never signed. The examiner took its records for a stranger's, and cleared the doubt.

**Fix.** Every statement that PL/pgSQL runs for a call is examined as code with subtransactions is.

**Test.** `TestTakersInCodeAndThroughKeys/handler` in `test/lockrule`.

**Cost.** One more query for each such examination. Others' unsigned subtransactions that roll back in the same instant can uphold a doubt. Neither was measured.

Another model, running a load, found the same cause with no handler: the function's call came first on its shard after a client's `SAVEPOINT` (`function-after-savepoint-oversells`). `TestNestedLocksOfPlainRows` and `TestNestedLocksOfDistributedRows` have such takers.
