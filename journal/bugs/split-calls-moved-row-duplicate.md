# A row that moved back met its own stray

Found by a model testing splits.

**How it showed.** During a split's deletion, a cascade that gave a row its former shard key got 23505. A client's own `UPDATE` got 40001 until its timeout.

**Cause.** The row is updated in place before it leaves, and meets its stale copy. The retry did the same.

**Fix.** An action that changes a shard key waits for the deletion. A client's update is restarted once, and then waits, so a true duplicate is reported as one.

**Also found.** A global key that was described during the deletion passed for a deferrable one, so writes that need a primary key were refused.

**Cost.** Those writes wait for the deletion. Other moves do not.

**Tests.** `TestARowMovesBackWhileASplitHasLeftItsCopy`.
