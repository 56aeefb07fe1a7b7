# A handler was told that a parent just read did not exist

**Found by** a model testing isolation.

**How it showed.** A function caught `foreign_key_violation` for a row that its transaction had seen, and that committed.

**Cause.** The branch checked the key by its own older snapshot. Only an error that reached the node was turned into a restart.

**Fix.** For code, the tables that its foreign keys name must be current too.

**Test.** `TestTakersInCodeAndThroughKeys/caught_violation` in `test/lockrule`.

**Cost.** Code without a handler restarts in the same position, since the node cannot tell which has one. It takes a snapshot that has moved, or a lock that has changed hands.
