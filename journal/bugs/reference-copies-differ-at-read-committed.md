# Code that read a table left a reference table's copies different

Found by three models, testing what transactions see, recorded histories and SQL.

## How it showed

A trigger of a reference table filled a column from another table, which was being updated. At READ COMMITTED the copies got different values for good, by `UPDATE`, `INSERT`, an upsert or `COPY`.

## Cause

The copies shared only the statement's first snapshot, and a `COPY` none. Each query of a volatile function takes a new one, so each copy saw the other commit from another row on. Only the counts of rows were compared.

## Fix

The claim lists the reference tables that such code reads, as `Steady`. The statement's gate stays closed while it runs, as at REPEATABLE READ. If it has to open, because the statement waits for a lock or has kept a commit for a second, the shard checks at the end that nothing changed those tables, and fails the attempt otherwise. A `COPY` with such code gets one snapshot for all shards in each round.

The proposal was REPEATABLE READ's test of all that the statement reads. That includes the target, so any wait for a row would have ended in 40001.

When the copies later began to return hashes of their rows, the first rows opened the gate, and beside a steady writer every attempt failed. Only the script's running out of time showed that. Rows now leave the gate closed.

## Cost

Such a write holds back commits on what it reads for up to a second. If it takes longer, or waits for a row, while that table is written, it is retried or gets 40001.

## Test

`TestCopiesAgreeAfterOneOfThemWaited` in `test/transactions` stops one copy with a foreign key's lock, which is on one shard only. `TestCopyIntoAReferenceTableSeesOneState` commits in the middle of the input, and `TestReferenceWriteGetsThroughBesideWritersOfWhatItReads` wants a write to succeed.
