# Within a deferred trigger, keys were no longer deferred

Found by a model testing stored code across shards.

**How it showed.** A deferred trigger inserted a line and then its invoice, and the commit got a false 23503.

**Cause.** The gateway fired the triggers by `SET CONSTRAINTS ALL IMMEDIATE`.

**Fix.** If such a trigger may write a table that has a deferrable key, or its parent, the triggers are first made immediate by their names. The keys follow.

**Test.** The end of `test/sql/testdata/calling_order.sql`.

**Cost and what is left.** One more round trip in those commits. Keys were then checked after all triggers, until they got [turns](../deferred-turns.md). A trigger in a schema that is closed to the role fires as before.
