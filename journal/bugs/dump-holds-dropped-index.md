# A dump beside DROP INDEX CONCURRENTLY holds the index under a scaffold's name

Found by a model testing the fixes to DDL. It is open. [An earlier fix](failed-drop-index-reads-committed.md) caused it, and stays, since the bug that it fixed let duplicates in.

## How it shows

`pg_dump` starts while `DROP INDEX CONCURRENTLY` waits for a transaction, and that ends before the dump has read the indexes. The dump succeeds, and has `CREATE INDEX sluice_building_...`. If the index had a comment or was clustered on, those lines name an index that does not exist, and the restore fails there. No row is affected. Dump again after the drop.

## Cause

The drop waits only for the transactions that had the table at its first look, and then renames the index. The dump's snapshot shows the index as valid under its old name, but `pg_get_indexdef` reads the latest catalog.

## Fix

None was tried, for lack of time. A second wait would only narrow the gap, and an exclusive lock on the table would hold up its users. The index could keep its name, marked by a label, until older transactions have ended. Everything that knows a scaffold by its name would have to know that label too.

## Test

`TestADumpThatBeginsDuringAConcurrentDrop` in `test/schema`, an expected failure.
