# A policy got the backend's pid

**Found by** a model that put `pg_backend_pid()` in each place where SQL can stand, beside plain PostgreSQL.

**How it showed.** A policy with `USING (pid = pg_backend_pid())` hid all of the session's rows, on any table. Applications keep a session's context that way. Checks and triggers' conditions had the same fault.

**Cause.** A shard knows the session's values only if the plan asks for them. `useExpressions` left out the built-in functions that would tie a policy to shard 0, so that it can run beside its row, and so lost that they ask for the session too. The function then fell back on the process's id. `pg_current_wal_lsn()` there got the log's end in place of the transaction's position.

**Fix.** Such a function still has the session's values sent.

**Test.** `TestPoliciesChecksAndConditionsGetTheSessionsPID` in `test/monitoring`.
