# A new check tested old rows by each shard's clock

Found by a model testing what the manual admits.

## How it showed

`ADD CHECK (at < CURRENT_TIMESTAMP)` was accepted in the transaction that had stored `now()` in every row.

## Cause

The keyword was bound to the transaction's time once the command had stored it, which is after its test of the rows. Only commands that fill rows had it bound beforehand.

## Fix

A check counts as such a command, in `ALTER DOMAIN` too. The first attempt changed only the gateway, and the test showed that commands built by `EXECUTE` are bound by `sluice.wrap_keywords` on the shard.

## Cost

None.

## Test

`TestANewCheckTestsRowsByTheTransactionsTime` in `test/schema`.
