# A standby that was cut off stayed healthy and caught up

Found by a model following the manual as a new team would.

**How it showed.** After 40 s of a cut, `status` and `/readyz` still praised the standby. The operator stopped the other one for a rolling restart, and the shard stopped.

**Cause.** A member reported its last belief. Its primary judges its progress, and could not tell it.

**Fix.** A member that for 10 s has had no message from a leader which hears it is *isolated*. It is then unhealthy, and not caught up unless it is in an election with another member. The leader says in each message whether it hears, which covers a cut in one direction. Elections do not use any of this.

**Cost.** None.

**Test.** `TestNodesThatCannotServeSaySo` in `test/failover`.
