# Two sessions committed under one advisory lock

**Found by** a model reproducing what the manual admitted.

**How it showed.** A holder of a session-level lock has a slow write under way on shard 1. Shard 0's primary changes, another session takes the lock and does the same job, and then the first commits too.

**Cause.** Such locks are kept by a second transaction on shard 0. The gateway confirmed them before each batch, and nothing tied them to the commit.

**Fix.** While a session holds any, its commits that write are decided on shard 0, and name the transaction that keeps the locks. `Core.decide` refuses unless that has a live branch. The end of the locks and the decision are then events of one state machine, and the next holder's snapshot follows both. Confirming again just before the commit would have left a gap, however short.

**Cost.** A holder's commit no longer travels with its statements, and takes two phases unless it wrote only on shard 0. Other sessions send two more bytes in a request.

**Test.** `TestWorkUnderWayDoesNotCommitOnceItsAdvisoryLockIsLost` in `test/schema` holds the write back with a row lock.
