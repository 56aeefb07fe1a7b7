# A deferred key passed for a parent that a later trigger makes

The model that fixed [deferred-trigger-finds-keys-immediate](deferred-trigger-finds-keys-immediate.md) saw that its fix caused it.

**How it showed.** A commit succeeded where PostgreSQL gives 23503. No orphan was left.

**Cause.** Keys were checked after all the triggers that may write their tables.

**Fix.** They are [checked in turn](../deferred-turns.md#keys). The hidden trigger of a key across shards now sorts where PostgreSQL's does, so a trigger named `"Make"` comes before both. My first name for it sorted just after PostgreSQL's, and a cascade then overtook the check.

**Tests.** `TestADeferredKeyWhoseParentALaterTriggerMakes` in `test/calls`, and `deferred_order.sql` in `test/sql`.

**What is left.** A deferred global key is checked last. So is a key that the role may not name, or whose name another kind of constraint has in its schema.
