# A standby whose node had been paused counted with a cut WAL

Found by a model reading the fix of [short-wal-stays-trusted](short-wal-stays-trusted.md).

**How it showed.** In a test, a standby's node was paused while its PostgreSQL went on acknowledging commits that the other standby lacked. The primary died, that PostgreSQL crashed, and its newest segment was lost. The two standbys elected without those commits.

**Cause.** A standby whose PostgreSQL cannot be asked goes by its primary's last word. That was taken to be at most 100 ms old, and was as old as the pause.

**Fix.** At first, a node that found it had been stalled for 1.5 s asked its primary again, and until the answer a crash of its PostgreSQL ended its trust. That left shorter stalls and cuts. Now [a flush counts only once the node knows of it](last-moment-of-wal.md), and the first fix is gone.

**Test.** `TestStandbyLosesTheWALOfItsLastMoment` in `test/failover`.
