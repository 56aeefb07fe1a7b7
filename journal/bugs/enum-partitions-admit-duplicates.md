# Hash partitions on an enum held duplicates

Found by a model testing what users of other systems have reported.

## How it showed

After any use of a temporary table, a table that was partitioned by the hash of a newer enum stored 16 tickets for 8 seats.

## Cause

PostgreSQL hashes an enum by its value's OID. A temporary table uses up OIDs on shard 0 alone, so each shard then puts one value in another partition. A global key has entries for each partition, and so compared none of them.

## Fix

Such a table cannot be distributed or made a reference table, nor become a partition of one. That covers enums inside domains, arrays, ranges, rows and expressions. One that an earlier release placed goes on working, unless it has a global key: then inserts and updates get 0A000.

## What was not done

| Way | Fault |
| --- | --- |
| Keep entries by the root table | A partition would still be another set of rows on each shard, for `TRUNCATE`, `DETACH` and direct inserts. |
| Give the values the same OIDs everywhere | Only a server in binary-upgrade mode can choose them. |

## Cost

Tables of this kind worked while the shards' OIDs happened to agree. A list of the enum's values partitions as well.

## Test

`TestTablesThatHashAnEnumStayPlain` in `test/schema`.
