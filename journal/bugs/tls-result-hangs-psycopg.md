# psycopg hung on results of some tens of kB over TLS

Found by a model testing splits.

## How it showed

`execute()` never returned for 11, 22 or 38 rows of 3 kB, while the session was idle and the socket empty.

## Cause

Go's TLS writes records of up to 16 KiB, and PostgreSQL's never pass 8 KiB. libpq may read only 8 KiB, leave the rest inside OpenSSL, and wait for the socket. Shard nodes had met this with standbys, and their remedy had not reached the gateway.

## Fix

Both now write through `socket.SmallRecords`. Records are still gathered into few system calls.

## Cost

Twice as many records, of 22 bytes' overhead each, in large results.

## Test

`TestTLSRecordsAreNoLargerThanPostgreSQLs` in `test/session` reads the records' headers, and `TestResultsOfEverySizeReachPsycopg` uses the driver, on each size up to 100 KiB.
