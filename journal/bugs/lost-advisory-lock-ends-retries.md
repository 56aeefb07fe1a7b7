# A failover under a session's advisory lock is not retried silently

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model listing what the README admitted.

**How it shows.** A session holds an advisory lock, and shard 0's primary changes. Its statements get 55000 until it releases the lock, even if nobody else has asked for it.

**Cause.** The lock is in the old primary's memory. Taking it again would be right only if nobody had held it in between, and the new primary cannot know: it never heard of the lock, and PostgreSQL keeps no trace of one that was taken and released. A retry without that knowledge [let two sessions work under one lock](advisory-lost-under-work.md).

**Not tried.** Each lock could be a replicated row, which a new primary takes again before it serves, and keeps for its gateway for a limited time. Each lock and unlock would then be a durable write.

**Test.** `TestAFailoverUnderAnAdvisoryLockThatNobodyElseWants` in `test/schema` is expected to fail.
