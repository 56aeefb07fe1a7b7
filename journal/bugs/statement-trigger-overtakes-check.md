**Fix.** Once such a trigger has begun, the noted keys are checked before any call of its that writes the other side of a key across shards. Checking them at the cue, as first proposed, would also run every cascade there. Its triggers would then come before the parent's statement trigger, where PostgreSQL fires them after it.

A handler in the trigger can catch that error, but the notes then come back, and the statement fails at its end.

**Cost.** The same checks, earlier.

**Test.** `statement_trigger_order.sql` in `test/sql`.
