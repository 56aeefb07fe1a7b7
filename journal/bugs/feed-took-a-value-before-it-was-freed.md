# The feed gave a unique value to a row before another had freed it

**Effect.** `UPDATE t SET place = place - 1` came shard by shard, and a subscriber stopped for good with 23505. It was never released.

**Cause.** Changes of one statement on different shards had seemed unrelated, since they run side by side. But a global key is checked when the statement ends, and a subscriber checks after each row.

**Fix.** Each change carries hashes of the unique values that it frees and takes, and the merge lets a shard's next change wait for the others. Sending such updates as deletes and inserts would always work, but is not what PostgreSQL sends.

**Left.** A swap has no order at all. Nor is a shard's own order changed, since two changes of one row could then pass each other silently. PostgreSQL refuses both kinds of statement.
