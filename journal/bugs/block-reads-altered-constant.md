# A block read a constant that it had made unreadable

**Found by** a model reading [the refusal of such changes](altered-default-stops-upgrade.md).

**How it showed.** A `DO` block altered a field's type and then printed a stored constant of that row type, which crashed PostgreSQL.

**Cause.** The check came at the statement's end, and compared the types with their descriptions. So it also missed a type that the block had made itself, or a field that it had renamed first.

**Fix.** Within a block, event triggers note the fields of all row types that something depends on before each `ALTER TABLE` and `ALTER TYPE`, and compare them afterwards and before any rewrite. A setting would have been simpler than a table, but the command's own expressions could change it.

**Left.** A value that is in no catalog crashes PostgreSQL just the same: one in a variable, or a constant in the command's own `USING`. Nothing lists those, and refusing every change of a column's type in a block would stop ordinary migrations. For the upgrade we weighed checking a constant's lengths byte by byte. A mistake there would destroy sound constants, so it was not built. Both are the known issue `altered-constant-crashes-shard`.

**Cost.** One look at each row type for each such command in a block.

**Tests.** `TestNoBlockAltersAFieldUnderAConstant` and `TestAVariableOutlivesItsFieldsType` in `test/rights`.
