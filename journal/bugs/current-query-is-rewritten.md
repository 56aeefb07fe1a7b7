# current_query() gives the text that the shard got

**Found by** a model testing SQL (`current-query-shows-rewritten-text`). It is open.

**How it shows.** An audit trigger that stores `current_query()` gets `$1` in place of constants that have varied, one shard's share of an `INSERT`'s rows, or one step of a statement.

**Cause.** The function runs on the shard, which never sees the client's text.

**What was weighed.** The gateway could supply it, as it does the time. But the usual caller is a trigger, so the whole text would have to travel with each part of each write that has one, and stored code would have to be rewritten to read it. That was not built. Refusing the function would stop audit triggers whose other columns are right.

**Test.** `TestTheCurrentQueryOfASplitInsert` in `test/sql`, marked as a known bug.
