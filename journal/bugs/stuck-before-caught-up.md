# A standby that stuck before it had caught up was never restarted

Found by a model testing replication under faults.

**How it showed.** A standby's receiver was paused before it had caught up. It stayed "following", with no problem shown, for as long as the term lasted.

**Cause.** Its node asked the primary for trouble only after it had heard that it had caught up.

**Fix.** It asks both at once. The primary does not hear from a standby that still replays an earlier timeline, and would call it stuck. So until it has caught up, a node first looks whether its own replay moves.

**Cost.** None.

**Test.** `TestStandbyThatSticksBeforeItHasCaughtUpIsRestarted` in `test/failover`.
