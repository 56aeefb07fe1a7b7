# A move's pause grows with the number of partitions

**This bug is open.** Found by a model that moved partitioned tables.

## How it shows

`alter_distributed_table` gave a table of 500 rows another key, which made its primary key global. The gateway logged these times for the switch, during which the table is locked:

| Partitions | Seconds |
| --- | --- |
| 1 | 0.3 |
| 10 | 1.0 |
| 50 | 5.8 and 6.5 |

Each figure is one run on two unreplicated shards of PostgreSQL 15, with no clients, on four crowded cores. The aim was [a pause under 2 s](../twins.md).

## Cause

By reading, `replaceRows` follows each leaf's log in turn under the lock, and each leaf's files, keys and triggers are then changed by themselves. The shares of these have not been measured.

## Fix

None yet.
