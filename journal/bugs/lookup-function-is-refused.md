# A function that looks a row up by its key was refused

Found by a model that timed the manual's examples.

**How it showed.** `SELECT name_of(seller_id) FROM listings` got 0A000, though the manual gave it as a statement that works.

**Cause.** The manual described a patch that had not been merged. So did two figures in its page on shard keys, which are gone.

**Fix.** [That part of the patch](../calling-back.md#functions-that-stay-with-a-key), and `EXPLAIN` for it. A statement that has needed it still runs as it is when all its keys are on one shard.

**A second bug.** A call that lacked a right got 0A000 in place of 42501. Its error has no context, and so was taken for that of a step which reads more than the client asked for.

**Test.** `calling_far.sql` in `test/sql`.
