# Running nodes missed that the meta nodes had lost their records

**Found by** a model that tested the tools for keeping data.

**How it showed.** All three meta nodes came back empty. Every node stayed healthy, and commits hung. After one change of the oracle, reads missed confirmed commits instead.

**Cause.** Only a node that started looked for the loss. A running one dropped the new topology for its low revision, and took any tick of a higher epoch.

**Fix.** New meta nodes draw a new tag for the cluster's ids, and every answer to a watch already had it. A node that meets another tag starts afresh: a member then waits as at any start, and a gateway runs its program again. The beats need no tag, since an asker now takes no tick below the last, whatever its epoch.

Meta nodes that all come back from older copies keep their tag. Commits then wait until the ticks have passed the last one.

**Cost.** One comparison for each answer.

**Tests.** `TestRunningNodesNoticeThatTheMetaNodesHaveLostTheirRecords` and `TestNoEpochTakesTheTicksBack`.
