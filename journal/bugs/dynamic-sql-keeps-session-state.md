# A dynamic `NOTIFY` was lost, and a dynamic session lock dropped

Found by a model testing clients and connectors.

**How it showed.** While no table was placed, a `NOTIFY` that `EXECUTE` took from a variable reached nobody. A session-level advisory lock by `EXECUTE` was granted and dropped, so two sessions became the leader.

**Cause.** Once a table is placed, dynamic text goes to the gateway, which refuses both. Until then a shared backend ran it.

**Fix.** The guard before `EXECUTE` refuses `NOTIFY`, `LISTEN` and `UNLISTEN`. For locks no text is trusted: unlocks are now told to the node as locks are, and it fails any statement that ends with more of those. That also covers code whose unlock is skipped. On one shard, `COPY (SELECT ...)` sent its own text and so dropped its lock too. It now runs as it does on several. An unlock that finds nothing is refused if the session has locks of its own.

**Cost.** A notice for each session-level unlock, and a second look at dynamic text that has one of a few words.

**Test.** `TestDynamicSQLKeepsNothingForItsSession` in `test/calls`.
