# A cascade deleted the child that a trigger had just added

Found by a model that compared keys across shards with PostgreSQL.

**How it showed.** A parent's `AFTER DELETE` trigger inserted it again with a new child, which the cascade across shards then deleted.

**Cause.** Such a trigger adds children by a call, which has the action run first. One with a transition table cannot call, and added them in place.

**Fix.** That trigger is refused if it may store both a parent's key and a child.

**Tests.** `TestATriggerPutsAParentBackWithAChild`.
