# Others savepoint restarts handler

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** At `REPEATABLE READ`, another transaction rolls a savepoint back while a trigger with an exception handler runs on that shard.

**Cause.** Every unsigned subtransaction that ends meanwhile counts as the statement's own.

**Fix.** None yet. The proposal: sign clients' savepoints while such a statement runs.

**Test.** None yet, since it takes load or a race.
