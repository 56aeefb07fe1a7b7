# An import waited for a paused gateway

**Found by** a model testing as an operator.

**How it showed.** The gateway hung during a switch, and the old server refused writes until the command was interrupted.

**Cause.** The command's statements have no timeout.

**Fix.** A limit on the whole pause would fail a switch that has large materialized views to carry. So behind the fence, the command logs in to the other side once a second. If that takes 10 s, it lifts the fence and begins again. The way back does the same, and no longer needs the old server to lift the cluster's fence.

The last commit has no such limit. Only the cluster knows whether that has made it the leader.

**Cost.** A stall of 10 s costs the switch a new comparison.

**Test.** `TestAHangingGatewayKeepsNoWritesStopped` in `test/movein`.
