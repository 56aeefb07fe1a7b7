# A dump beside DROP INDEX CONCURRENTLY holds the index under a scaffold's name

Found by a model testing the fixes to DDL. [An earlier fix](failed-drop-index-reads-committed.md) caused it, and stays, since the bug that it fixed let duplicates in.

## How it shows

`pg_dump` starts while `DROP INDEX CONCURRENTLY` waits for a transaction, and that ends before the dump has read the indexes. The dump succeeds, and has `CREATE INDEX sluice_building_...`. If the index had a comment or was clustered on, those lines name an index that does not exist, and the restore fails there. No row is affected.

## Cause

The drop waits only for the transactions that had the table at its first look, and then renames the index. The dump's snapshot shows the index as valid under its old name, but `pg_get_indexdef` reads the latest catalog.

## Fix

`pg_get_indexdef(oid)` is replaced, as `nextval` is. If the definition has a scaffold's name, it puts in the name that the caller's snapshot has for that index.

| Option | Against |
| --- | --- |
| A second wait | It only narrows the gap. |
| An exclusive lock on the table | It holds up the table's users. |
| Keep the name, with a label, until older transactions have ended | After a cancel, `CREATE INDEX IF NOT EXISTS` would take the doomed index for its own, and a drop by name could hit a new one. |

## Cost

One more function call and a pattern match for each definition.

## Test

`TestADumpThatBeginsDuringAConcurrentDrop` in `test/schema`.
