# An UPDATE through a parent freed a partition's key unnoticed

**Found by** a model testing the core.

**How it showed.** An upsert into a partition waited for an `UPDATE` of its parent, which changed the row's unique column or moved it to another partition. It then missed that commit, and a seat was sold twice.

**Cause.** The [claim that a write frees a key](row-lock-waits-without-lock-rule.md) looked only at the keys of the table that the statement names.

**Fix.** It looks at all partitions and heirs. The catalog does not have the partition key's columns, so any `UPDATE` counts if a partition has a key of its own.

**Cost.** More restarts at `REPEATABLE READ` for upserts and children of such tables.

**Test.** `TestUpdateOfAParentFreesItsPartitionsOwnKey` in `test/transactions`.
