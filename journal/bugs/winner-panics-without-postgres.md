# A node crashed when it won an election without its PostgreSQL

Found by a model trying to break [the fix for a member's last WAL](last-moment-of-wal.md), which had not caused it.

**How it showed.** A standby's PostgreSQL died after the member had reported, and before it won. Its node panicked. Having restarted, it did not count, so the shard waited for its third member.

**Cause.** A term stops its PostgreSQL as soon as it ends, while its first steps may still be under way. Those took the running process, and there was none.

**Fix.** They take the process that was started last, which stays the term's until all steps have returned. So they fail, and another election follows.

**Cost.** None in service. Such a shard waits for a second election.

**Test.** `TestStepsOfATermFailOnceItsServerHasStopped` in `internal/shard/postgres`.
