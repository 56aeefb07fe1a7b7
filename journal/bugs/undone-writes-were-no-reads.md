# At SERIALIZABLE, a write that was taken back did not count as a read

**Effect.** A transaction inserted a child in a savepoint and rolled that back, and so knew that the parent existed. It then wrote a row that another had read, and that other deleted the parent. Both committed. So did a function that caught `unique_violation`. It was never released.

**Cause.** A write needs no certifying, since its locks keep what it has learned true. An undone one has no locks. Only writes that failed were counted.

**Fix.** Every write under a savepoint, and every one in code that is not exempt, counts as a read of its tables and of those of its foreign keys. `TestOneOfTwoSkewedTransactionsCommits` has the four cases.
