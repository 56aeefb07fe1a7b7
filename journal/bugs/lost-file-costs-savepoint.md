# A failed statement's files cost its transaction its savepoints

Fixed.

**Trigger.** After a savepoint, a write whose gathered rows have spilled fails on one shard, while another shard has yet to read its file.

**Effect.** `ROLLBACK TO` got 40001. Nothing was lost or answered wrongly.

**Cause.** The gateway removed the files at the first error. The other shard then raised a serialization failure for its missing file, which ends the whole attempt.

**Fix.** A missing file is an ordinary error on the shard. The gateway turns it into a retry only if it is the statement's own. `TestJoinsOffTheShardKey` covers it. It was found by running `test/sql` with `PGOPTIONS='-c sluice.gather_memory=0'`.
