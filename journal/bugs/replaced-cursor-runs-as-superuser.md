# A replaced cursor ran as the superuser

**Found by** a model testing rights.

**How it showed.** During an `INSERT` of 20,000 rows with a foreign key across shards, a function of the table's owner ran as `postgres`.

**Cause.** `sluice.take_key_notes` kept a cursor open between its pages. The checks between them plan a query on the parent, which can run its owner's code. That closed the cursor and opened a namesake, and a cursor's query runs as whoever fetches.

**Fix.** The later pages wait in `sluice.key_pages`, one row each. A row for each note would leave dead index entries that every later page of the transaction has to pass.

**Cost.** See [the rule](../superuser-leaves.md). A statement with one page writes nothing more.

**Test.** `TestNoCursorIsOpenBetweenPagesOfNotes` in `test/rights`.
