# A flipped bit in a recent multixact showed a row twice

**Found by** a model that followed leads from a reading of the code.

**How it showed.** One bit turned a multixact's update into a lock. Both versions of the row showed, and their sum was committed.

**Cause.** The WAL gave only that an entry is set. Its value was covered once the scrub had sealed the page, after a checkpoint.

**Fix.** For each page the bounds keep which entries records have set, and a weighted sum of their values. Extending the seal would have made that durable too. But a checksum needs the entries in order and without gaps, and records come in any order. At first the sum was [not saved](restart-forgets-recent-multixacts.md).

**Cost.** 264 bytes for each page of multixacts, and a pass over its new entries when PostgreSQL reads it.

**Tests.** `TestFlippedBitInARecentMultiXactIsFound`.
