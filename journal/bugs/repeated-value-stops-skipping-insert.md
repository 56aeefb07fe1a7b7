# A repeated value stopped an insert that skips duplicates

Found by a model running job queues and bulk loads.

**How it showed.** A batch with `ON CONFLICT DO NOTHING` got 0A000 if two rows had one address, and the first was skipped because its id was taken.

**Cause.** The second row is sent to the first one's shard to meet it, and must not be stored there.

**Fix.** Such a batch is cut before each row that repeats a value, and the runs are inserted one after another. That is exact, and slow if many rows repeat. So with more than two runs it first tries all rows at once, in a savepoint. Putting the repeated rows off to a second round would be quicker, but lets a later row take another key from an earlier one.

A table whose triggers or keys could tell the runs apart still gets the refusal.

**Cost.** Nothing without repeats. With them, a savepoint and one more round trip.

**Test.** `skipping_inserts.sql` in `test/sql`.
