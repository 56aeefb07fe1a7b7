# Two waiting statements stalled their lock's holder

Found by a model testing the latest fixes. No release had it.

## How it showed

Two updates, each with a string of 8 MB, waited for a row. Every other statement of over 16 KiB on that gateway then waited too. When the row's holder sent one, nobody found the deadlock, and it got 53200 after a minute.

## Cause

Long statements [take a share of memory](one-statement-takes-gigabytes.md). Its estimate counted commas and parentheses inside strings, so these two took all. A share is kept while its statement waits for a lock, and the search for deadlocks knows of no wait for one.

## Fix

The estimate goes by tokens. A session that may hold locks never queues with the others: if no share is free, it takes one from a reserve. The reserve's statements can wait for it too, so it gets 53200 once nothing has come back there for five seconds. Refusing it at once would have failed loaders that send several batches in one transaction.

## Cost

The bound grows by one longest statement. A transaction can get that 53200 behind statements that are only slow. A long query is scanned once more. Sessions that hold no locks still wait behind two of the longest, for a minute at most.

## Test

`TestLongStatementsThatWaitDoNotHoldUpTheirLocksHolder` in `test/session`.
