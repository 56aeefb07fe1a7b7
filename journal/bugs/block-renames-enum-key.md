# A block changed what a shard key hashes to, and its rows were lost to their keys

**Found by** a model testing the operator's tools. Its fixer, also a model, found the second way.

**How it showed.** A `DO` block renamed a value of an enum that was a shard key, and added the old label again, or swapped two labels. `WHERE k = ...` then missed the row, and the primary key took it a second time. The same came of a block that dropped the key's column, and distributed the table by another.

**Cause.** A block is judged by the schema before and after it, and both checks went by too little. One asked whether every old label still existed, the other whether the table was still distributed. A swap of labels did not even change the type's stamp, so it was not described again.

**Fix.** A type's description has each label's OID, and a table's the number of its key's column. Neither may change. Other changes of a key alter its type, after which every row's shard was already checked.

Checking the rows would have let a block replace the key of an empty table. It was not built, since the hidden trigger that guards a key would have kept the dropped column.

**Cost.** That block is now refused, as the plain `DROP COLUMN` is.

**Tests.** `TestABlockCannotGiveAKeysLabelToAnotherValue` and `TestABlockCannotReplaceAShardKeyUnderItsRows` in `test/schema`.
