# A rebuild made a failed REINDEX CONCURRENTLY's copy a hidden index for good

Found by a model testing maintenance scripts.

## How it showed

`REINDEX INDEX CONCURRENTLY` timed out on shard 1, and `REINDEX TABLE` followed at once. The copy there outlived `DROP INDEX`, and rejected rows that no visible index forbade.

## Cause

A copy was known by its name and by being invalid. `REINDEX`, and a change of a column's type, make it valid.

## Fix

After each DDL statement every shard lists its valid indexes with such names, and there are usually none. One that not all shards have is renamed as a scaffold, and goes as those do. So the first DDL also clears what earlier releases have left.

| Option | Against |
| --- | --- |
| Drop the copies before a rebuild | The rebuild may already be waiting for the statement that leaves one. |
| Take any twin of another index for a copy | A user may name a replacement so, and then drop the original. |

## Cost

One more query of the catalog in each DDL statement, with no further round trip.

## Test

`TestACopyThatARebuildHasMadeValidGoes` in `test/schema`.
