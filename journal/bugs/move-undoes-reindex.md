# A move overlooked DDL that came while it ran

Found by a model that ran migrations beside moves and imports.

## How it showed

- A migration replaced an index's function and ran `REINDEX`. The switch put back the index that the old function had built, so lookups missed rows.
- A trigger was made during the copy, or was suspended by an import. The move passed without a word, and inserts then got 0A000.
- The other way round, `ALTER DOMAIN ... ADD CHECK` got 23514 and `DROP TYPE` 2BP01, because of the twin.
- A move was refused for an SQL function with `RETURN`, which worked after `force => true`.

## Cause

What a move relies on had only the OIDs of the indexes. The schema was reviewed once, before the copy, and without disabled triggers. The twin had ordinary dependencies on its columns' types. The review took a parsed body for one that cannot be called.

## Fix

- The facts now have each index's file and functions, the constraints of domains, and the key by which rows are found. The gateway also compares all functions behind a future global key, whose entries would be made anew without a `REINDEX`.
- If the schema's version has moved, the switch tries the statement again under a savepoint, and reviews the result. It has the DDL lock then, and no lock on a table. Going back to a separate trial would have been simpler, but steady DDL elsewhere could then keep a move from ever switching.
- A table's description lists its triggers a second time while some are suspended, and the review takes that list. Describing them as enabled would have had the import's own writes refused.
- The twin depends on no type. Dropping twins before such DDL was the suggestion, which would have needed a search of every statement. An index still goes with its operator class, since PostgreSQL cannot even drop it without one.
- The review plans a call of a parsed body.

## Cost

Other DDL waits for the second review, if there is one.

## Test

`TestMigrationsPassAndEndTheMove`, `TestTheSwitchReviewsWhatHasChanged` and `TestTheReviewHasSuspendedTriggersAndParsedBodies` in `test/twins`.
