# A foreign key rested on different indexes on different shards

Found by a model testing maintenance scripts.

## How it showed

A table had two equal unique indexes, and `REINDEX CONCURRENTLY` of one had failed on shard 1. A foreign key was added. `DROP INDEX CONCURRENTLY` of the spare index then succeeded but could never finish, and blocked all concurrent builds on the table. By reading, `DROP INDEX ... CASCADE` would have dropped the key on some shards only.

## Cause

PostgreSQL binds a key to the fitting index with the lowest OID, and the rebuild had changed that order on shard 0 alone.

## Fix

Where a new key has a choice of indexes, the gateway compares the shards' choices. If they differ, the others move the key to shard 0's index, in the three catalogs that `REINDEX CONCURRENTLY` changes for the same purpose.

The first fix refused such a key, which PostgreSQL accepts. Asking every shard at the drop would have left neither index droppable.

`ATTACH PARTITION` and an index on a partitioned table choose among a partition's equal indexes by the same order. Dropping the partitioned index would then have left each shard another twin. For unique indexes that is now compared too, and refused, since moving an attachment has no model in PostgreSQL. Twins that are not unique change no answer.

## Cost

A round trip for a key that has a choice, and another if it must move. It is still refused if the two indexes differ in an operator class or a collation, since its operators come from the index, or if one is part of a partitioned index. A key that an earlier release has made stays as it is; drop it and add it again.

## Tests

`TestAForeignKeyRestsOnOneIndexEverywhere`, `TestAPartitionAttachesOneIndexEverywhere` and `TestAForeignKeyWhoseIndexesCompareDifferently` in `test/schema`.
