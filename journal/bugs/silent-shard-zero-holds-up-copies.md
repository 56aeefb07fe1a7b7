# A silent shard 0 stopped other shards, through `COPY` and `Describe`

**Found by** a model, which froze shard 0's node while 130 sessions wrote on shard 1 and then ran a `COPY` of rows for shard 1.

**How it showed.** Four sessions that only inserted on shard 1 got 16 commits through in 2 s, and waited up to 2.9 s. With the fix they got 243.

**Cause.** Each `COPY FROM`, and each description that is not cached, first asks shard 0. That wait lies outside the attempt, so it never [made way](../bulkhead.md), and it went to a stand-in only once the link had broken, after 3 s. Meanwhile the waiters kept all of shard 1's backends.

**Fix.** A stand-in is asked as soon as shard 0 counts as silent, and a question that has waited 0.1 s has it probed. A shard 0 that is only slow is still asked, since a stand-in's description lacks the tables' OIDs.

**Test.** `TestAQuestionLeavesASilentShardZeroBeforeItsLinkBreaks`.
