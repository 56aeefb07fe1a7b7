# A replaced password logged in during a partition, and that session lasted

Found by a model reading the manual for leads.

**How it showed.** A gateway was cut off from the shards while a password changed. In the 10 s for which it stayed ready, the old password logged in. After the partition that session read data.

**Cause.** If no shard answers, a login goes by the cached catalog, so that an operator can look into the gateway. Nothing checked it later.

**Fix.** The session keeps the verifier that it matched. Before any statement is planned, it refreshes the catalog, and ends with 28P01 if the verifier, `LOGIN`, `CONNECT` or `VALID UNTIL` would have kept it out. The gateway's counters, `SET` and the bounds of a block need no check. `sluice.sessions` does, since it shows statements and ids.

Refusing all such logins was the alternative. A failover of a cluster's only shard would then refuse clients that today just wait.

**Cost.** One read of the catalog for such a session. If the password changes between its login and its first statement, it ends although it was right.

**Test.** `TestALoginByTheCacheIsCheckedAgain` in `test/session`.
