# A share of the prepared transactions for each home

A transaction that comes as one batch prepares on its other shards before its home has been sent anything. With the home frozen, 2,000 sessions left about 780 prepared on a sound shard within a second, and that shard [refused all writers](bugs/prepared-pile-stops-sound-shard.md).

| Option | Verdict |
| --- | --- |
| A fixed bound for each home | With 64 shards it must be 12, or several frozen homes fill the shard. With 2 shards a sound home needs hundreds. |
| Count only those that are overdue | A fast shard prepares its 1,000 before any is overdue. |
| The gateway prepares nothing for a home that straggles | The verdict takes 0.3 s, and the pile is there by then. It would be a second mechanism beside the shard's. |
| **A home may have as many as are still free** | Chosen. It is the rule by which switches share a buffer among ports. One home gets half, the next a quarter, and none is ever shut out before the shard is full. |

Only the last was built. There are two sizes of room. Whole transactions, which are retried silently, share 768. Others share 1,000: their home has already answered them, so its backends bound their number. A writer that does not prepare is no longer refused for prepared ones at all.

The count is taken when a branch is told to prepare, and not when its request arrives, since requests that queue for a backend would pass the check together.

In the same run 384 now stay prepared, and a writer of the sound shard waits at most 0.1 s. A refused transaction waits for the home, holding nothing, as one that has [made way](bulkhead.md) does.
