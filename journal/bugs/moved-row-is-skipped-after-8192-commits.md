# A slow UPDATE skipped a row that had moved

**Found by** a model testing what transactions see.

**How it showed.** A `READ COMMITTED` update of all rows waits for one of them. Another row moves to another shard, and the old shard commits over 8,192 other transactions. The update succeeds without the moved row.

**Cause.** A row leaves a shard by a `DELETE`, which PostgreSQL passes over, so the ledger looks for such commits afterwards. It looked only among the 8,192 that it remembers.

**Fix.** When a commit that moved rows is forgotten, its timestamp goes into upper bounds by table and key, as writes and locks already did. The check asks those too. So does its sibling, the check for a row that was being committed while a keyed statement looked for it.

The proposal was to answer "conflict" whenever the log had moved past the statement. That would have failed every `READ COMMITTED` write of more than a few seconds on a busy shard, whether or not any row ever moves.

**Cost.** 66 kB a shard. A forgotten move on another key that shares one of 4,096 slots gives a needless restart.

**Test.** `TestAMoveIsRememberedOnceTheLogHasMovedOn` in `shard/core`, which also checks that a move of another key restarts nothing.
