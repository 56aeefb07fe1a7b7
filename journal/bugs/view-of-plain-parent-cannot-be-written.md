# A view of a plain parent could not be written

Found by a model testing keys across shards.

**How it showed.** Every write through the view got 0A000 once a cascading child was distributed.

**Cause.** The planner counted the cascade in the view's reach.

**Fix.** It leaves out the actions that the gateway runs afterwards.

**Tests.** `crossing_queue.sql`.
