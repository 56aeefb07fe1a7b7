# Ordinary writes waited for a split's whole deletion

**Found by** a model that moved an application in.

**How it showed.** The command reported a pause of 0.33 s. An `UPDATE` by id on a table with an `updated_at` trigger waited 20 s, and with twice the rows 47 s. So did an `INSERT` of several rows with a serial id and a trigger, when shard 0 was split.

**Cause.** A statement that named no single shard's keys was rewritten to skip the other half's rows only if it ran no code at all. The step that draws serial values reads no table, but shared its statement's claims. The command timed only the change of ranges.

**Fix.** [The rewriting covers](../split.md#writes-that-still-waited) code, policies, views, `MERGE`, `COPY` and most updates of reference tables. Each primary notes the longest that a write waited for its deletion, and the command reports that.

**Tests.** `TestWritesDoNotWaitForASplitsDeletion` in `test/differential`, and `TestASplitSaysHowLongAWriteWaitedForItsDeletion` in `test/split`.
