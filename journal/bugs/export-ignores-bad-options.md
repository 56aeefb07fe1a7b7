# An export that combined shards took invalid options

**Found by** a model testing SQL.

**How it showed.** `COPY (SELECT ... ORDER BY k) TO STDOUT` with `DELIMITER '\t'`, `FORMAT 'CSV'` or an unknown option wrote a file in another format than was meant. With a `DELETE` in its query, that file was the rows' only copy. PostgreSQL fails first.

**Cause.** The planner leaves it to PostgreSQL to reject options. But where the gateway writes the rows itself, no shard runs the `COPY`, and describing one does not look at them.

**Fix.** Before such a plan is used, a shard runs a `COPY` of no rows with the same options and columns' names. The error has no position.

**Cost.** One more round trip when such a statement is planned.

**Test.** `TestAnExportThatCombinesShardsChecksItsOptions` in `test/sql`.
