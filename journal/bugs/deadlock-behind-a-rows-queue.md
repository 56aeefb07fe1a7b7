# A deadlock through a row's queue was never found

**Found by** a model testing keys across shards, whose load stood still until its timeouts.

**How it showed.** A transaction held a parent. A child waited for it, a deleter behind that child, and a second child behind the deleter. The holder then waited for the second child on another shard, for good.

**Cause.** A waiter in a row's queue counts as waiting for the row's holder. That was looked for only one step ahead, and the second child's only blocker was itself in the queue.

**Fix.** The queue is followed to its end.

**Test.** `TestADeadlockThroughARowsQueueIsFound`.
