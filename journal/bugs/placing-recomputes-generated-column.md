# Placing a table computed its generated columns anew

**Found by** a model testing the operator's tools.

**How it showed.** The function of a stored generated column had been replaced since the rows were written. `create_reference_table` then left shard 0 with the old values and the other copies with new ones, and `create_distributed_table` changed the rows that moved.

**Cause.** PostgreSQL takes no value for such a column, so the copy left it out.

**Fix.** While rows arrive, the other shards' catalogs call the column an ordinary one, and its values are copied. Only the moving transaction sees that. It also covers a reference table whose rows are copied again for a new column.

**Cost.** Two more round trips for such a table.

**Test.** `TestRowsMoveWithTheirGeneratedValues` in `test/schema`.
