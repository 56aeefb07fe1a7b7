# Triggers ran before the locks of keys across shards

**Found by** a model testing isolation, and one checking what the manual admits.

**How it showed.** An insert waited for its parent's lock, or for a value of a global key, and committed although its trigger had missed the holder's commit.

**Cause.** Those locks are taken after the statement's code has run, and nothing looked at the code's reads again.

**Fix.** The gateway tells those steps how much the code has seen (`Belated`). A step that takes a lock over from a later commit restarts the transaction, at every level. The WAL settles doubts, as for other locks. The first version overlooked reads that a trigger makes by calls.

**Test.** `TestTakersInCodeAndThroughKeys/trigger_before` in `test/lockrule`.

**Cost.** The restart comes whether or not the holder changed what the code read, and also at `READ COMMITTED`, where PostgreSQL only waits. Such steps are examined more often. Neither was measured. The locks of a cascade's actions are not covered.
