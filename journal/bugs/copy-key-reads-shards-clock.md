# A shard key of "now" in COPY was not the transaction's time

**Found by** a model testing its own fix for [COPY's snapshots](copy-mixes-snapshots.md).

**How it showed.** After `COPY` of a row whose `timestamptz` key was `now`, `WHERE key = now()` found nothing in the same transaction.

**Cause.** Shard 0 read the key with PostgreSQL's input function, which takes the time at which that backend's transaction began.

**Fix.** Those words are first spelled out with `sluice.fix_clock`, as statements do.

**Cost.** One more round trip for a batch that has such a key.

**Test.** `TestCopyGivesAKeyTheTransactionsTime` in `test/transactions`.
