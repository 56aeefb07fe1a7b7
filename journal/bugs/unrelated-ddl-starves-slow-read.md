# Unrelated DDL ran a slow read again without end

**Found by** a model trying to break other fixes. The bug is older than those.

**How it showed.** A job truncated its own table every 0.3 s. A count on one shard of another table, which took a second alone, never answered.

**Cause.** A shard checks a statement's schema version again at its first output, which for an aggregate is its end. Only the parts of a statement across shards passed over changes of other tables. All others were planned and run again, since that is always safe, and no limit applied.

**Fix.** A statement that has begun passes over DDL that alters none of its tables, and none of the code that it may run. That was already the rule after its first output. A shard now remembers 1,024 changes in place of 64.

A statement that reads a system catalog, or whose tables cannot be listed, is still run again for any DDL, and every statement is for DDL that [names no tables](../ddl-locks.md#which-tables-ddl-concerns).

**Cost.** A little memory for the longer list.

**Test.** `TestASlowReadEndsBesideOthersDDL` in `test/schema`.
