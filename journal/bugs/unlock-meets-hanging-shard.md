# A call for an advisory lock outwaited its timeout

**Found by** a model reading the fix for [idle holders](advisory-locks-stop-others.md).

**How it showed.** If shard 0 hung just as a lock was being released, the call obeyed neither a cancel nor `statement_timeout`. Nor did the taking of a second lock, which is a sibling.

**Cause.** Interrupting the transaction that keeps a session's locks would release them all. So the session first asked a question that it could give up, and then sent the call itself with no way out.

**Fix.** Every question now goes on by itself if its asker gives up, and the next one waits for it. A release is queued behind it, and so is the undoing of a try that may yet be granted. This replaces the two earlier ways to give up.

**Cost.** A goroutine for each question. A call that is cancelled may still release its lock, as in PostgreSQL.

**Test.** `TestACallForALockThatHangsObeysACancel` in `test/session`.
