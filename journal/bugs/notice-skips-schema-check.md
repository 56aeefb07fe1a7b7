# Stored code missed DDL that it had waited for

**Found by** a model comparing migrations with PostgreSQL. Its other scripts were `notice-empties-rewritten-table` and `block-waits-for-distribution`.

**How it showed.** A procedure raises a notice, and then waits for a table that `create_distributed_table` holds. Afterwards it ran on shard 0 alone, and updated 35 of 100 rows. Behind a rewrite it found the table empty. A `DO` block needed no notice.

**Cause.** The shard checked the schema's version once for each statement, at its first output, in the belief that it has its locks by then. Code takes locks as it goes, and a notice is output. So is the `NoData` that follows a block's `Bind`.

**Fix.** `Core.stillPlanned` checks again at every output and at the end, for each statement that can come to a table late: one that runs code, cascades, or checks a foreign key. The last two had the same hole. These later checks go by the tables that the statement reaches. A change whose reach is unknown concerns everything, and that [turned out to be most kinds](unrelated-ddl-ends-export.md).

**Cost.** Such a statement is retried, or gets 40001, if that kind of change commits after its first output. One that had no early output always did.

**Tests.** `TestCodeThatHasSentOutputSeesTheDistributionThatItWaitsFor` and `TestCodeThatHasSentOutputFindsTheRowsOfARewrittenTable` in `test/transactions`.
