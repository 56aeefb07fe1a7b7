# A reopened server repeated serial values

**Found by** a model testing the operator's tools.

**How it showed.** After `--switch`, following and `--reopen`, the old server had the cluster's rows, and gave their numbers again.

**Cause.** Its sequences got the values that they had at the switch.

**Fix.** `--reopen` first stores the cluster's present values, and so does `--finish`, for a `--reopen` after it. One beyond a sequence's old limits leaves it at that limit.

**Cost.** One query for each sequence.

**Test.** `TestAReopenedServerGoesOnFromTheClustersSequences` and `TestAReopeningAfterTheFinishRepeatsNoNumber` in `test/movein`. `TestTheOldServerAcknowledgesNothingAfterASwitch` used to want the values that the cluster had drawn, and now wants the next ones.
