# Overload passed for a slow disk

**Found by** a model, under overload on [64 shards and separate machines](../limits.md).

**How it showed.** With no fault, six primaries handed over within 50 s, and nine within 75 s of another run. Most gave 40 to 90 ms for their disks, and 2 to 4 ms for a standby's. Each move stopped its shard for one to three seconds, and one shard moved twice in half a minute.

**Cause.** The kernels timed their flushes at under a millisecond. A trial write is several system calls, and a busy node waits for a processor after each. A standby's node has little to do, and does not. The allowance for that goes by a ping of the node to itself, which has been quick since primaries [outweigh their backends](../far-machines.md#nodes-were-lighter-than-their-backends). That last step is my reading; the rest was measured.

**Fix.** A primary that uses a tenth of a processor, and waits for one for longer than it runs, takes 120 ms off its disk's time. In the next run of 100 s no primary left for its disk. Two left machines that had lost a third and a half of their time to other tenants, for their round trips of 17 ms.

**Cost.** A starved primary stays on a disk that takes up to about 150 ms.

**Test.** `TestAPrimarysOwnLoadIsNoSlowDisk`.
