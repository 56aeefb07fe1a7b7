# An import waits for a paused gateway

Open. **Found by** a model testing as an operator, as a lead without a script.

**Cause.** The command's statements on the cluster have no timeout, and the old server stays fenced meanwhile. An interrupt lifts the fence.

**Idea.** Bound the time under the fence, and then end as an interrupt does.
