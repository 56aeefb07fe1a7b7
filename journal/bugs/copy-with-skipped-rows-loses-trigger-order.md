# Triggers lost their order once a row was skipped

Found by a model testing `COPY`. The manual admitted it for `INSERT`.

**How it showed.** `COPY ... WHERE` stored wrong running totals. `AFTER` triggers fired out of order if a `BEFORE` trigger or `ON CONFLICT` skipped a row, or updated another.

**Cause.** The gateway counted each cue as the next of the rows that it had sent to that shard.

**Fix.** The shard does the counting. A cue tells how many rows came before it, with those that `WHERE` has left out. The condition of the cue for `AFTER` triggers counts the rows that are written, so the gateway learns their order from the turns in which they were. A list of the skipped rows was not built, since each row would copy it.

**Test.** `test/sql/testdata/calling_order.sql`, `TestCopyKeepsTheOrderOfTheRowsThatItTakes`, and the property test in `gateway/calls`.

**Cost and what is left.** An insert across shards that may skip rows takes turns to write them too, so two round trips for each row in place of one. Any other takes one more for each shard.

`ON_ERROR ignore` is now refused for a distributed table whose row triggers call. A skipped row comes to no trigger or condition that could count it, and the line number in a `COPY`'s context also counts the newlines within fields. `TestACopyThatSkipsRowsFiresNoTriggersOutOfOrder` shows that.
