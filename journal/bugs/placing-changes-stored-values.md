# Placing or moving rows rounded stored values

Found by a model that tried the leads of a review of the design.

**How it showed.** A `seg` of 1234561 became 1234560 in `create_distributed_table`, `create_reference_table`, `alter_distributed_table` and an update of the shard key, with no error. A reference table's copies then differed. Gathers, stored code and the import did the same.

**Cause.** Rows travel as text, and only `xml` and `tsquery` were known to lose something in it.

**Fix.** A type that is not known to be exact is [read back](../exact-values.md), and a value that changes gets 0A000. A `seg` is first written with all its digits. The import lists its column as an obstacle.

**Siblings.** These were changed too: the bounds of a range of `tsquery`; the one value that `ADD COLUMN` computes for all shards; an XML declaration in an import; and geometric values that a function with `SET extra_float_digits = 0` fetched from other shards, which are now refused.

**Cost.** A call for each value of such a type. See that file for figures.

**Tests.** `TestAValueThatPrintsInexactlyArrivesOrIsRefused` and `exact_parts.sql` in `test/sql`; `TestValuesThatPrintInexactlyAreAnObstacle` in `test/movein`.
