# Keys that differ only in an expression restart each other

**This bug is open.** It is what [exact conflicts](../conflicts.md#what-is-not-exact) left.

**How it shows.** A table has a unique index on `lower(name)`. At `REPEATABLE READ`, one transaction deletes a row, and another inserts a different name and then reads. That read can get 40001.

**Cause.** A shard compares the keys of removed and new rows by their stored bytes. To compute an expression it would have to run a user's function on dead rows, as the superuser. So the doubt stands.

**Test.** `TestKeysThatShardsDoNotCompare`, which is expected to fail.
