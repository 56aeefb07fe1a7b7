# A tenant's function saw its caller's view of the sessions

Found by a model testing roles and rights.

**How it showed.** `sluice` called a tenant's `SECURITY DEFINER` function, which read all sessions' statements and ids in `sluice.sessions`.

**Cause.** The gateway's views went by the session's role.

**Fix.** They go by the role of the call.

**Cost.** None.

**Test.** `TestACallSeesTheSessionsOfItsRole` in `test/calls`.
